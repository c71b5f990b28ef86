// Decides which request the port serves next, and what to tell those that wait.
//
// Requests go by their askers' places in the Order, and within a place by haste. Anyone can claim
// haste, so the seniors' hasty requests go oldest first. An eighth of the port lets urgent requests
// pass all other nodes': a senior's foremost one, and a junior's for a block that the next has
// overtaken.
//
// A client can ask every relay at once, and be served before they have told each other. So once a
// ticket is a block over its share, it and all younger ones are doubted for a while: what they ask
// faster than the mesh reports is unconfirmed, and lets the rest pass until the reports have come.
//
// A request is served, or refused within its asker's patience; and by each promised time its asker
// gets data or a new promise.
//
// For one thread at a time. It sends nothing: callers do that after leaving their lock.
#pragma once

#include "fastpath/fast_path.h"
#include "fastpath/lanes.h"

namespace tessera::fastpath {

struct StatusReply {
  wire::Path path;
  wire::Session session;
  wire::RequestStatus status;
};
// Their number also bounds the time for which a caller holds its lock.
using StatusReplies = wire::List<StatusReply, 64>;

class Scheduler {
 public:
  // A request that will start sooner is told nothing.
  static constexpr Duration kAtOnce = 10ms;
  // How far ahead of the port sending may run. It covers a late wake-up, and is all that a pool's
  // data or a poll's reply finds in the kernel's queue.
  static constexpr Duration kLead = 4ms;

  explicit Scheduler(const Setup& setup) : setup_(setup) {}

  // The job's request fits its block.
  void admit(Job& job, Instant now, StatusReplies& replies);

  struct Turn {
    std::optional<Job> job;
    uint16_t wait_ms = 0;  // of the job's lane
    Instant next = kNever;
  };
  Turn take(Instant now, StatusReplies& replies);

  size_t waiting() const { return lanes_.size(); }

 private:
  // Slow and far links are about a tenth of a herd. A crowd can take this part from its elders.
  static constexpr double kPassingPart = 0.125;

  Rank rank_at(Place place, const Job& job, Instant now) const;
  bool is_doubted(const Job& job, Instant now) const;
  Rank rank_now(const Job& job, Instant now) const;
  Duration wait_at(Rank rank, uint64_t ahead, Duration held, Instant now) const;
  Duration wait_to_tell(const Job& job, Instant now) const;
  Instant next_start(Instant now) const;
  void charge(const Job& job, int times, Instant now) const;
  void refuse(const Job& job, Duration wait, Instant now, StatusReplies& replies) const;
  Instant promise(const Job& job, Duration wait, Instant now, StatusReplies& replies) const;
  void enter(Job job, Rank rank, Instant now, StatusReplies& replies);
  void review(Instant now, StatusReplies& replies);
  void start(const Job& job, Instant now);

  Setup setup_;
  Lanes lanes_{setup_.sizes.waiting_requests};
  transfer::Pacer background_{setup_.port.rate() * Order::kBackgroundPart};
  transfer::Pacer passing_{setup_.port.rate() * kPassingPart};

  // The oldest ticket that was lately a block over its share.
  uint32_t doubted_from_ = 0;
  Instant doubted_until_ = kLongAgo;

  // The pace at which requests really leave while some wait, whatever limits it.
  double busy_seconds_ = 0;
  double busy_datagrams_ = 1;
  std::optional<Instant> busy_since_;
};

}  // namespace tessera::fastpath
