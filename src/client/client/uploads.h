// The blocks that a client can give to relays, and the sharing of its uplink between those.
//
// An uplink shared by eight relays finishes late for all of them. So a large body goes to one relay
// at a time; the others are told to wait, and usually get it from that relay first. A relay keeps
// its turn only while its requests show that data reaches it, at a fair part of the uplink's rate.
//
// That relay measures the uplink from a sample, and then paces its requests to it. Unless the
// uplink is known to be wide, all other data waits in one short queue here, which is paced to the
// measured rate or else to 1 Mbit/s.
#pragma once

#include <map>
#include <set>

#include "client/uplink_probe.h"
#include "transfer/dispatcher.h"

namespace tessera::client {

// Up to this much of a body goes to every relay at once.
inline constexpr uint32_t kSharedUploadBytes = 100 * wire::kPieceBytes;

// Of a block, on this path.
wire::Offer offer_of(const wire::BlockInfo& info, const transfer::Source& source,
                     uint64_t nonce = 0);

class Uploads {
 public:
  // What has become of a block's data on one path.
  struct Taker {
    uint64_t download = 0;  // the secret part of its requests' tokens
    uint32_t received = 0;  // the most that any of them has shown
    Instant queued_until = kLongAgo;
    Instant shown_by = kNever;  // A later request should show more.
    bool starved = false;       // The last one did not.
    bool overtook = false;      // It has taken the turn from another, which it may do once.

    std::set<uint64_t> tokens;  // of its requests

    // A copy of a small request must not buy a large reply again.
    bool is_copy(const wire::Request& request);
    // Returns the bytes that the request shows for the first time. A replayed one shows none.
    uint32_t note_progress(const wire::UploadRequest& request);
    // Enough has arrived for the relay to know the rate.
    bool has_measured() const;
  };
  struct Turn {
    wire::RelayId relay = 0;
    const transfer::Source* source = nullptr;
    uint32_t bytes = 0;
    Instant until = kLongAgo;
    Instant earned = kLongAgo;  // It is renewed no further. Each byte that arrives moves this on.
    bool exclusive = false;     // The other relays must wait.
  };
  struct Item {
    ledger::BlockPtr block;
    wire::BlockInfo info;
    transfer::PreparedBlockPtr prepared;  // made when first needed
    uint32_t submissions = 0;             // It is kept while any is under way.
    bool delivered = false;               // to some relay
    uint32_t slow_turns = 0;              // that ended for too little progress
    Turn turn;
    std::map<const transfer::Source*, Taker> takers;
  };

  explicit Uploads(const UplinkProbe& uplink);

  Item& keep(const ledger::BlockPtr& block, const wire::BlockInfo& info);
  Item* find(const ledger::Hash& hash);

  // For a kept block. `opening` sends its offer. `at_once` passes the queue by.
  void push(transfer::Source& source, transfer::SendPlanPtr plan,
            std::function<void(wire::Channel&)> opening, bool at_once, Instant now);
  // The relay that has just been pushed the start of a large body is to get the rest.
  void give_turn(const ledger::Hash& hash, wire::RelayId relay, const transfer::Source& source,
                 Instant now);
  Duration backlog() const { return paced_.backlog(); }
  // Whether the queue is still short with these in it.
  bool has_room(uint32_t datagrams) const;

  void on_request(const wire::UploadRequest& request, wire::RelayId relay, transfer::Source& source,
                  Instant now);
  // The relay is alive, so if it has the turn it keeps it while it takes in the push.
  void on_first_answer(const ledger::Hash& hash, wire::RelayId relay, Instant now);
  void on_received(const ledger::Hash& hash, wire::RelayId relay, const transfer::Source& source);
  Instant advance(Instant now);

  const UplinkProbe& uplink() const { return uplink_; }
  // A block needs the uplink until then at least.
  Instant busy_until() const { return busy_until_; }

 private:
  double paced_rate() const;
  const transfer::Source* leader(Instant now) const;
  Duration time_earned(const Item& item, uint32_t bytes) const;
  void update_turn(Item& item, const Turn& fresh, uint32_t progress, bool starved,
                   Instant now) const;
  bool overtakes(const Item& item, const Taker& taker) const;
  void send(transfer::Source& source, transfer::SendPlanPtr plan, uint64_t token,
            std::function<void(wire::Channel&)> opening, bool at_once, Instant now);
  void cancel_queued(const Item& item, const transfer::Source* only = nullptr);
  void answer(Item& item, const wire::Request& request, transfer::Source& source, bool at_once,
              uint32_t most_bytes, Instant now);

  const UplinkProbe& uplink_;
  std::vector<Item> items_;
  transfer::Dispatcher unpaced_;
  transfer::Dispatcher paced_;
  Instant busy_until_ = kLongAgo;
};

}  // namespace tessera::client
