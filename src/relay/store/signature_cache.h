// Remembers, in bounded memory, the transactions whose signatures were found right.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <mutex>

#include "ledger/hash.h"

namespace tessera::store {

// A set that always has the last `capacity` values added, and at most twice as many.
template <class Set>
class RecentSet {
 public:
  explicit RecentSet(size_t capacity) : capacity_(capacity) {}

  void add(const typename Set::value_type& value) {
    if (newer_.size() >= capacity_) {
      older_.swap(newer_);
      newer_.clear();
    }
    newer_.insert(value);
  }
  template <class Key>
  const typename Set::value_type* find(const Key& key) const {
    for (const Set* set : {&newer_, &older_}) {
      if (const auto found = set->find(key); found != set->end()) return &*found;
    }
    return nullptr;
  }

 private:
  size_t capacity_;
  Set newer_;
  Set older_;
};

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
