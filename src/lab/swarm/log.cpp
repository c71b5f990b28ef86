#include "swarm/log.h"

namespace tessera::swarm {

void Log::add(Record record) {
  const std::scoped_lock lock(mutex_);
  record.at = venue_.now();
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
  std::unique_lock lock(mutex_);
  std::vector<Record> records = std::exchange(records_, {});
  lock.unlock();
  // Each client's records come from one thread, in order. An announcement is no client's.
  std::ranges::stable_sort(records, {}, [](const Record& record) {
    const bool announces = record.kind == Record::Kind::announce;
    return std::tuple(record.at, !announces, record.client, record.relay,
                      announces ? record.seq : 0);
  });
  std::erase_if(records, [this](const Record& record) {
    return record.kind == Record::Kind::announce &&
           !announced_.emplace(record.relay, record.seq, record.time_ms, record.block).second;
  });
  return records;
}

}  // namespace tessera::swarm
