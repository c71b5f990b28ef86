// The ranked lanes that one client holds, and the parents that it has chosen for them.
//
// 1. Each lane has a stripe of its own, and goes to the parent that should bring that soonest: by
//    distance, by its place there, and by whether the parent must first have the whole object. A
//    serving client need not for the stripe that it *owns*, which follows from its address. It
//    takes that one on its first lane, from a relay if it has one.
// 2. A server also weighs whether its parents hear a relay, so that servers do not wait in a ring.
//    Others keep their lanes through a hijack: to move them would lose its first block.
// 3. A lane moves only for a clear gain. A parent that is late twice, sends wrong bytes or does not
//    answer costs so much more that it is replaced, unless there is no other.
// 4. The first three ranks alone bring a small object. They go to different parents, and to the
//    nearest.
// 5. The lanes together get the line's rate, less what heavy loss has shown it to lack.
// 6. Ranks from wire::kLanes on are *spares*, each at a further parent that owns its stripe. A wide
//    line has one. A server that takes heads has eight, since all bodies and gaps wait for it: it
//    has a head once the earlier half of its parents have a stripe, and can then make its own.
//
// It keeps no deadline. Each review sends a parent one message at most: while that has not answered
// what the client now wants, and to renew it.
#pragma once

#include <functional>

#include "transfer/fetch/source.h"
#include "transfer/push/cargo.h"

namespace tessera::transfer {

// Servers that share a network own consecutive stripes.
uint8_t owned_stripe(const wire::Endpoint& address);

struct Parent {
  static constexpr uint8_t kMostStrikes = 4;

  // The lanes on which it should push. Until it has answered, that is all.
  std::span<const wire::Lane> granted() const {
    return {told.lanes.data(),
            answered ? std::min<size_t>(said.granted, told.lanes.size()) : told.lanes.size()};
  }
  // The other one in which it may push, besides the present one.
  const wire::Session& former_session() const {
    const wire::Session& present = source->channel.session;
    if (told_at == kLongAgo) return present;
    return told_in.secret.k0 != present.secret.k0 ? told_in : told_in_before;
  }
  bool forwards(uint8_t stripe) const { return !source->neighbour || stripe == owned; }
  void strike() { strikes += strikes < kMostStrikes ? 1 : 0; }

  SourcePtr source;
  uint8_t owned = 0;
  wire::HoldLanes told{};  // last
  Instant told_at = kLongAgo;
  wire::Session told_in{};
  wire::Session told_in_before{};
  bool answered = false;
  uint8_t unanswered = 0;  // in a row
  wire::LanesHeld said{};  // last, or a guess
  uint8_t strikes = 0;     // late stripes in a row
};
using ParentPtr = std::shared_ptr<Parent>;

class Lanes {
 public:
  struct Needs {
    wire::Object object = wire::Object::head;
    uint32_t least_bytes = 0;  // Of an object of several stripes. Less is quicker asked of a relay.
    std::optional<uint8_t> owned;  // if it serves
    std::span<const SourcePtr> neighbours;
    SourcePtr relay;                 // for a server
    std::function<bool()> may_send;  // A message that is held back must not count as unanswered.
  };

  // It pushes no object that would take the line longer. Requests adapt to a line as they go.
  static constexpr Duration kLongestObject = 2s;

  explicit Lanes(std::shared_ptr<Line> line) : line_(std::move(line)) {}

  // Call it about once a second. While they are `busy`, the lanes stay as they are.
  void review(const Needs& needs, bool busy, Instant now);
  void on_held(const Source& from, const wire::LanesHeld& held);
  // Most lanes have lost heavily, while so much came.
  void on_flood(double bytes_per_s, Instant now);

  const wire::LaneTerms& terms() const { return terms_; }
  // With all who were parents or may become ones.
  const std::vector<ParentPtr>& parents() const { return parents_; }
  ParentPtr parent_at(const Source& source) const;
  // Whether such an object would be pushed, at least half of it. The rest can be asked for.
  bool bring(const StripeLayout& layout) const;
  // How long the average parent would need if all of its lanes took such an object.
  Duration load(const StripeLayout& layout) const;
  void check() const;

 private:
  struct Choice {
    ParentPtr parent;  // null if the rank has no lane
    uint8_t stripe = 0;
  };

  void update_parents(const Needs& needs, Instant now);
  uint8_t stripe_for(size_t rank, const Parent& parent, const Needs& needs) const;
  std::optional<Duration> cost_of(size_t rank, const Choice& choice, const Needs& needs) const;
  void choose(size_t rank, const Needs& needs);
  size_t ranks(const Needs& needs) const;
  void promote_nearest(size_t first_rank);
  uint64_t digest(const Needs& needs) const;
  void update_terms(const Needs& needs);
  void tell(Parent& parent, Instant now);

  std::shared_ptr<Line> line_;
  std::vector<ParentPtr> parents_;
  std::array<Choice, wire::kCodedStripes> lanes_;  // by rank
  wire::LaneTerms terms_;
  uint64_t chosen_by_ = 0;
  double ceiling_ = HUGE_VAL;  // of the line's rate
};

}  // namespace tessera::transfer
