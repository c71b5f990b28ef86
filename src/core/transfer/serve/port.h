// The pace of a port that many askers share: a stated ceiling, less whatever loss shows it to lack.
//
// Askers report lost data by asking for it again, so a report costs its sender as much of its
// share as it weighs. Five times a second the reports, and the peers' missing heartbeats,
// are held against what was sent.
//
// 1. Reported loss counts, and the missing heartbeats of two peers or more while they are still
//    taken to be heard. Silent askers throttle nobody.
// 2. It counts only while the port is busy. A few askers cannot slow an idle port down before a
//    block.
// 3. The rate moves a fifth of the way to where 2% would be lost, and no lower than the floor.
//    Only cut() goes deeper.
// 4. A halving that does not lower the loss is undone. That much loss then counts as the
//    paths' own.
// 5. While a busy port loses less the rate grows, slowly at first. An idle one forgets a cut in
//    minutes.
// 6. A cut for a cause that may pass is undone once the port has been idle for some seconds. That
//    wait doubles each time, so a port that really is slow overflows ever more seldom.
//
// Invariant: ceiling / kDeepestCut <= rate <= ceiling. It holds no pointer, so processes may share
// it. Any thread may report; one reviews. journal/loss-feedback.md has the measurements.
#pragma once

#include <cmath>

#include "transfer/serve/pacer.h"

namespace tessera::transfer {

class Port : public Pacer {
 public:
  static constexpr Duration kPeriod = 200ms;
  static constexpr double kDeepestCut = 64;

  // `floor` is a share of the highest rate since the last cut().
  explicit Port(double ceiling_bytes_per_s, double floor = 0.5)
      : Pacer(ceiling_bytes_per_s), ceiling_(ceiling_bytes_per_s), floor_(floor) {}

  double ceiling() const { return ceiling_; }
  void set_ceiling(double bytes_per_s) { set_rate(peak_ = ceiling_ = bytes_per_s); }

  // Both are only for askers within their shares.
  void on_sent(uint32_t datagrams) { sent_.fetch_add(datagrams, std::memory_order_relaxed); }
  void on_lost(uint32_t datagrams) { lost_.fetch_add(datagrams, std::memory_order_relaxed); }
  // These are sent too, but nobody will report on them. By the reviewer's thread.
  void on_other(size_t bytes) { other_bytes_ += bytes; }
  // These leave at once, whatever waits, so data must make room for them. By the reviewer's thread.
  void on_upkeep(size_t wire_bytes);
  // New blocks had to wait long, or the port has overflowed.
  void on_strain(Instant now) { strained_at_ = now; }
  // The reviewer has its own proof of overflow. The rate is divided by so much, which no trial
  // of the port's undoes.
  void cut(double factor);
  // The same, by rule 6.
  void cut_for_now(double factor, Instant now);
  // Growth is cautious only above this rate, until the next cut or the end of a loss.
  void set_knee(double bytes_per_s) { knee_ = bytes_per_s; }
  // `small_loss`: the share of peers' heartbeats that are missing. A port that counts packets drops
  // small ones first, and the reports with them. Returns when it is next due.
  Instant review(Instant now, double small_loss = 0);

  // The loss, as a moving average over about a second of the periods that counted.
  double loss() const { return loss_; }
  // Reports take the rate no lower than this.
  double least_rate() const { return std::max(peak_ * floor_, ceiling_ / kDeepestCut); }
  // The share of the rate that was sent lately.
  double load() const { return load_; }
  // When it last sent more than the deepest cut would allow.
  Instant used_at() const { return used_at_; }
  // The same, to its askers alone.
  Instant served_at() const { return served_at_; }
  // It has had a long queue `lately`, or loss that a cut removed.
  bool strained(Instant now, Duration lately = 60s) const {
    return now < strained_at_.load() + lately;
  }

 private:
  struct Level {
    double rate = 0;
    double loss = 0;
  };
  void judge(double loss, double small_loss, Instant now);
  void lapse(Instant now);

  double ceiling_;
  double floor_;
  std::atomic<uint32_t> sent_{0};
  std::atomic<uint32_t> lost_{0};
  std::atomic<double> loss_{0};
  std::atomic<Instant> strained_at_{kLongAgo};

  Instant review_at_ = kLongAgo;
  uint32_t sent_before_ = 0;
  size_t other_bytes_ = 0;
  size_t upkeep_bytes_ = 0;  // in this period
  Instant used_at_ = kLongAgo;
  Instant served_at_ = kLongAgo;
  double load_ = 0;
  double peak_ = ceiling_;  // the highest rate since the last cut()
  Level before_cuts_;       // No rate: the last period was clean.
  double loss_before_ = 0;
  double paths_loss_ = 0;
  double knee_ = HUGE_VAL;  // the rate at which a loss last ended
  uint32_t clean_periods_ = 0;
  double lapses_to_ = 0;  // 0: no cut is to lapse.
  Duration lapses_after_{};
  Instant lapsed_ = kLongAgo;
  Instant busy_at_ = kLongAgo;
};

}  // namespace tessera::transfer
