// Remembers, in bounded memory, the transactions whose signatures were found right.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <mutex>

#include "ledger/hash.h"
#include "store/recent_set.h"

namespace tessera::store {

// Safe to use from several threads.
class SignatureCache {
 public:
  // 25 blocks' worth, in at most 9 MB.
  static constexpr size_t kCapacity = 100'000;

  void add(const ledger::Hash& wtxid) {
    const std::lock_guard lock(mutex_);
    wtxids_.add(wtxid);
  }
  bool contains(const ledger::Hash& wtxid) const {
    const std::lock_guard lock(mutex_);
    return wtxids_.find(wtxid) != nullptr;
  }

 private:
  mutable std::mutex mutex_;
  RecentSet<boost::unordered_flat_set<ledger::Hash, std::hash<ledger::Hash>>> wtxids_{kCapacity};
};

}  // namespace tessera::store
