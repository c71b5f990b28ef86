// Pushes stripes down the lanes that clients hold at one parent: a relay or a serving client.
//
// 1. A lane's stripe leaves as soon as it is at hand, which may be before its object is whole.
// 2. Each lane keeps to its own rate, and all to the port's. Holders go by the owner's ranks,
//    since all else is their own word. Within a rank they go by Haste, and then block by block:
//    first lanes, and then spares and what is asked for. Among equals, the longest goes first.
// 3. A holder may ask for the pieces that it lost, and for further stripes: for as much again as an
//    object has, for two stripes' worth of mends beyond that, and with kMostAsked waiting. It may
//    stop any push, or change its rate. Where too many wait, a later rank gives way.
// 4. Nothing is sent again unasked, and what cannot leave within kPushLife is dropped.
//
// It keeps the last kMostCargoes objects. Pushers with different holders share nothing but the
// port's Pacer and stripes that never change, so each may have a thread of its own.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "transfer/push/lane_table.h"
#include "transfer/serve/pacer.h"

namespace tessera::transfer {

class Pusher {
 public:
  // The head and the body of a tip, of its rival, and of a block on each.
  static constexpr size_t kMostCargoes = 8;
  static constexpr ptrdiff_t kMostAsked = wire::kCodedStripes;
  // By then its receiver has turned to asking.
  static constexpr Duration kPushLife = 4s;

  class Owner {
   public:
    virtual ~Owner() = default;
    // Whether this holder may be sent block data at all.
    virtual bool may_push(const wire::Channel& to, Instant now) const = 0;
    // The lowest goes first.
    virtual uint32_t rank(const wire::Channel& /*to*/, Instant /*now*/) const { return 0; }
    virtual void on_pushed(const wire::Channel& /*to*/, const Cargo& /*cargo*/,
                           uint32_t /*datagrams*/, Instant /*now*/) {}
  };
  struct Setup {
    Pacer& port;
    Owner& owner;
    Duration lane_life;
    Duration lead;                   // It sends while the port is no further ahead than this.
    double part = 1;                 // of the port's rate, by which lanes are capped and priced
    wire::Outbox* outbox = nullptr;  // for stripes, if not the holder's own
    bool serves_others = false;      // They may ask without holding a lane, and go last.
  };

  explicit Pusher(const Setup& setup)
      : setup_(setup), table_(setup.port.rate() * setup.part, setup.lane_life) {}

  // Both come from a proven address.
  void on_hold(const wire::Channel& channel, const wire::HoldLanes& hold, Instant now);
  void on_ask(const wire::Channel& from, const wire::AskStripe& ask, Instant now);
  void set_hops(uint8_t hops, Instant now) { table_.set_hops(hops, now); }

  // Of one object of one block it takes the first cargo, and the first that is whole. Call poke()
  // whenever a cargo has grown.
  void add(const CargoPtr& cargo, Instant now);
  CargoPtr find(const ledger::Hash& block, wire::Object object) const;
  void poke() { due_ = kLongAgo; }
  // Leaves that have had their stripe of this head may now ask for its gaps. It tells them with a
  // StripeFollows of no stripe, since a Have comes from few servers, and never for a side block.
  void on_block(const Cargo& head, Instant now);

  // It takes no more than this `part` of the port. One call sends a bounded amount.
  Instant advance(double part, Instant now);

  bool idle() const { return pushes_.empty(); }
  // More could be sent if the port had room.
  bool backlogged() const { return backlogged_; }
  // Since the last object came, it has sent what a full table of lanes would take of it.
  bool overdrawn() const { return allowance_bytes_ == 0; }
  size_t lanes() const { return table_.lanes(); }
  void check() const;

 private:
  enum class Haste : uint8_t {
    brief,       // mends and small objects
    owned,       // the stripe that a server passes on at once
    waited_for,  // the rest of what others wait for
    narrow,      // It takes little of the port at a time, and long.
    wide,        // Pools are among these, and cannot be told from the others.
    in_turn,
  };
  struct Turn {
    uint32_t rank = 0;
    Haste haste = Haste::in_turn;
    Instant since;  // of its block
    bool spare = false;
    double speed = 0;

    auto operator<=>(const Turn&) const = default;
  };
  struct Push {
    wire::Channel channel;
    ledger::Hash block;
    wire::Object object = wire::Object::head;
    uint8_t stripe = 0;
    RangeSet rest;
    uint32_t kbit = 0;
    Instant expires;
    bool asked = false;
    bool announced = true;
    std::shared_ptr<Instant> ready_at = std::make_shared<Instant>(kLongAgo);
    CargoPtr cargo{};  // These two are null until they are at hand.
    StripePtr bytes{};
    bool begun = false;
  };
  struct Stored {
    CargoPtr cargo;
    Instant since;
    std::map<uint64_t, uint32_t> asked_bytes{};  // by a hash of the holder's address
  };
  using Pushes = std::multimap<Turn, Push>;

  static Haste haste_of(const wire::LaneTerms& terms, wire::Object object);
  Pushes::iterator find(const wire::Endpoint& to, const Cargo& cargo, uint8_t stripe);
  Instant since(const ledger::Hash& block, Instant now) const;
  void queue(Turn turn, Push push);
  Pushes::iterator remove(Pushes::iterator push);
  bool load(Push& push);
  size_t send_train(Push& push, Instant now);

  Setup setup_;
  LaneTable table_;
  std::deque<Stored> stored_;  // the oldest first
  Pushes pushes_;
  std::multimap<uint64_t, Pushes::iterator> by_holder_;  // each of those, by a hash of its address
  size_t allowance_bytes_ = 0;
  Instant free_at_ = kLongAgo;  // of its part of the port
  Instant due_ = kNever;
  bool backlogged_ = false;
};

}  // namespace tessera::transfer
