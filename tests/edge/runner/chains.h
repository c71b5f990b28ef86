// Small regtest chains for the tests of the client's programs.
#pragma once

#include "miner/miner.h"
#include "support/scratch.h"

namespace tessera {

inline const ledger::ChainParams kRegtest = ledger::ChainParams::regtest();

// bcoin cannot check witnesses in blocks that are dated before April 2012.
inline constexpr uint32_t kStartTime = 1'700'000'000;

// A miner that is cheap to make. Its prefix has about a hundred blocks.
inline miner::Miner small_miner(uint64_t seed = 1, ledger::Height min_prefix_blocks = 0) {
  return miner::Miner(kRegtest, {.seed = seed,
                                 .block_bytes = 20'000,
                                 .spare_bytes = 20'000,
                                 .start_time = kStartTime,
                                 .min_prefix_blocks = min_prefix_blocks});
}

inline std::vector<ledger::BlockPtr> mine_chain(miner::Miner& miner, size_t count,
                                                miner::BlockSpec spec = {}) {
  std::vector<ledger::BlockPtr> blocks;
  while (blocks.size() < count) {
    blocks.push_back(miner.mine(spec).block);
    spec.parent = blocks.back()->hash();
  }
  return blocks;
}

}  // namespace tessera
