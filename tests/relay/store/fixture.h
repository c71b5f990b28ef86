// A chain on a disk in memory, and a miner of small blocks for it.
#pragma once

#include <gmock/gmock.h>

#include "miner/assembly.h"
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

// So that a dozen blocks cross several segments, batches and checkpoints.
inline Options small_files() {
  return {.segment_bytes = 6000, .batch_bytes = 70'000, .checkpoint_blocks = 6};
}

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

inline void flip(Disk& disk, const std::string& name, uint64_t offset) {
  disk.write(name, offset, Bytes{static_cast<uint8_t>(~disk.read(name, offset, 1).at(0))});
  disk.sync(name);
}

// Damages a block's bytes wherever they are stored.
inline void damage_block(Disk& disk, const ledger::Block& block) {
  for (const std::string& name : disk.list()) {
    const Bytes content = disk.read(name, 0, disk.size(name));
    const auto found = std::ranges::search(content, block.bytes());
    if (!found.empty()) return flip(disk, name, found.begin() - content.begin() + 100);
  }
  FAIL() << "the block is not on the disk";
}

// The donor's transactions on another parent, where their inputs may or may not exist.
inline BlockPtr transplant(const ledger::Block& donor, const miner::Mined& empty) {
  miner::BlockParts parts{.header = empty.header, .transactions = miner::loose_transactions(donor)};
  parts.coinbase = {.inputs = {{ledger::kNoOutPoint}}, .outputs = {{0, {miner::kOpReturn}}}};
  parts.coinbase.input_script = ledger::height_script(empty.height);
  parts.coinbase.input_script.push_back(0);
  return ledger::parse_block(miner::assemble(parts)).block;
}

inline void survive_power_cut(const std::function<void()>& action) {
  try {
    action();
  } catch (const PowerCut&) {  // NOLINT(bugprone-empty-catch)
  }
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
