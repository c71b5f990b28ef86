// The branches of a pool's nodes that the relays have rejected. A branch ceases to be one if they
// take its first block after all, with other witnesses or under mended rules.
//
// What is forgotten is learnt again, since a node's best chain is submitted again, parents first.
#pragma once

#include <boost/circular_buffer.hpp>
#include <map>

#include "bridge/chain_view.h"

namespace tessera::bridge {

class RejectedBranches {
 public:
  explicit RejectedBranches(const ChainView& chain) : chain_(chain) {}

  // Returns whether it starts a new one.
  bool on_rejected(const ledger::Header& block) {
    if (fork_of(block) == nullptr) return false;
    note(block.hash(), block.hash());
    if (std::ranges::count(firsts_, block) > 0) return false;
    firsts_.push_back(block);
    return true;
  }

  // Returns whether the block is in one.
  bool on_submitting(const ledger::Header& block) {
    auto found = first_of_.find(block.hash());
    if (found == first_of_.end()) found = first_of_.find(block.parent);
    if (found == first_of_.end() || chain_.find(found->second) != nullptr) return false;
    note(block.hash(), found->second);
    return true;
  }

  const boost::circular_buffer<ledger::Header>& firsts() const { return firsts_; }
  // The parent of a first block. Null if the relays have taken that block.
  const ledger::Entry* fork_of(const ledger::Header& first) const {
    return chain_.find(first.hash()) == nullptr ? chain_.find(first.parent) : nullptr;
  }

 private:
  static constexpr size_t kMostBlocks = 4096;

  void note(const ledger::Hash& block, ledger::Hash first) {
    if (first_of_.size() == kMostBlocks) first_of_.clear();
    first_of_[block] = first;
  }

  const ChainView& chain_;
  boost::circular_buffer<ledger::Header> firsts_{16};
  std::map<ledger::Hash, ledger::Hash> first_of_;
};

}  // namespace tessera::bridge
