// A chain on a disk in memory, and a miner of small blocks for it.
#pragma once

#include <gmock/gmock.h>

#include "miner/miner.h"
#include "store/chain.h"
#include "store/memory_disk.h"

namespace tessera::store {

using ledger::BlockPtr;
using ledger::Hash;

// No real work and a prefix of two blocks.
inline ledger::ChainParams quick_params() {
  ledger::ChainParams params = ledger::ChainParams::regtest();
  params.maturity = 2;
  return params;
}

// So that a dozen blocks cross several segments and checkpoints.
inline Options small_files() { return {.segment_bytes = 6000, .checkpoint_bytes = 70'000}; }

inline Bytes text(std::string_view words) { return {words.begin(), words.end()}; }

inline std::vector<Hash> hashes_of(const std::vector<BlockPtr>& blocks) {
  std::vector<Hash> hashes(blocks.size());
  std::ranges::transform(blocks, hashes.begin(), &ledger::Block::hash);
  return hashes;
}

inline std::vector<Hash> held_by(const Chain& chain) {
  std::vector<Hash> hashes;
  for (const HeldBlock& block : chain.held()) hashes.push_back(block.header.hash());
  return hashes;
}

MATCHER(IsAccepted, "") {
  *result_listener << arg.reason;
  return arg.kind == Outcome::Kind::accepted && arg.block.has_value();
}

MATCHER_P(IsInvalid, words, "") {
  *result_listener << arg.reason;
  return arg.kind == Outcome::Kind::invalid && !arg.block &&
         arg.reason.find(words) != std::string::npos;
}

struct Rig {
  static constexpr size_t kBlockBytes = 1200;

  explicit Rig(Options chosen = small_files(), ledger::ChainParams chain_params = quick_params())
      : params(std::move(chain_params)),
        options(std::move(chosen)),
        miner(params, {.block_bytes = 2 * kBlockBytes}),
        blocks(miner.prefix()) {
    reopen();
    accept_all();
  }

  Chain& reopen() {
    chain.reset();
    return chain.emplace(disk, params, options);
  }
  void accept_all() {
    for (const BlockPtr& block : blocks) ASSERT_THAT(chain->accept(block), IsAccepted());
  }
  // Mines and accepts `count` blocks in a row, and returns the last.
  Hash grow(int count, std::optional<Hash> parent = {}, uint64_t variant = 0) {
    for (int made = 0; made < count; ++made) {
      blocks.push_back(
          miner.mine({.parent = parent, .bytes = kBlockBytes, .variant = variant}).block);
      EXPECT_THAT(chain->accept(blocks.back()), IsAccepted());
      parent = blocks.back()->hash();
    }
    return *parent;
  }

  ledger::ChainParams params;
  Options options;
  miner::Miner miner;
  std::vector<BlockPtr> blocks;  // All that were accepted, in order.
  MemoryDisk disk;
  std::optional<Chain> chain;
};

}  // namespace tessera::store
