#include "sim/blocks.h"

#include "sim/process.h"

namespace tessera::sim {
namespace {

miner::Options dated(miner::Options options) {
  options.start_time = block_time(-24h);
  return options;
}

}  // namespace

bool Block::descends_from(const Block& ancestor) const {
  const Block* at = this;
  while (at != nullptr && at->height > ancestor.height) at = at->parent;
  return at == &ancestor;
}

Blocks::Blocks(const ledger::ChainParams& params, miner::Options options)
    : params_(params), miner_(params, dated(options)) {
  ledger::Work work = ledger::work_of(params.genesis.bits);
  for (const ledger::BlockPtr& block : prefix()) {
    work = work + ledger::work_of(block->header().bits);
    add({.header = block->header(),
         .hash = block->hash(),
         .height = static_cast<ledger::Height>(blocks_.size() + 1),
         .work = work,
         .bytes = {block->bytes().begin(), block->bytes().end()},
         .block = block});
  }
}

const Block& Blocks::mine(const miner::BlockSpec& spec) { return add(miner_.mine(spec)); }

std::vector<const Block*> Blocks::mine_branch(const Block& parent, size_t count, size_t bytes) {
  std::vector<const Block*> branch;
  while (branch.size() < count) {
    branch.push_back(
        &mine({.parent = branch.empty() ? parent.hash : branch.back()->hash, .bytes = bytes}));
  }
  return branch;
}

const Block& Blocks::add(miner::Mined mined) {
  const Block* parent = find(mined.header.parent);
  const Block& block = blocks_.emplace_back(Block{std::move(mined), parent, blocks_.size()});
  by_hash_[block.hash] = &block;
  return block;
}

const Block* Blocks::find(const ledger::Hash& hash) const {
  const auto found = by_hash_.find(hash);
  return found == by_hash_.end() ? nullptr : found->second;
}

}  // namespace tessera::sim
