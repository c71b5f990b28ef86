// One object as it comes down a client's lanes. Each stripe is *free*, *awaited* from one parent,
// *late*, or *done*.
//
// 1. A stripe must begin within its parent's patience, and then keep half of its pace. A trickle
//    gains nothing. A late one is still taken, and counts against its parent.
// 2. What a stripe has lost beyond its repair data is asked of its parent, twice at most.
// 3. While too few have begun in time, the others' lanes move to parents that hold the object. With
//    no such parent they stay, and further stripes are asked of those nearest to a relay, or at
//    last of any that has sent some. A server counts only on the nearest from the start, and tries
//    all free stripes. An object of one stripe is left to the download instead.
// 4. It gives up when nobody is left to ask, when most lanes lose heavily, and at its limit. It
//    then stops what is still to come, as it does when the object is whole.
#pragma once

#include "transfer/coding/object_decoder.h"
#include "transfer/counters.h"
#include "transfer/push/lanes.h"

namespace tessera::transfer {

class Inflow {
 public:
  // Relays get a block within 150 ms of each other, and a parent may be as far again from its own.
  static constexpr Duration kPatience = 250ms;
  // It leaves a download half of P2's 5 s.
  static constexpr Duration kLimit = 2500ms;

  // If the lanes do not bring such an object unasked, it asks them.
  Inflow(CargoPtr cargo, Lanes& lanes, Assembler& assembler, FetchCounters& counters, Instant now);

  // False if that stripe is not to come from that parent.
  bool on_follows(const ParentPtr& parent, const wire::StripeFollows& follows, Instant now);
  // False if the token is not its own. See Receiver::on_data().
  bool on_data(const wire::DataHeader& header, Reader chunks, bool known_address, Instant arrived);
  Instant advance(Instant now);
  // Its lanes have been busy with an earlier object for this long.
  void postpone(Duration time);
  void close();

  const CargoPtr& cargo() const { return cargo_; }
  bool open() const { return decoder_ != nullptr; }
  // It is open, and some stripe is on its way.
  bool flows() const;
  // Whether the cargo has grown since the last call.
  bool take_growth() { return std::exchange(grown_, false); }
  Instant began() const { return began_; }

 private:
  enum class State : uint8_t { free, awaited, late, done };
  enum class Helper : uint8_t { guess, any, upstream, whole };
  struct Flow {
    State state = State::free;
    ParentPtr parent{};
    uint32_t kbit = 0;
    Instant counts_until{};  // unless it has begun
    bool asked = false;
    Instant begin_by{};
    Instant due{};
    uint64_t token = 0;
    bool begun = false;
    RangeSet missing{};
    uint32_t pieces = 0;  // that have come
    uint32_t passed = 0;  // that have been sent, as far as those show
    uint8_t mends = 0;
    bool holds_object = false;
    Link::Train train{};

    bool counts(Instant now) const {
      return state == State::done || (state == State::awaited && (begun || now < counts_until));
    }
  };

  const StripeLayout& layout() const { return cargo_->layout; }
  uint8_t stripe_of(const Flow& flow) const { return static_cast<uint8_t>(&flow - flows_.data()); }
  ptrdiff_t count(State state) const { return std::ranges::count(flows_, state, &Flow::state); }
  bool starves() const { return count(State::done) + count(State::awaited) < layout().needed; }
  Duration load_of(const Parent& parent) const;
  void await(Flow& flow, const ParentPtr& parent, uint32_t kbit, Instant now);
  void begin(Flow& flow, Instant now);
  void ask(Flow& flow, RangeSet ranges);
  void take_piece(Flow& flow, uint32_t offset, ByteView piece, Instant arrived);
  void end(Flow& flow, State state, Instant now);
  void on_due(Flow& flow, Instant now);
  void call(Flow& flow, const ParentPtr& parent, uint32_t kbit, bool proven, Instant now);
  ParentPtr helper(Helper least) const;
  void ask_for_more(Instant now);
  bool is_flooded() const;

  CargoPtr cargo_;
  Lanes& lanes_;
  FetchCounters& counters_;
  std::unique_ptr<ObjectDecoder> decoder_;
  Instant began_;
  bool grown_ = false;
  std::array<Flow, wire::kCodedStripes> flows_;
};

}  // namespace tessera::transfer
