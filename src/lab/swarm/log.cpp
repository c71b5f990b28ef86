#include "swarm/log.h"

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

}  // namespace tessera::swarm
