// Collects what a swarm's threads report.
#pragma once

#include <mutex>
#include <set>

#include "swarm/setup.h"

namespace tessera::swarm {

// Any thread may use it, and one at a time may take().
class Log {
 public:
  explicit Log(const Venue& venue) : venue_(venue) {}

  // Stamps the record with the present time.
  void add(Record record);
  // From now on, check() and take() throw the first such failure.
  void fail(const std::exception_ptr& failure);
  void check() const;
  // In order of time, whichever thread came first. An announcement is given only the first time.
  std::vector<Record> take();

 private:
  const Venue& venue_;
  mutable std::mutex mutex_;
  std::vector<Record> records_;
  std::set<std::tuple<wire::RelayId, uint64_t, int64_t, ledger::Hash>> announced_;
  std::exception_ptr failure_;
};

}  // namespace tessera::swarm
