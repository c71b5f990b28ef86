// The real blocks of a plan, mined before the run. Every host gets the same bytes.
#pragma once

#include <mutex>

#include "scenario/plan.h"

namespace tessera::lab {

class Blocks {
 public:
  // The plan must outlive it.
  Blocks(const scenario::Plan& plan, const ledger::ChainParams& chain);

  // The chain before the run, from height 1: the coins, and room for forks that start below it.
  const std::vector<ledger::BlockPtr>& prefix() const { return prefix_; }
  const miner::Mined& planned(size_t index) const { return planned_[index]; }
  // With mixed fees, all that pools send ahead of a planned block. Otherwise what they send besides
  // its own transactions, and no block holds.
  const std::vector<ledger::TxPtr>& ahead(size_t index) const { return ahead_[index]; }
  // The backlog that mempools hold from the start. With equal fees no block takes from it, and it
  // is empty if no client has a mempool.
  const std::vector<ledger::TxPtr>& other_transactions() const { return others_; }

  // A new flawed block on the best tip that the plan has by `at`. For any thread.
  miner::Mined mine_poison(miner::Flaw flaw, size_t bytes, Duration at);

 private:
  const ledger::Hash& hash_of(int planned_parent) const;

  const scenario::Plan& plan_;
  std::mutex mining_;
  miner::Miner miner_;
  std::vector<ledger::BlockPtr> prefix_;
  std::vector<miner::Mined> planned_;
  std::vector<std::vector<ledger::TxPtr>> ahead_;
  std::vector<ledger::TxPtr> others_;
};

}  // namespace tessera::lab
