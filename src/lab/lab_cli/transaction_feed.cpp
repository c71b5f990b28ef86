#include "lab_cli/transaction_feed.h"

namespace tessera::lab {
namespace {

// Steady transactions are sent ahead in batches.
constexpr Duration kBatchPeriod = 200ms;

// By client: when it has a path to some relay, live or not.
std::vector<scenario::Spans> any_paths(const scenario::Plan& plan, const scenario::Reach& reach) {
  std::vector<scenario::Spans> paths(plan.clients.size());
  for (uint32_t client = 0; client < paths.size(); ++client) {
    for (uint32_t relay = 0; relay < plan.scenario.relays; ++relay)
      paths[client] |= reach.path(client, relay);
  }
  return paths;
}

}  // namespace

TransactionFeed::TransactionFeed(const scenario::Plan& plan, const Blocks& blocks,
                                 swarm::Swarm& swarm)
    : plan_(plan), blocks_(blocks), swarm_(swarm) {
  for (size_t index = 0; index < plan.blocks.size(); ++index) {
    const miner::Mined& mined = blocks.planned(index);
    if (!mined.valid) continue;
    const scenario::TransactionMix& mix = plan.blocks[index].transactions;
    if (mix.mixed_fees) {
      swarm.make_known_after(blocks.ahead(index), mined.block);
    } else {
      swarm.make_known(mined.block, mix.unseen_percent / 100, blocks.ahead(index));
    }
  }
  // The separate processes read their mempools at the start, before anyone knows a neighbour.
  const scenario::Reach reach(plan);
  std::vector<scenario::Spans> online = any_paths(plan, reach);
  if (plan.anyone_serves()) {
    for (uint32_t client = 0; client < online.size(); ++client)
      online[client] = ~reach.offline(client);
  }
  withhold_transactions(online);
}

void TransactionFeed::schedule(Timeline& timeline, const scenario::Reach& reach,
                               const scenario::Chains& chains) {
  withhold_transactions(chains.extend(any_paths(plan_, reach)));
  if (blocks_.other_transactions().empty()) return;
  for (size_t index = 0; index < plan_.blocks.size(); ++index) {
    if (plan_.blocks[index].valid) schedule_block(index, timeline);
  }
}

// A client that is cut off while a block's transactions spread cannot know them.
void TransactionFeed::withhold_transactions(const std::vector<scenario::Spans>& online) {
  for (size_t index = 0; index < plan_.blocks.size(); ++index) {
    const scenario::PlannedBlock& block = plan_.blocks[index];
    if (!block.valid) continue;
    std::vector<bool> missed;
    missed.reserve(online.size());
    for (const scenario::Spans& spans : online) {
      missed.push_back((spans & scenario::Span{block.arrivals.begin, block.at + 1ns}).empty());
    }
    swarm_.withhold(blocks_.planned(index).hash, std::move(missed));
  }
}

void TransactionFeed::schedule_block(size_t index, Timeline& timeline) {
  const ledger::Hash& block = blocks_.planned(index).hash;
  const scenario::Span arrivals = plan_.blocks[index].arrivals;
  if (arrivals.length() == 0s)
    return timeline.add(arrivals.begin, [this, &block] { swarm_.send_ahead(block); });
  const Duration last =
      arrivals.end + std::ranges::max(plan_.clients, {}, &scenario::PlannedClient::tx_lag).tx_lag;
  // What has not reached a pool when the block is mined, it never sends.
  for (Duration at = arrivals.begin + kBatchPeriod;
       at < std::min(last + kBatchPeriod, plan_.blocks[index].at); at += kBatchPeriod) {
    const swarm::PartOfBlock part = [this, arrivals, at](swarm::ClientId pool) {
      const auto fraction_by = [&](Duration moment) {
        const Duration since = moment - plan_.clients[pool].tx_lag - arrivals.begin;
        return std::clamp(to_seconds(since) / to_seconds(arrivals.length()), 0.0, 1.0);
      };
      return std::pair(fraction_by(at - kBatchPeriod), fraction_by(at));
    };
    timeline.add(at, [this, &block, part] { swarm_.send_ahead(block, part); });
  }
}

}  // namespace tessera::lab
