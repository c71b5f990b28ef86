// What has been measured of one path: its round trip, its rate, and how much of what is asked of it
// arrives. Every timeout and every choice between paths follows from these.
//
// The round trip is RFC 9002's, section 5, with two changes. The least round trip creeps up again,
// since routes change under a long-lived session. The first sample sets a small variance, since
// a path's first use is often its most urgent. Whether a source lies is no matter for this class.
#pragma once

#include <algorithm>
#include <limits>

#include "base/time.h"

namespace tessera::transfer {

class PathEstimator {
 public:
  // Until it is measured, a path is taken to cross an ocean.
  PathEstimator() : PathEstimator(150ms) {}
  // `leeway` is added to the margin, for a source that has other work too.
  explicit PathEstimator(Duration assumed_rtt, Duration leeway = {})
      : leeway_(leeway), least_(assumed_rtt), smoothed_(assumed_rtt), variance_(assumed_rtt / 32) {}

  bool measured() const { return measured_; }
  // With no queue on the way.
  Duration rtt() const { return least_; }
  // The least that has ever been measured. A queue that stands for long creeps into rtt().
  Duration best_rtt() const { return std::min(best_, least_); }
  // Further than any two places on land. A deadline then leaves no round trip for trying it out.
  bool is_very_far() const { return best_rtt() > 400ms; }
  // How much later than expected a datagram may be before it counts as lost.
  Duration margin() const;
  // How long to leave the path alone after its latest timeout. It doubles with each in a row.
  Duration backoff() const;
  // How long after asking to ask again.
  Duration timeout() const { return rtt() + margin() + backoff(); }
  // Timeouts since the last answer.
  uint32_t misses() const { return misses_; }
  bool seems_dead() const { return misses_ >= 3; }
  // The mean time to an answer, with the timeouts that the path's losses will cost.
  Duration expected_time() const;
  // The share of what was lately asked that has come.
  double delivery() const { return delivery_; }
  // In bytes a second; infinite until it is known.
  double rate() const { return rate_; }

  // It leads another way from now on, so the next sample counts as the first.
  void on_new_route() {
    measured_ = false;
    delivery_ = 1;
  }
  // An answer took `sample`, of which queues are known to explain `queued`.
  void on_round_trip(Duration sample, Duration queued = {});
  // An answer has come that cannot be timed.
  void on_heard() { misses_ = 0; }
  // An exchange has ended, and brought this share of what it should have.
  void on_delivery(double share);
  // Both, for an answer that is one datagram.
  void on_answer(Duration sample, Duration queued = {}) {
    on_round_trip(sample, queued);
    on_delivery(1);
  }
  // What was sent at `sent` got no answer. One stall ends all that is in flight, and counts once.
  // A few good answers make up for it.
  void on_false_data() { delivery_ = std::min(delivery_, 1.0 / 16); }
  void on_timeout(Instant sent, Instant now);
  void on_rate(double bytes_per_s);
  // It has been no faster than this over many replies' time.
  void limit_rate(double bytes_per_s) { rate_ = std::min(rate_, bytes_per_s); }

 private:
  Duration leeway_;
  Duration least_;
  Duration best_ = Duration::max();
  Duration smoothed_;
  Duration variance_;
  Instant timed_out_ = kLongAgo;
  double delivery_ = 1;
  double rate_ = std::numeric_limits<double>::infinity();
  uint32_t misses_ = 0;
  bool measured_ = false;
};

}  // namespace tessera::transfer
