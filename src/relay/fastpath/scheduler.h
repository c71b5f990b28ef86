// Decides which request the port serves next, and what to tell those that wait.
//
// The order is: pools; senior nodes, by generation and then by haste; junior nodes, oldest first;
// anyone over a share. Shares only set the order, so an idle port serves everybody. A request is
// served, or refused within its asker's patience; and by each promised time its asker gets data or
// a new promise.
//
// For one thread at a time. It sends nothing: callers do that after leaving their lock.
#pragma once

#include "fastpath/fast_path.h"
#include "fastpath/hush.h"
#include "fastpath/lanes.h"
#include "fastpath/seniority.h"
#include "fastpath/shares.h"

namespace tessera::fastpath {

struct Word {
  wire::Path path;
  wire::Session session;
  wire::RequestStatus status;
};
using Words = wire::List<Word, 128>;

class Scheduler {
 public:
  // A request that will start sooner gets no word.
  static constexpr Duration kAtOnce = 10ms;
  // How far ahead of the port sending may run. It covers a late wake-up, and is all that a pool's
  // data or a poll's reply finds in the kernel's queue.
  static constexpr Duration kLead = 4ms;

  Scheduler(const Setup& setup, Seniority& seniority);

  // `job` has its path, session and request set, and the request fits its block.
  void admit(Job& job, Sender::Kind kind, Instant now, Words& words);

  struct Turn {
    std::optional<Job> job;
    uint16_t wait_ms = 0;  // of the job's lane
    Instant next = kNever;
  };
  Turn take(Instant now, Words& words);

  size_t waiting() const { return lanes_.size(); }

 private:
  void rank(Job& job, Sender::Kind kind, Instant now);
  bool charge(const Job& job, int times, Instant now);
  Duration time_for(const Load& load) const;
  Duration wait_behind(const Load& ahead, Instant now) const;
  void refuse(const Job& job, Duration wait, Words& words);
  void evict(const Job& job, Duration wait, Instant now, Words& words);
  Instant promise(const Job& job, Duration wait, Instant now, Words& words);
  void renew_promises(Instant now, Words& words);
  void check_promise(const Job& job, Instant now);
  void measure(const Job& job, Instant now);
  Instant next_start(Instant now);

  const Cache& cache_;
  transfer::Pacer& port_;
  State& state_;
  Seniority& seniority_;
  std::vector<ShareLine> share_lines_;
  Shares shares_;
  Lanes lanes_;
  Hush hush_{state_, port_};

  // The pace at which requests really leave while some wait, whatever limits it.
  double seconds_per_effort_;
  Instant measured_to_ = kLongAgo;
  Duration sample_time_{};
  uint64_t sample_effort_ = 0;
};

}  // namespace tessera::fastpath
