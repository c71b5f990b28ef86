// The blocks that a client can give away, and the sharing of its uplink between their takers.
//
// An uplink shared by eight relays finishes late for all of them. So one path holds a lease, and is
// sent what it asks for at once: its taker measures the uplink, and paces its own requests. The
// others get what is spare, and usually have the block from the holder first.
//
// - Acknowledged bytes renew the lease. It lapses when none come within the path's timeout and a
//   grace, or only a trickle. A path that has acknowledged a sample then takes it.
// - A *slow* holder takes well under the uplink's rate, or under that of any line that a client may
//   have. Other paths then get a sample, and one that should finish clearly sooner takes the lease.
//   Its rate is what it has shown as holder, or else the uplink's as far as its requests bear that
//   out.
// - If all relays are that slow, a neighbour is served *aside*. It may lie, so that ends for good
//   once it takes little more than they did, or they lose a third of their rate.
// - A lease for a neighbour, or for a block that some relay has, never holds up a relay that is
//   taking in a new block.
// - A push stops if its taker keeps asking, and acknowledges none of it within that timeout.
// - A wide uplink's spare time goes to anyone, but beside a live lease only for a small share of a
//   block, unless the path loses little. Any other has none then, and otherwise carries one sample
//   at a time for each path.
// - Bytes are *dear* if a volunteer pays for them: those for a relay by way of a carrier, and those
//   of a neighbour's block. No uplink is wide for these. The other relays wait until a push has had
//   time to be acknowledged, and for the mesh once one has the block. So it leaves about once.
//   Samples that are not acknowledged back off to one a second.
// - All that leaves for a neighbour's block is charged to the serving budget as it is queued.
#pragma once

#include <list>
#include <map>
#include <set>

#include "client/egress.h"
#include "client/submit/taker.h"
#include "client/submit/uplink_probe.h"
#include "transfer/serve/send_queue.h"
#include "transfer/tracking/retry.h"

namespace tessera::client {

// What the uplink's own queue is taken to hold.
inline constexpr Duration kUplinkQueue = 100ms;
// Of an uplink that has not been measured.
inline constexpr double kAssumedRate = transfer::mbit_to_bytes_per_s(1);
// An upload that is slower makes no headway.
inline constexpr double kTrickle = kAssumedRate / 3;

// The plan behind its offer, which goes twice unless `once`.
transfer::Transmission push_behind(const wire::Offer& offer, bool once, wire::Channel& way,
                                   transfer::SendPlanPtr plan);
// It leads by way of a neighbour at present.
bool is_carried(const TakerPath& route);
// Of a block, on this path.
wire::Offer offer_of(const wire::BlockInfo& info, const transfer::Source& path, uint64_t nonce = 0);

class Uploads {
  using Route = TakerPath;

 public:
  enum class Priority : uint8_t {
    burst,  // It leaves at once, and the others wait while the uplink carries it.
    push,   // These leave as the uplink falls idle.
    spare,
    doubtful,  // for a path that has acknowledged nothing of its last sample
  };
  // What has become of a block's data on one path.
  struct Account {
    const Taker* taker = nullptr;
    uint64_t download = 0;  // the secret part of its requests' tokens
    uint32_t reported = 0;  // the most that any of them has shown
    Instant first_asked = kNever;
    uint32_t sent = 0;            // bytes
    uint32_t acknowledged = 0;    // of those; twice the block at most
    uint32_t lost = 0;            // as its requests report
    bool renewed = false;         // It has acknowledged more since it last took the lease.
    bool awaited = false;         // It has acknowledged none of what was sent last.
    bool returned = false;        // It has taken a lapsed lease back.
    double rate = 0;              // when it last lost the lease to a quicker path
    Instant timed_from = kNever;  // By then its taker has timed a sample beside a slow holder.
    transfer::Retry samples;      // since it last acknowledged anything
    std::set<uint64_t> tokens;    // of its requests

    // A copy of a small request must not buy a large reply again.
    bool is_copy(const wire::Request& request);
    // Returns the bytes that the request shows for the first time. A replayed one shows none.
    uint32_t acknowledge(const wire::UploadRequest& message, uint32_t body_bytes);
    void note_sent(const Route& route, uint32_t datagrams);
    // Enough has arrived for the taker to know the rate.
    bool has_measured() const;
    // On a wide uplink.
    bool fits_beside_holder(const wire::Request& request) const;
  };
  struct Item {
    ledger::BlockPtr block;
    wire::BlockInfo info;
    transfer::PreparedBlockPtr prepared;  // made when first needed
    uint32_t submissions = 0;             // It is kept while any is under way.
    bool delivered = false;               // to some relay
    bool for_another = false;             // It is no block of this client's own.
    // Until then no taker but this one gets dear bytes. It is only ever compared.
    const Taker* turn_of = nullptr;
    Instant turn_ends = kLongAgo;
    Instant moved = kLongAgo;
    std::array<Instant, 2> sampled{kLongAgo, kLongAgo};  // beside the holder: a neighbour, a relay
    // The relays' rate as a neighbour began, and how far each side has kept up with it.
    struct Aside {
      double rate = 0;
      Instant relays;
      Instant neighbours;

      Instant ends() const { return std::min(relays, neighbours); }
    };
    std::optional<Aside> aside;
    std::map<const transfer::Source*, Account> accounts;

    bool urgent() const { return submissions > 0 && !delivered; }
  };

