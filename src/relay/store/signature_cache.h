// Remembers, in bounded memory, the transactions whose signatures were found right.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <memory>
#include <mutex>

#include "ledger/block.h"
#include "store/recent_set.h"

namespace tessera::store {

// Safe to use from several threads.
class SignatureCache {
 public:
  // 25 blocks' worth, in at most 9 MB.
  static constexpr size_t kCapacity = 100'000;

  SignatureCache() = default;
  // For simulated relays that each count their own checks, and yet make each only once in all.
  explicit SignatureCache(std::shared_ptr<SignatureCache> shared) : shared_(std::move(shared)) {}

  void add(const ledger::Hash& wtxid) {
    if (shared_) shared_->add(wtxid);
    const std::lock_guard lock(mutex_);
    wtxids_.add(wtxid);
    ++added_;
  }
  bool contains(const ledger::Hash& wtxid) const {
    const std::lock_guard lock(mutex_);
    return wtxids_.find(wtxid) != nullptr;
  }
  // The positions of the block's other transactions, after the coinbase.
  std::vector<size_t> unseen(const ledger::Block& block) const {
    const std::lock_guard lock(mutex_);
    std::vector<size_t> unseen;
    for (size_t index = 1; index < block.transactions().size(); ++index) {
      if (wtxids_.find(block.transactions()[index].wtxid) == nullptr) unseen.push_back(index);
    }
    return unseen;
  }
  // In place of a check: adds it, if the shared cache has it.
  bool borrow(const ledger::Hash& wtxid) {
    const bool known = shared_ && shared_->contains(wtxid);
    if (known) add(wtxid);
    return known;
  }
  // The transactions whose signatures have been checked so far, and found right.
  uint64_t added() const {
    const std::lock_guard lock(mutex_);
    return added_;
  }

 private:
  std::shared_ptr<SignatureCache> shared_;
  mutable std::mutex mutex_;
  RecentSet<boost::unordered_flat_set<ledger::Hash, std::hash<ledger::Hash>>> wtxids_{kCapacity};
  uint64_t added_ = 0;
};

}  // namespace tessera::store
