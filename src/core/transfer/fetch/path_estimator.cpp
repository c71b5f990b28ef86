#include "transfer/fetch/path_estimator.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tessera::transfer {
namespace {

// A source may queue a request for 10 ms without saying so, and hosts wake late.
constexpr Duration kLeastMargin = 25ms;
// With the backoff, a path is still tried twice within a relay's deadline of 2 s.
constexpr Duration kMostMargin = 600ms;
constexpr Duration kMostBackoff = 200ms;
// At this, even the nearest path costs more than the whole deadline of a block.
constexpr double kLeastDelivery = 1.0 / 256;

}  // namespace

Duration PathEstimator::margin() const {
  return std::min(smoothed_ - least_ + std::max(4 * variance_, kLeastMargin + leeway_),
                  std::max(kMostMargin, leeway_));
}

Duration PathEstimator::backoff() const {
  const uint32_t doublings = std::clamp(misses_, 1U, 8U) - 1;
  return std::min(kLeastMargin * ((1 << doublings) - 1), kMostBackoff);
}

Duration PathEstimator::expected_time() const {
  return rtt() + std::chrono::duration_cast<Duration>((rtt() + margin()) * (1 / delivery_ - 1));
}

void PathEstimator::on_round_trip(Duration sample, Duration queued) {
  misses_ = 0;
  best_ = std::min(best_, sample);
  // An error in `queued` would lengthen the estimate, and so the window, and so the queue.
  const Duration adjusted = queued > 0s && measured_ ? std::min(std::max(sample - queued, least_),
                                                                std::min(sample, smoothed_))
                                                     : sample;
  if (!std::exchange(measured_, true)) {
    least_ = smoothed_ = adjusted;
    variance_ = least_ / 32;
    return;
  }
  variance_ += (abs(smoothed_ - adjusted) - variance_) / 4;
  smoothed_ += (adjusted - smoothed_) / 8;
  least_ = std::min(adjusted, least_ + (smoothed_ - least_) / 4);
  smoothed_ = std::max(smoothed_, least_);
}

void PathEstimator::on_delivery(double share) {
  delivery_ = std::max((delivery_ + share) / 2, kLeastDelivery);
}

void PathEstimator::on_timeout(Instant sent, Instant now) {
  if (sent < timed_out_) return;
  timed_out_ = now;
  ++misses_;
  on_delivery(0);
}

void PathEstimator::on_rate(double bytes_per_s) {
  rate_ = std::isinf(rate_) ? bytes_per_s : std::sqrt(rate_ * bytes_per_s);
}

}  // namespace tessera::transfer
