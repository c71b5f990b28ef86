// Decides which request the port serves next, and what to tell those that wait.
//
// Requests go by their askers' places in the Order, and within a place by haste. Anyone can
// claim haste, so the seniors' hasty requests go oldest first among themselves, except that the
// foremost may pass with an eighth of the port. A request is served, or refused within its asker's
// patience; and by each promised time its asker gets data or a new promise.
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
using StatusReplies = wire::List<StatusReply, 128>;

class Scheduler {
 public:
  // A request that will start sooner is told nothing.
  static constexpr Duration kAtOnce = 10ms;
  // How far ahead of the port sending may run. It covers a late wake-up, and is all that a pool's
  // data or a poll's reply finds in the kernel's queue.
  static constexpr Duration kLead = 4ms;

  explicit Scheduler(const Setup& setup);

  // `job` has its path, session and request set, and the request fits its block.
  void admit(Job& job, Instant now, StatusReplies& replies);

  struct Turn {
    std::optional<Job> job;
    uint16_t wait_ms = 0;  // of the job's lane
    Instant next = kNever;
  };
  Turn take(Instant now, StatusReplies& replies);

  size_t waiting() const { return lanes_.size(); }

 private:
  void charge(const Job& job, int times, Instant now);
  void enter(Job& job, Duration wait, Instant now, StatusReplies& replies);
  void report_if_overdrawn(const Job& job, Instant now);
  Rank rank_at(Place place, const Job& job) const;
  std::optional<Rank> demotion_of(const Job& job, Instant now) const;
  void demote(Job job, Rank rank, Instant now, StatusReplies& replies);
  Duration time_for(const Load& load) const;
  Duration wait_behind(const Load& ahead, Rank rank, Instant now) const;
  void refuse(const Job& job, Duration wait, Instant now, StatusReplies& replies);
  Instant promise(const Job& job, Duration wait, Instant now, StatusReplies& replies);
  void renew_promises(Instant now, StatusReplies& replies);
  void check_promise(const Job& job, Instant now);
  void measure(const Job& job, Instant now);
  Instant next_start(Instant now) const;

  transfer::Pacer& port_;
  State& state_;
  const Order& order_;
  Lanes lanes_;
  transfer::Pacer background_;
  transfer::Pacer passing_;

  // The pace at which requests really leave while some wait, whatever limits it.
  double seconds_per_effort_;
  Instant measured_to_ = kLongAgo;
  Duration sample_time_{};
  uint64_t sample_effort_ = 0;
};

}  // namespace tessera::fastpath
