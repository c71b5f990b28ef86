// The branches of which a pool has lately submitted blocks. It tells which of them no relay takes,
// by whatever address they are sent: those that fork below the window and show no more work.
// It also tells which no neighbour takes.
//
// A branch counts with the most that it may come to, so a block is never held back in error.
#pragma once

#include <deque>
#include <map>

#include "client/client.h"

namespace tessera::client {

class SubmittedBranches {
 public:
  // Several times what a bridge has under way.
  static constexpr size_t kKept = 4096;

  // `ahead` is SubmitOptions::branch.
  void add(const ledger::Block& block, const BranchPtr& ahead);
  // For the relays that this client hears.
  bool is_deep_loser(const ledger::Block& block, const Client& client) const;
  // For its neighbours: the branch builds on no block that it knows, or is dated hours ahead.
  bool is_adrift(const ledger::Block& block, const Client& client, WallTime wall) const;

 private:
  struct Branch {
    ledger::Hash base;  // All work is counted from this block.
    ledger::Work most{};
    std::weak_ptr<BranchPtr::element_type> counted{};
  };
  struct Place {
    std::shared_ptr<Branch> branch;
    ledger::Work below{};
    uint32_t latest_time = 0;  // of it and those below it
    ledger::Work with_it{};
  };

  std::map<ledger::Hash, Place> places_;
  std::deque<ledger::Hash> order_;
};

}  // namespace tessera::client
