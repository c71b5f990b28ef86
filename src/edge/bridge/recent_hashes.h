// The transactions or blocks that were seen lately, in bounded memory.
#pragma once

#include <unordered_set>
#include <utility>

#include "ledger/hash.h"

namespace tessera::bridge {

class RecentHashes {
 public:
  // It keeps between so many and twice that: over ten minutes' worth.
  static constexpr size_t kGeneration = 100'000;

  // Returns whether it is new.
  bool add(const ledger::Hash& hash) {
    if (newer_.size() == kGeneration) older_ = std::exchange(newer_, {});
    return !older_.contains(hash) && newer_.insert(hash).second;
  }
  bool contains(const ledger::Hash& hash) const {
    return newer_.contains(hash) || older_.contains(hash);
  }

 private:
  std::unordered_set<ledger::Hash> newer_;
  std::unordered_set<ledger::Hash> older_;
};

}  // namespace tessera::bridge
