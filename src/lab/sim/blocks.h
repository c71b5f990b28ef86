// The truth about every block of a run, taken from the miner and not from any validator.
#pragma once

#include <deque>
#include <map>

#include "miner/miner.h"

namespace tessera::sim {

struct Block : miner::Mined {
  const Block* parent = nullptr;  // null for the first of the prefix
  size_t index = 0;               // in order of mining, so parents come first

  bool descends_from(const Block& ancestor) const;
};

class Blocks {
 public:
  // The prefix is dated a day before the run.
  Blocks(const ledger::ChainParams& params, miner::Options options);

  const Block& mine(const miner::BlockSpec& spec = {});
  // `count` blocks in a row on `parent`.
  std::vector<const Block*> mine_branch(const Block& parent, size_t count, size_t bytes = 0);
  // They count against miner::Options::spare_bytes, and are never mined.
  std::vector<ledger::TxPtr> spare_transactions(size_t bytes) {
    return miner_.spare_transactions(bytes);
  }

  const Block* find(const ledger::Hash& hash) const;
  const std::deque<Block>& all() const { return blocks_; }
  const std::vector<ledger::BlockPtr>& prefix() const { return miner_.prefix(); }
  const Block& prefix_tip() const { return blocks_[prefix().size() - 1]; }
  const Block& best() const { return *find(miner_.tip()); }
  const ledger::ChainParams& params() const { return params_; }

 private:
  const Block& add(miner::Mined mined);

  ledger::ChainParams params_;
  miner::Miner miner_;
  std::deque<Block> blocks_;
  std::map<ledger::Hash, const Block*> by_hash_;
};

}  // namespace tessera::sim
