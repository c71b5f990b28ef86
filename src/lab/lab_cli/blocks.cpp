#include "lab_cli/blocks.h"

#include "lab_cli/process.h"
#include "miner/market.h"

namespace tessera::lab {
namespace {

constexpr size_t kOtherBlocksInMempool = 3;

bool in_market(const scenario::PlannedBlock& block) {
  return block.valid && block.transactions.mixed_fees;
}

size_t backlog_bytes(const scenario::Plan& plan) {
  const bool mempools = std::ranges::any_of(
      plan.clients,
      [](const scenario::PlannedClient& client) { return client.known_tx_percent > 0; });
  return mempools || std::ranges::any_of(plan.blocks, in_market)
             ? kOtherBlocksInMempool * plan.largest_block()
             : 0;
}

size_t percent_of(const scenario::PlannedBlock& block, double percent) {
  return std::lround(static_cast<double>(block.bytes) * percent / 100);
}

size_t unmined_bytes(const scenario::PlannedBlock& block) {
  return percent_of(block, block.transactions.unmined_percent);
}

size_t own_bytes(const scenario::PlannedBlock& block) {
  return std::lround(static_cast<double>(block.bytes) *
                     (1 - block.transactions.shared_percent / 100));
}

// A block's siblings choose among the transactions that came for the first of them.
miner::Market::Order order_for(const scenario::Plan& plan, size_t index) {
  const scenario::PlannedBlock& block = plan.blocks[index];
  const scenario::TransactionMix& mix = block.transactions;
  const bool first = std::ranges::none_of(std::span(plan.blocks).first(index),
                                          [&](const scenario::PlannedBlock& other) {
                                            return in_market(other) && other.parent == block.parent;
                                          });
  const double seen = 1 - mix.unseen_percent / 100;
  const double arriving = (mix.shared_percent * seen + mix.unmined_percent) * mix.intervals;
  return {.bytes = block.bytes,
          .arriving_bytes = first ? percent_of(block, arriving) : 0,
          .own_bytes = percent_of(block, (100 - mix.shared_percent) * seen),
          .unseen_bytes = percent_of(block, mix.unseen_percent)};
}

// Steady transactions may appear while a few blocks' worth wait, and should not spend from those.
size_t circulating_bytes(const scenario::Plan& plan) {
  const auto* series = std::get_if<scenario::BlockSeries>(&plan.scenario.blocks);
  return plan.largest_block() * (series && series->steady ? 4 : 1);
}

size_t spare_bytes(const scenario::Plan& plan) {
  size_t bytes = backlog_bytes(plan);
  for (size_t index = 0; const scenario::PlannedBlock& block : plan.blocks) {
    bytes += in_market(block) ? order_for(plan, index).spare_bytes()
                              : unmined_bytes(block) + own_bytes(block);
    ++index;
  }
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
  std::optional<miner::Market> market;
  if (std::ranges::any_of(plan.blocks, in_market)) market.emplace(miner_, backlog_bytes(plan));
  for (const scenario::PlannedBlock& block : plan.blocks) {
    if (market && in_market(block)) {
      auto [mined, arrivals] =
          market->mine(hash_of(block.parent), order_for(plan, planned_.size()));
      planned_.push_back(std::move(mined));
      ahead_.push_back(std::move(arrivals));
      continue;
    }
    planned_.push_back(miner_.mine({.parent = hash_of(block.parent),
                                    .bytes = block.bytes,
                                    .flaw = block.flaw,
                                    .own_bytes = own_bytes(block)}));
    ahead_.emplace_back();
    if (market) market->pass(planned_.back());
  }
  others_ = market ? market->backlog() : miner_.spare_transactions(backlog_bytes(plan));
  for (size_t index = 0; index < plan.blocks.size(); ++index) {
    if (!in_market(plan.blocks[index]))
      ahead_[index] = miner_.spare_transactions(unmined_bytes(plan.blocks[index]));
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
