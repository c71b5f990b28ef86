#include "swarm/lag_meter.h"

#include <ctime>
#include <numeric>

namespace tessera::swarm {
namespace {

// Reading a thread's processor time is a system call.
constexpr Duration kSamplePeriod = 2ms;
// Two minutes at least.
constexpr size_t kMostSamples = 60'000;

Duration thread_cpu() {
  timespec used{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  return std::chrono::seconds(used.tv_sec) + Duration(used.tv_nsec);
}

}  // namespace

// A bucket's number is the position of a lag's highest bit, then the two bits below that.
void LagHistogram::add(Duration lag, Duration own) {
  worst_own_ = std::max(worst_own_, own);
  worst_ = std::max(worst_, lag);
  const auto ns = static_cast<uint64_t>(std::max<int64_t>(lag.count(), 4));
  const auto shift = static_cast<size_t>(std::bit_width(ns) - 3);
  ++counts_[4 * shift + (ns >> shift & 3)];
}

void LagHistogram::merge(const LagHistogram& other) {
  std::ranges::transform(counts_, other.counts_, counts_.begin(), std::plus());
  worst_ = std::max(worst_, other.worst_);
  worst_own_ = std::max(worst_own_, other.worst_own_);
}

Duration LagHistogram::percentile(double share) const {
  const auto total = static_cast<double>(std::reduce(counts_.begin(), counts_.end()));
  size_t bucket = 0;
  for (uint64_t seen = counts_[0]; static_cast<double>(seen) < share * total;) {
    seen += counts_[++bucket];
  }
  return std::min(worst_, Duration((5 + bucket % 4) << bucket / 4));
}

Lag LagHistogram::summary() const {
  return {percentile(0.5), percentile(0.99), worst_, worst_own_};
}

void LagMeter::add(Instant due, Instant now) {
  if (now - samples_.back().at >= kSamplePeriod) sample();
  const Duration lag = std::max(now - due, Duration{});
  histogram_.add(lag, lag > histogram_.worst_own() ? lag - clients_since(due) : Duration{});
}

// All the time for which the thread did not run is taken to have fallen within clients' code.
void LagMeter::sample() {
  const Duration cpu = thread_cpu();
  const Instant now = monotonic_now();
  const Sample last = samples_.back();
  const Duration away = now - last.at - (cpu - std::exchange(thread_cpu_, cpu));
  const Duration clients = std::max(std::exchange(in_clients_, {}) - away, Duration{});
  if (samples_.size() == kMostSamples) samples_.pop_front();
  samples_.push_back({now, last.clients + clients});
}

// Between two samples, clients' code is taken to have run first.
Duration LagMeter::clients_since(Instant moment) const {
  const auto next = std::ranges::upper_bound(samples_, moment, {}, &Sample::at);
  if (next == samples_.end()) return {};
  const Sample& before = next == samples_.begin() ? *next : next[-1];
  const Duration until_then = before.clients + std::max(moment - before.at, Duration{});
  return samples_.back().clients - std::min(next->clients, until_then);
}

}  // namespace tessera::swarm
