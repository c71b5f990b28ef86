#include "swarm/log.h"

#include <numeric>

namespace tessera::swarm {

void Log::add(Record record) {
  const std::scoped_lock lock(mutex_);
  record.at = monotonic_now();
  if (record.kind == Record::Kind::announce &&
      !announced_.emplace(record.relay, record.seq, record.time_ms, record.block).second) {
    return;
  }
  records_.push_back(std::move(record));
}

void Log::fail(const std::exception_ptr& failure) {
  const std::scoped_lock lock(mutex_);
  if (!failure_) failure_ = failure;
}

void Log::check() const {
  const std::scoped_lock lock(mutex_);
  if (failure_) std::rethrow_exception(failure_);
}

std::vector<Record> Log::take() {
  check();
  const std::scoped_lock lock(mutex_);
  return std::exchange(records_, {});
}

// A bucket's number is the position of a lag's highest bit, then the two bits below that.
void LagHistogram::add(Duration lag) {
  worst_ = std::max(worst_, lag);
  const auto ns = static_cast<uint64_t>(std::max<int64_t>(lag.count(), 4));
  const auto shift = static_cast<size_t>(std::bit_width(ns) - 3);
  ++counts_[4 * shift + (ns >> shift & 3)];
}

void LagHistogram::merge(const LagHistogram& other) {
  std::ranges::transform(counts_, other.counts_, counts_.begin(), std::plus());
  worst_ = std::max(worst_, other.worst_);
}

Duration LagHistogram::percentile(double share) const {
  const auto total = static_cast<double>(std::reduce(counts_.begin(), counts_.end()));
  size_t bucket = 0;
  for (uint64_t seen = counts_[0]; static_cast<double>(seen) < share * total;) {
    seen += counts_[++bucket];
  }
  return std::min(worst_, Duration((5 + bucket % 4) << bucket / 4));
}

Lag LagHistogram::summary() const { return {percentile(0.5), percentile(0.99), worst_}; }

}  // namespace tessera::swarm
