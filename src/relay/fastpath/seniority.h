// The admission clock, and the cohorts into which it sorts the tickets that are in use.
//
// The oldest tickets, as many as the relays can serve a block to in half the deadline, are senior.
// Each counts for a whole block until it has been seen to take less: see count_light_takers().
// Each later cohort holds an eighth more tickets than all before it, and waits behind them.
// The gate's first queues take the seniors, oldest first, as far as their readers can keep up.
//
// Nothing is learnt from how or when a crowd came. A ticket carries its age, and the count is of
// the last 15 s, so a restart only forgets who takes little. Any number of threads may call it at
// once.
#pragma once

#include <mutex>

#include "fastpath/fast_path.h"

namespace tessera::fastpath {

class Seniority {
 public:
  static constexpr Duration kTick = kAdmissionTick;

  Seniority(const Setup& setup, Instant now, WallTime wall);

  // It reads the wall clock once in a relay's life and then follows the monotonic one, so no step
  // of the wall clock touches it.
  uint32_t admission_time(Instant now) const;
  // Counts a node's ticket as in use. One from the future shows that the wall clock was behind at
  // the start. The admission clock moves up to it, or newcomers would pass for the oldest.
  void witness(const wire::Credential& ticket, Instant now);
  // It has asked for so much of a block.
  void on_asked(const wire::Credential& ticket, uint32_t datagrams);
  // How many cohorts behind the seniors also get a block in half the deadline, if it is no larger
  // than the recent ones.
  static uint32_t timely_cohorts(const Cache& cache);
  // Draws the cohorts again, once in a tick.
  void review(Instant now);

 private:
  // The oldest of the tickets in use that hash to one place. A race may lose an update.
  struct Slot {
    std::atomic<uint32_t> admitted;
    std::atomic<uint32_t> in_use_until;
    std::atomic<uint32_t> datagrams;  // in about the last second
    std::atomic<uint32_t> asked;      // datagrams of data, since just before the trial began
  };
  struct InUse {
    uint32_t admitted;
    uint32_t datagrams;
    uint32_t asked;
  };
  // The first seconds of a block that is large enough to show what clients take.
  struct Trial {
    Instant until;
    uint32_t admitted_before;  // Later tickets have shown nothing.
    double scale;              // to a block of the usual size
  };
  Slot& slot_of(const wire::Credential& ticket);
  double tickets_in(size_t filled_slots) const;
  double slots_filled_by(double tickets) const;
  double whole_block_seniors() const;
  double count_light_takers(const Trial& trial) const;
  void review_trial(Instant now);
  void draw_cohorts();
  void limit_first_queues(Instant now);

  Setup setup_;
  std::vector<Slot> slots_;
  std::atomic<Instant> reviewed_;
  std::mutex reviewing_;
  std::vector<InUse> in_use_;  // as of the last review, oldest first
  ledger::Hash tip_;
  std::optional<Trial> trial_;
  double light_takers_ = 0;
  uint32_t swamping_from_ = UINT32_MAX;
  Instant swamping_until_ = kLongAgo;
};

}  // namespace tessera::fastpath
