// The suppliers of one download, and which of them should answer soonest.
//
//   unknown  It has not claimed the block, and is asked only if it is a relay. Or it has denied it
//            since, and rests.
//   holds    It has claimed the block.
//   lied     It alone sent wrong bytes. It is asked again only when nothing has come for a second.
//
// A supplier's cost is its round trip, its queue, what a far slower path than another's adds to the
// rest of the block, and a bounded charge for its failures. Once two requests have come to nothing,
// those that have not failed go first, and then the others in turn. So each bad supplier costs
// about one timeout. Whatever it answers, it also falls behind the others by the time for which it
// has been asked in vain. That has no bound, so bad suppliers cannot take turns for ever, and one
// honest holder is enough.
#pragma once

#include "transfer/fetch/source.h"

namespace tessera::transfer {

struct Feed {
  enum class State : uint8_t { unknown, holds, lied };

  SourcePtr source;
  uint32_t id = 0;  // its place among the Feeds
  State state = State::unknown;
  uint64_t token = 0;
  uint64_t push_token = 0;
  Instant denied = kLongAgo;
  Instant rested = kLongAgo;  // It is not asked before then.
  Duration in_vain{};         // So long have requests stood there since it last delivered.
  Instant blamed = kLongAgo;  // No time before then is added again.
  uint32_t lost = 0;          // datagrams, not yet reported
  uint8_t lot = 0;            // differs between receivers, sources and blocks
  bool archive = false;
  // The first request that was given up in silence. Its reply may only be late.
  uint64_t abandoned_token = 0;
  Line::Train abandoned{};

  bool has_token(uint64_t other) const {
    return is_push_token(other) ? other == push_token
                                : token != 0 && (other & ~kRequestNumberMask) == token;
  }
  void send(const wire::Request& request) const {
    source->channel.send(request, archive ? wire::Type::archive_request : wire::Type::request);
  }

  // What a choice adds to its cost.
  Duration disfavour() const;
};

class Feeds {
 public:
  // How a choice is made.
  struct Terms {
    Instant now;
    Instant progress;     // the download's last
    uint32_t futile = 0;  // requests since then
    // A relay that has not told its queue `since` is taken to have `guess`, or with `by_lot` some
    // part of that.
    Instant since = kLongAgo;
    Duration guess{};
    bool by_lot = false;
    bool backlog = false;  // Queues then last, so each is taken to be as it was met.
    const Feed* but = nullptr;
    uint32_t bytes = 0;  // that are still to be asked for
    bool neighbours_only = false;
  };
  struct Choice {
    Feed* feed = nullptr;
    Duration cost = Duration::max();
    Instant next_ready = kNever;  // of those that rest
  };

  Feeds(const ledger::Hash& block, Instant started) : block_(block), started_(started) {}

  // Adds it if it is new.
  Feed& of(const SourcePtr& source);
  Feed& operator[](uint32_t id) { return feeds_[id]; }
  const Feed& operator[](uint32_t id) const { return feeds_[id]; }
  auto begin() { return feeds_.begin(); }
  auto end() { return feeds_.end(); }
  auto begin() const { return feeds_.begin(); }
  auto end() const { return feeds_.end(); }

  uint64_t next_token(Feed& feed);
  // `uncached`: a relay may still have the block in its store.
  void on_denial(Feed& feed, bool uncached, Instant now) const;

  // What a relay has last told of its queue since the download began.
  std::optional<Duration> last_wait(const Feed* but = nullptr) const;
  // The queue that was lately met there, or else the longest at any relay.
  Duration queue_at(const Feed& feed, Instant now) const;
  bool has_other_than(const Feed& feed) const;
  bool a_neighbour_holds() const;
  // It has answered a question since the download began, and failed none.
  bool is_proven(const Feed& feed) const;
  bool has_a_proven() const;
  // Whether questions may still get to some supplier.
  bool has_one_in_reach() const;
  Duration cost_of(const Feed& feed, const Terms& terms) const;
  Choice choose(const Terms& terms);

  // Everyone lacks much of the block. Servers then have ten to forty times the relays' ports, and
  // pushes make a relay's queue far longer than it tells. So any neighbour that holds it goes
  // first.
  bool in_herd = false;

 private:
  bool has_failed(const Feed& feed) const { return feed.source->backoff.failed >= started_; }
  double best_rate(Instant now, bool tries) const;

  ledger::Hash block_;
  Instant started_;
  std::vector<Feed> feeds_;
  uint16_t requests_ = 0;
};

}  // namespace tessera::transfer
