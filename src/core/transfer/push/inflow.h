// One object as it comes down a client's lanes. Each stripe is *free*, *awaited* from one parent,
// or *done*. All that it decides follows from when each awaited stripe should end.
//
// 1. A stripe should end at the pace that it has kept so far. One that is overdue should take twice
//    as long again. So silence and a trickle need no rule of their own. Parents serve their holders
//    in the same order, so once most lanes have begun it is this client's *turn*: the others are
//    then due, and those who have begun are free for more.
// 2. Further stripes are asked for when that should make the object whole clearly sooner. They are
//    asked of those that should begin soonest: one that holds the object once it has served
//    its lanes, a relay or any other that has sent some after kPatience more, and none before the
//    stripes that it already owes. Once enough of those run, the others are stopped.
// 3. What a stripe has lost beyond its repair data is asked again, and so is a stripe that its
//    parent could have begun: twice at most.
// 4. It gives up only when most lanes lose heavily. While it stalls, its download asks beside it,
//    and those who are silent then count as having failed.
// 5. The stripes of all objects have equal shares of the line. One is slowed to its share when they
//    would overflow that, and hurried when others have ended. No rate follows from an earlier one.
#pragma once

#include "transfer/coding/object_decoder.h"
#include "transfer/counters.h"
#include "transfer/push/lanes.h"
#include "transfer/push/pieces.h"

namespace tessera::transfer {

// The stripes of a smaller object are a train each, which costs a parent no more than a stop.
inline constexpr uint32_t kLargeBytes = StripeLayout::kMostNeeded * StripeLayout::kBytesPerStripe;

class Inflow {
 public:
  // Relays get a block within 150 ms of each other, and a parent may be as far again from its own.
  static constexpr Duration kPatience = 250ms;
  // No download waits longer for lanes. That leaves it half of P2's 5 s.
  static constexpr Duration kLimit = 2500ms;

  Inflow(CargoPtr cargo, Lanes& lanes, Assembler& assembler, FetchCounters& counters, Instant now);

  // False if that stripe is not to come from that parent.
  bool on_follows(const ParentPtr& parent, const wire::StripeFollows& follows, Instant now);
  // It says that it holds the block.
  void on_claim(const Source& source, Instant now);
  // False if the token is not its own. See Receiver::on_data().
  bool on_data(const Pieces& pieces, bool known_address);
  // Unless it is `wanted`, it asks for nothing.
  Instant advance(bool wanted, Instant now);
  // In place of advance(): its lanes have been busy with an earlier object for this long.
  void postpone(Duration time);
  // This host has not run for so long, which counts against no parent.
  void excuse(Duration time);
  // Call share_line() before either of the above, with the sum over all Inflows.
  struct Running {
    uint32_t stripes = 0;
    uint32_t kbit = 0;
  };
  void count_running(Running& sum, Instant now) const;
  void share_line(Running all, Instant now);
  // It stops what is still to come.
  void close(Instant now);

  const CargoPtr& cargo() const { return cargo_; }
  bool open() const { return decoder_ != nullptr; }
  // It has stalled unless another stripe is done by then.
  Instant stalls_at() const;
  // Whether the cargo has grown since the last call.
  bool take_growth() { return std::exchange(grown_, false); }
  Instant began() const { return began_; }

 private:
  struct Sender {
    // A server can make a body from its block, but not a head.
    enum class Has : uint8_t { nothing, some, block_alone, all };
    ParentPtr parent;
    Duration load{};  // How long all of its lanes take with this block.
    Has has = Has::nothing;
    Instant free_at = kLongAgo;
    const Source* source = parent->source.get();  // It is sought for each train.
  };
  enum class State : uint8_t { free, awaited, done };
  struct Flow {
    State state = State::free;
    Sender* sender = nullptr;
    bool asked = false;
    uint32_t kbit = 0;
    Instant expected{};  // its first piece
    // A parent answers in the session of the hold or the question, and a lost poll renews that.
    uint64_t first_token = 0;
    uint64_t token = 0;
    Instant begun = kNever;
    Instant heard = kLongAgo;  // its last new piece
    Instant told = kLongAgo;   // when it was last asked for
    uint32_t pieces = 0;       // that have come
    uint32_t passed = 0;       // that have been sent, as far as those show
    uint8_t left = UINT8_MAX;  // to be sent
    uint8_t repeats = 0;
    Line::Train train{};

    uint16_t heavy_loss() const;
  };
  struct Offer {
    Sender* sender = nullptr;
    Instant begins = kNever;
  };

  const StripeLayout& layout() const { return cargo_->layout; }
  uint8_t stripe_of(const Flow& flow) const { return static_cast<uint8_t>(&flow - flows_.data()); }
  Sender* sender_at(const Source& source);
  void note_holder(Sender& sender, Instant now);
  void await(Flow& flow, const Flow& as);
  void note_begun(Flow& flow, Instant now);
  void expect_stripe_by(Instant begins);
  void take_piece(Flow& flow, uint32_t offset, ByteView piece, Instant arrived);
  void end(Flow& flow, Instant now);
  void stop(Flow& flow, Instant now);
  wire::AskStripe question(Flow& flow, Instant now) const;

  static Instant due_of(const Flow& flow);
  Instant end_of(const Flow& flow, Instant now) const;
  Instant repeat_at(const Flow& flow) const;
  Offer best_offer(Instant now, const Sender* but = nullptr);
  Instant ask_for_more(Instant now);
  void stop_surplus(Instant now);
  uint64_t token_of(const Flow& flow, const wire::Session& session) const;
  bool is_running(const Flow& flow, Instant now) const;
  uint32_t share_kbit(double stripes) const;
  Duration stripe_time() const;
  Duration wait_at(const Sender& sender) const;
  bool lasts(const Flow& flow) const;
  void set_rate(Flow& flow, uint32_t kbit, Instant now);
  bool is_flooded() const;
  void blame_silent(Instant now);
  void time_streams(Instant now);

  CargoPtr cargo_;
  Lanes& lanes_;
  FetchCounters& counters_;
  std::unique_ptr<ObjectDecoder> decoder_;
  Instant began_;
  uint32_t lane_kbit_;
  uint32_t others_ = 0;  // running stripes of other objects
  Duration lane_time_;   // of one stripe
  Duration load_{};      // of the average parent
  Instant stalls_at_ = kLongAgo;
  Instant due_ = kLongAgo;
  Instant heard_;  // its last new piece
  bool has_turn_ = false;
  bool grown_ = false;
  uint32_t asked_ = 0;           // stripes
  std::vector<Sender> senders_;  // It never grows, since flows point into it.
  std::array<Flow, wire::kCodedStripes> flows_;
};

}  // namespace tessera::transfer
