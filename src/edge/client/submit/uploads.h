// The blocks that a client can give away, and the sharing of its uplink between their takers.
//
// An uplink shared by eight relays finishes late for all of them. So one path holds a lease, and is
// sent what it asks for at once: its taker measures the uplink, and paces its own requests. The
// others get what is spare, and usually have the block from the holder first.
//
// - Acknowledged bytes renew the lease. It lapses when none come within the path's timeout, or
//   when they come at under a third of the uplink's rate.
// - A path that has acknowledged a sample takes a lapsed lease. It also takes a live one from a
//   path that has less, so that a lost request does not start an upload all over again, unless it
//   was once too slow itself.
// - A lease for a neighbour, or for a block that some relay has, never holds up a relay that is
//   taking in a new block.
// - A push stops if its taker keeps asking, and acknowledges none of it within that timeout.
// - A wide uplink's spare time goes to anyone. Any other has none while the lease is live, and
//   otherwise carries one sample at a time for each path, to find those that data reaches.
#pragma once

#include <map>
#include <set>

#include "client/submit/metered_outbox.h"
#include "client/submit/uplink_probe.h"
#include "client/submit/upload_queue.h"

namespace tessera::client {

// Of a block, on this path.
wire::Offer offer_of(const wire::BlockInfo& info, const transfer::Source& path, uint64_t nonce = 0);

class Uploads {
  using Route = TakerPath;

 public:
  // What has become of a block's data on one path.
  struct Account {
    const Taker* taker = nullptr;
    uint64_t download = 0;  // the secret part of its requests' tokens
    uint32_t reported = 0;  // the most that any of them has shown
    Instant first_asked = kNever;
    uint32_t sent = 0;          // bytes
    uint32_t acknowledged = 0;  // of those; twice the block at most
    bool renewed = false;       // It has acknowledged more since it last took the lease.
    bool slow = false;          // It has lost the lease for that.
    std::set<uint64_t> tokens;  // of its requests

    // A copy of a small request must not buy a large reply again.
    bool is_copy(const wire::Request& request);
    // Returns the bytes that the request shows for the first time. A replayed one shows none.
    uint32_t acknowledge(const wire::UploadRequest& message, uint32_t body_bytes);
    // Enough has arrived for the taker to know the rate.
    bool has_measured() const;
  };
  struct Item {
    ledger::BlockPtr block;
    wire::BlockInfo info;
    transfer::PreparedBlockPtr prepared;  // made when first needed
    uint32_t submissions = 0;             // It is kept while any is under way.
    bool delivered = false;               // to some relay
    std::map<const transfer::Source*, Account> accounts;

    bool urgent() const { return submissions > 0 && !delivered; }
  };

  Uploads(const UplinkProbe& uplink, MeteredOutbox& outbox) : uplink_(uplink), outbox_(outbox) {}

  Item* find(const ledger::Hash& hash);
  // Keeps it as one of the last few.
  Item& keep(const ledger::BlockPtr& block, const wire::BlockInfo& info);
  // Keeps it until it is released as often.
  void hold(const transfer::PreparedBlockPtr& prepared);
  void release(const ledger::Hash& hash);
  // Nothing refers to the taker or its paths afterwards.
  void forget(const Taker& taker);

  // Sends a held block's data unasked, behind its offer.
  void push(UploadQueue::Class kind, const Route& route, transfer::SendPlanPtr plan,
            const wire::Offer& offer, double most_bytes_per_s = HUGE_VAL);
  // Of the queue: most of the uplink's if that is known, and otherwise a cautious one.
  double rate() const;
  // Whether the queue is still short with these in it.
  bool has_room(uint32_t datagrams) const;
  Duration backlog() const { return queue_.backlog(UploadQueue::Class::push); }
  bool pushes_blindly(const ledger::Hash& hash) const;
  void stop_blind_pushes();

  // Who holds a live lease for a block that no relay has yet, if anyone.
  std::optional<Route> holder(Instant now) const;
  Instant lease_ends() const;

  void on_request(const Route& route, const wire::UploadRequest& message, Instant now);
  // It wants no more of the block.
  void on_received(const Route& route, const ledger::Hash& hash, Instant now);
  // Notes what else has just been sent.
  void meter(Instant now) { queue_.charge(outbox_.take_wire_bytes(), rate(), now); }
  Instant advance(Instant now);

  const UplinkProbe& uplink() const { return uplink_; }
  // When all that has been sent should have left it.
  Instant idle_at() const { return queue_.idle_at(); }
  // A block needs it until then at least.
  Instant busy_until() const;

 private:
  struct Lease {
    Route route;
    bool urgent = false;
    Instant renewed;
    Instant earned;  // Each acknowledged byte moves this on.

    // However slow its path, a silent holder must leave the others most of their deadline.
    Instant silent_at() const { return renewed + std::min<Duration>(patience_with(route), 1s); }
  };

  // How soon what has been sent should be acknowledged.
  static Duration patience_with(const Route& route) {
    return kUplinkQueue + route.path->path.timeout();
  }
  uint32_t rank_of(const Account& account) const;
  void enqueue(UploadQueue::Class kind, const Route& route, transfer::SendPlanPtr plan,
               uint64_t token, transfer::Transmission::Opening opening, double bytes_per_s);
  bool bars(const Route& route, const Item& item, Instant now) const;
  void update_lease(const Route& route, Item& item, uint32_t bytes, Instant now);
  void grant(const Route& route, bool urgent, Instant now);

  const UplinkProbe& uplink_;
  MeteredOutbox& outbox_;
  std::map<ledger::Hash, Item> items_;
  std::list<ledger::Hash> kept_;  // those that nothing holds, the oldest first
  UploadQueue queue_;
  std::optional<Lease> lease_;
  Instant last_sent_ = kLongAgo;
  double leeway_ = 1;  // doubles with each lease that is too slow, until a block is delivered
};

}  // namespace tessera::client
