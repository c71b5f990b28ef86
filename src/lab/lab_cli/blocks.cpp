#include "lab_cli/blocks.h"

#include "lab_cli/process.h"

namespace tessera::lab {
namespace {

constexpr size_t kOtherBlocksInMempool = 3;

size_t backlog_bytes(const scenario::Plan& plan) {
  const bool mempools = std::ranges::any_of(
      plan.clients,
      [](const scenario::PlannedClient& client) { return client.known_tx_percent > 0; });
  return mempools ? kOtherBlocksInMempool * plan.largest_block() : 0;
}

size_t unmined_bytes(const scenario::PlannedBlock& block) {
  return std::lround(static_cast<double>(block.bytes) * block.transactions.unmined_percent / 100);
}

size_t own_bytes(const scenario::PlannedBlock& block) {
  return std::lround(static_cast<double>(block.bytes) *
                     (1 - block.transactions.shared_percent / 100));
}

// Steady transactions may appear while a few blocks' worth wait, and should not spend from those.
size_t circulating_bytes(const scenario::Plan& plan) {
  const auto* series = std::get_if<scenario::BlockSeries>(&plan.scenario.blocks);
  return plan.largest_block() * (series && series->steady ? 4 : 1);
}

size_t spare_bytes(const scenario::Plan& plan) {
  size_t bytes = backlog_bytes(plan);
  for (const scenario::PlannedBlock& block : plan.blocks)
    bytes += unmined_bytes(block) + own_bytes(block);
  return bytes;
}

}  // namespace

Blocks::Blocks(const scenario::Plan& plan, const ledger::ChainParams& chain)
    : plan_(plan),
      miner_(chain, {.seed = plan.scenario.seed,
                     .block_bytes = circulating_bytes(plan),
                     .spare_bytes = spare_bytes(plan),
                     .min_prefix_blocks = plan.scenario.old_blocks,
                     .idle_coins = plan.scenario.old_coins,
                     .threads = usable_cores()}),
      prefix_(miner_.prefix()) {
  const int deepest = std::ranges::min(plan.blocks, {}, &scenario::PlannedBlock::parent).parent;
  for (int depth = -1; depth > deepest; --depth) prefix_.push_back(miner_.mine().block);
  for (const scenario::PlannedBlock& block : plan.blocks) {
    planned_.push_back(miner_.mine({.parent = hash_of(block.parent),
                                    .bytes = block.bytes,
                                    .flaw = block.flaw,
                                    .own_bytes = own_bytes(block)}));
  }
  others_ = miner_.spare_transactions(backlog_bytes(plan));
  for (const scenario::PlannedBlock& block : plan.blocks) {
    unmined_.push_back(miner_.spare_transactions(unmined_bytes(block)));
  }
}

const ledger::Hash& Blocks::hash_of(int planned_parent) const {
  if (planned_parent < 0) return prefix_.end()[planned_parent]->hash();
  return planned_[planned_parent].hash;
}

miner::Mined Blocks::mine_poison(miner::Flaw flaw, size_t bytes, Duration at) {
  const std::scoped_lock lock(mining_);
  return miner_.mine({.parent = hash_of(plan_.tip_at(at)), .bytes = bytes, .flaw = flaw});
}

}  // namespace tessera::lab
