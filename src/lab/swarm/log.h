// Collects what a swarm's threads report.
#pragma once

#include <mutex>
#include <set>

#include "swarm/setup.h"

namespace tessera::swarm {

// Any thread may use it.
class Log {
 public:
  // Stamps the record with the present time. An announcement is kept only the first time.
  void add(Record record);
  // From now on, check() and take() throw the first such failure.
  void fail(const std::exception_ptr& failure);
  void check() const;
  std::vector<Record> take();

 private:
  mutable std::mutex mutex_;
  std::vector<Record> records_;
  std::set<std::tuple<wire::RelayId, uint64_t, int64_t, ledger::Hash>> announced_;
  std::exception_ptr failure_;
};

}  // namespace tessera::swarm