  Uploads(const UplinkProbe& uplink, Egress& egress);

  // What a serving client has besides.
  struct Reserve {
    // Where else to look for a block that a relay requests. It gives null if it has none.
    std::function<transfer::PreparedBlockPtr(const ledger::Hash&)> find;
    // Whether a neighbour may have these bytes of a block that is not being submitted.
    std::function<bool(const wire::Path&, size_t bytes, Instant now)> allows;
    // Whether these bytes may leave to carry that block on.
    std::function<bool(const ledger::Header&, size_t bytes)> carries;
  };
  void set_reserve(Reserve reserve) { reserve_ = std::move(reserve); }

  Item* find(const ledger::Hash& hash);
  // Keeps it as one of the last few.
  Item& keep(const ledger::BlockPtr& block, const wire::BlockInfo& info);
  // Keeps it until it is released as often. No other body of that hash may be held meanwhile.
  void hold(const transfer::PreparedBlockPtr& prepared, bool for_another);
  void release(const ledger::Hash& hash);
  // Nothing refers to the taker or its paths afterwards.
  void forget(const Taker& taker);

  // Sends a held block's data unasked, behind its offer, at the queue's rate or the given one.
  void push(Priority priority, const Route& route, transfer::SendPlanPtr plan,
            const wire::Offer& offer, Instant now, std::optional<double> bytes_per_s = {});
  // The offer of a held block, with nothing behind it.
  void offer(const Route& route, const wire::Offer& offer);
  // Whether the route may be pushed the plan although another is given the block first.
  bool has_spare_for(const Route& route, const transfer::SendPlan& plan) const;
  // Of the queue: most of the uplink's if that is known, and otherwise a cautious one.
  double rate() const;
  // Whether the queue is still short with these in it.
  bool has_room(uint32_t datagrams) const;
  Duration backlog() const { return queue_.backlog(lane_of(Priority::push)); }
  // Charges the serving budget with what it must pay of a held block. False if it has no room.
  bool affords(const ledger::Hash& hash, uint32_t datagrams) const;
  // When a taker last acknowledged bytes of a held block.
  Instant moved(const ledger::Hash& hash) const { return items_.at(hash).moved; }
  // What all takers together have acknowledged.
  size_t bytes_taken(const ledger::Hash& hash) const;

  // Who holds a live lease for a block that no relay has yet, if anyone.
  std::optional<Route> holder(Instant now) const;
  Instant lease_ends() const;
  // The relays will take long for the block, and take it more slowly than any line that a client
  // may have, or far more slowly than a wide uplink could.
  bool crawls(const ledger::Hash& hash, Instant now) const;
  bool has_time_for_probe(Instant now) const;

  void on_request(const Route& route, const wire::UploadRequest& message, Instant now);
  // It wants no more of the block.
  void on_received(const Route& route, const ledger::Hash& hash, Instant now);
  // Notes what else has just been sent.
  void meter(Instant now);
  Instant advance(Instant now);

  const UplinkProbe& uplink() const { return uplink_; }
  // When all that has been sent should have left it.
  Instant idle_at() const { return pacer_.free_at(); }
  // Nothing waits to be sent.
  bool is_idle() const { return queue_.idle(); }
  // Another sender has it until then.
  void reserve_until(Instant until) { pacer_.reserve_until(until); }
  // A block needs it until then at least.
  Instant busy_until() const;

 private:
  struct Lease {
    Route route;
    bool urgent = false;
    Instant silent_at;  // unless more is acknowledged
    Instant earned;     // Each acknowledged byte moves this on.
    Instant counted_from;
    uint32_t counted = 0;  // bytes
    double rate = 0;       // of late; 0 until it has had time to show one
  };

  // How soon what has been sent should be acknowledged. However slow its path, a silent taker must
  // leave the others most of their deadline.
  static Duration patience_with(const Route& route) {
    return std::min<Duration>(kUplinkQueue + route.path->path.timeout(), 1s);
  }
  static constexpr transfer::Lane lane_of(Priority priority) {
    return static_cast<transfer::Lane>(priority);
  }
  bool affords(const Route& route, const Item& item, uint32_t datagrams, Instant now) const;
  void send(Priority priority, transfer::Transmission transmission, Instant now);
  // Takes out what waits for that taker, of one block or of all.
  void cancel(const Taker& taker, const ledger::Hash* block = nullptr);
  bool bars(const Route& route, const Item& item, Instant now) const;
  Duration time_left(const Route& route, double bytes_per_s) const;
  bool holder_is_slow() const;
  bool outruns_holder(const Route& route, const Item& item, double asks_at) const;
  bool serves_aside(const Route& route, Item& item, double asks_at, uint32_t bytes, Instant now);
  void update_lease(const Route& route, Item& item, double asks_at, uint32_t bytes, Instant now);
  void refuse(const wire::Request& request, transfer::Source& path, Duration waited, Instant now);
  void grant(const Route& route, bool urgent, Instant now);

  const UplinkProbe& uplink_;
  Egress& egress_;
  std::optional<Reserve> reserve_;
  std::map<ledger::Hash, Item> items_;
  std::list<ledger::Hash> kept_;  // those that nothing holds, the oldest first
  transfer::Pacer pacer_{rate()};
  transfer::Pacer refusals_{80};  // a second
  transfer::SendQueue queue_;
  std::optional<Lease> lease_;
  Instant last_sent_ = kLongAgo;
};

}  // namespace tessera::client
