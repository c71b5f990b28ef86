// Decides which standing request the port serves next. transfer::RequestTable has their rules.
//
// 1. Requests go by their askers' places in the Order, and within a place by arrival. Of pools'
//    the small ones go first, and in a herd the others let the front's lanes begin.
// 2. Seniors share one place for as long as their requests fit in 1.5 s of the port. Beyond that
//    the youngest wait, so a crowd among the seniors takes little from its elders.
//    Juniors likewise share the next place while they fit in half a second. A request that has
//    waited as long shares with nobody younger. Whoever is passed gets no true promise, asks again,
//    and may be served twice.
// 3. A request is paid for when it enters, and refunded if it is not served. When its turn comes,
//    it goes back if its asker has run into debt meanwhile; a first copy only for a debt at other
//    relays. When it is repeated, it goes forward by the debt that time has paid.
// 4. A client can ask every relay at once, and be served before they have told each other. So once
//    a ticket is a block over its share, what it and younger ones ask faster than the mesh reports
//    lets other nodes pass until the reports have come.
// 5. A first copy of a block that the next has overtaken before its deadline passes other nodes,
//    with an eighth of the port. So a brief excess of load is shared, and not left to the youngest.
//    So does a small request for what was lost, or by one who owes under a block, which would
//    cost a whole turn in the queue. But no junior passes a senior, and a block that is long
//    overdue passes only its like. After a Shortage, whose stalls cause debts, seniors that owe
//    under a block have another eighth to stay before the juniors, whose queue may have no end.
// 6. No port idles while anything but background work waits.
// 7. The *timely* are the seniors, and as many more as the ports have time for while blocks are
//    small. Once their requests fill 1.5 s, even the eldest is told of that whole queue, and so
//    leaves the port to nodes that have no other. Every node comes to see that queue, so one
//    that has asked other relays too is not served before it could withdraw.
//
// For one thread at a time, but for expected_wait(). It sends nothing: callers do that after
// leaving their lock.
#pragma once

#include "fastpath/fast_path.h"
#include "fastpath/shortage.h"
#include "transfer/serve/request_table.h"

namespace tessera::fastpath {

struct Job {
  wire::Path path;
  wire::Session session;
  Purpose purpose = Purpose::new_block;
  BlockTag block;
  Instant due_from = kNever;  // of the block
  Place place = 0;
  std::optional<Place> paid_at;  // where it stood when its asker was charged
  bool in_share = false;
  Instant confirmed = kLongAgo;  // Until then it lets other nodes pass.
  wire::Request request;

  Asker asker() const { return {session.credential, path.remote, purpose, block}; }
};

struct StatusReply {
  wire::Path path;
  wire::Session session;
  wire::RequestStatus status;
};

class Scheduler {
 public:
  // How far ahead of the port sending may run. It covers a late wake-up, and is all that a pool's
  // data or a poll's reply finds in the kernel's queue.
  static constexpr Duration kLead = 4ms;

  explicit Scheduler(const Setup& setup);

  // The job's request fits its block, or withdraws. Returns what to tell its asker, and an evicted
  // one.
  wire::List<StatusReply, 2> admit(Job job, Instant now);

  struct Turn {
    std::optional<Job> job;  // with as much of its request as is to be sent now
    uint32_t more = 0;       // datagrams of it that follow in later turns
    Duration wait{};         // for the asker's next request
    Instant next = kNever;
  };
  Turn take(Instant now);

  size_t waiting() const { return table_.size(); }
  // For a new block, by a client that owes nothing, as of a few milliseconds ago.
  Duration expected_wait(const wire::Credential& ticket) const;

 private:
  using Table = transfer::RequestTable<Job>;
  using Entry = Table::Entry;

  // A request that has begun, pools' small ones and their others, those that pass, each part of
  // the seniors, each later place.
  static constexpr transfer::Lane kLanes = 3 + Order::kPlaces + Cohorts::kSeniorParts - 1;
  transfer::Lane lane_of(Place place, const wire::Credential& ticket) const;
  transfer::Pace pace(Instant now) const;
  Place last_timely() const;
  Duration least_told(const Job& job, Instant now) const;
  bool should_leave(const Job& job, Instant now) const;
  void charge(const Job& job, int64_t datagrams, Instant now) const;
  void drop(const Entry& entry, Instant now) const;
  void note_debt(const Job& job, Instant now);
  void move(Entry& entry, Place place);
  // The lane in which it may stand instead.
  transfer::Lane pass(const Job& job, transfer::Lane lane, uint32_t datagrams, Instant now);
  void tidy(Instant now);
  Duration lead_of(const Entry& first, Instant now) const;
  Instant next_start(const Entry& first, Instant now) const;
  void steps_forward(Entry& entry, Instant now);
  bool steps_back(Entry& first, Instant now);
  void note_lateness(const Entry& entry, Instant now);
  Turn start(Entry& entry, Instant now);

  Setup setup_;
  Table table_{kLanes, setup_.sizes.waiting_requests};
  transfer::Pacer background_{setup_.port.rate() * Order::kBackgroundPart};
  transfer::Pacer seniors_passing_{setup_.port.rate()};
  transfer::Pacer juniors_passing_{setup_.port.rate()};
  transfer::Pacer debtors_passing_{setup_.port.rate()};
  std::array<std::atomic<uint16_t>, kLanes> waits_ms_{};
  Instant tidied_ = kLongAgo;
  Instant rest_from_ = kLongAgo;  // of a reply that has begun
  Instant idle_from_ = kLongAgo;  // unless take() is called again by then
  Shortage shortage_{setup_.state};

  // The oldest ticket that was lately a block over its share.
  uint32_t doubted_from_ = 0;
  Instant doubted_until_ = kLongAgo;

  // The pace at which requests really leave while some wait, whatever limits it.
  double busy_seconds_ = 0;
  double busy_datagrams_ = 1;
  std::optional<Instant> busy_since_;
};

}  // namespace tessera::fastpath
