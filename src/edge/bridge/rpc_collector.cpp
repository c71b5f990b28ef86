#include "bridge/rpc_collector.h"

#include <spdlog/spdlog.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "client/client.h"

// The analyser knows no coroutines.
// NOLINTBEGIN(clang-analyzer-core.CallAndMessage)
namespace tessera::bridge {
namespace {

namespace asio = boost::asio;

// A round goes on beyond this until the branch overtakes.
constexpr ledger::Height kBlocksOfARound = wire::kForkWindow + 1;
constexpr Duration kLongestCollectingGap = 30s;

}  // namespace

RpcCollector::RpcCollector(const asio::any_io_executor& executor, RpcNodes& nodes,
                           const ChainView& chain, uint32_t witness_time, Handlers handlers)
    : nodes_(nodes), chain_(chain), witness_time_(witness_time), handlers_(std::move(handlers)) {
  for (RpcNodes::Node& node : nodes_) co_spawn(executor, watch(node), asio::detached);
}

// Of the nodes that share a tip, the first stands for all.
bool RpcCollector::has_more(const RpcNodes::Node& node, const ledger::Entry& held) const {
  const NodeTip& tip = node.tip();
  const auto first = std::ranges::find_if(
      nodes_, [&](const RpcNodes::Node& each) { return !each.is_down() && each.tip() == tip; });
  if (first == nodes_.end() || &*first != &node) return false;
  if (const ledger::Entry* known = chain_.find(tip.hash)) return known->work > held.work;
  // A shorter branch can have more work.
  return tip.height > chain_.root().height;
}

asio::awaitable<void> RpcCollector::watch(RpcNodes::Node& node) {
  asio::steady_timer pause(co_await asio::this_coro::executor);
  NodeTip last_start;
  NodeTip last_top;
  Search search;
  Duration backoff{};
  Instant again_at = kLongAgo;
  for (bool was_lacking = false;;) {
    pause.expires_after(RpcNodes::kWatchPeriod);
    co_await pause.async_wait(asio::use_awaitable);
    const ledger::Entry* held = handlers_.relays_tip();
    const bool is_lacking =
        held != nullptr && has_more(node, *held) && (node.tip() != last_top || handlers_.is_idle());
    // A block that the node has only just got is most likely on its way already.
    if (!std::exchange(was_lacking, is_lacking) || !is_lacking) continue;
    if (std::exchange(last_top, node.tip()) == node.tip() && monotonic_now() < again_at) continue;
    const NodeTip theirs{held->hash, held->height};
    const bool is_stuck = std::exchange(last_start, theirs) == theirs;
    backoff =
        is_stuck ? std::clamp(2 * backoff, RpcNodes::kWatchPeriod, kLongestCollectingGap) : 0s;
    const bool shown = co_await collect(node.rpc, last_top, theirs, search);
    again_at = monotonic_now() + backoff;
    if (!shown && !is_stuck) {
      spdlog::warn(
          "the node at {} is ahead of the relays, but forks too far back, or fails getblockhash or "
          "getblock; it must be a peer of the bridge to give them its blocks",
          node.rpc.name());
    }
  }
}

asio::awaitable<std::optional<ledger::Height>> RpcCollector::find_fork(NodeRpc& node,
                                                                       ledger::Height top,
                                                                       NodeTip theirs) {
  for (uint32_t depth = theirs.height - std::min(top, theirs.height); depth <= wire::kForkWindow;
       ++depth) {
    const std::optional<ledger::Hash> held = chain_.ancestor(theirs.hash, depth);
    if (!held) break;
    const auto hash = co_await node.hash_at(theirs.height - depth, NodeFeed::kTurnTime);
    if (!hash) break;
    if (hash == held) co_return theirs.height - depth;
  }
  co_return std::nullopt;
}

asio::awaitable<ledger::BlockPtr> RpcCollector::block_at(NodeRpc& node,
                                                         ledger::Height height) const {
  const std::optional<ledger::Hash> hash = co_await node.hash_at(height, NodeFeed::kTurnTime);
  if (!hash) co_return nullptr;
  Bytes bytes = co_await node.bytes_of_block(*hash, NodeFeed::kTurnTime);
  ledger::BlockPtr block = ledger::parse_block(std::move(bytes), {}, witness_time_).block;
  co_return block && block->hash() == *hash ? block : nullptr;
}

asio::awaitable<bool> RpcCollector::finds_pools_block(NodeRpc& node, NodeTip top,
                                                      ledger::Height floor, NodeTip theirs,
                                                      Search& last) {
  Search search{top.hash};
  for (NodeTip next = top; next.height > floor && search.pools == 0; --next.height) {
    if (next.hash == last.top) {
      search.pools = last.pools;
      break;
    }
    const ledger::BlockPtr block = co_await block_at(node, next.height);
    const ledger::Entry* held = handlers_.relays_tip();
    if (!block || block->hash() != next.hash || held == nullptr || held->hash != theirs.hash)
      co_return false;
    if (!handlers_.is_foreign(*block)) search.pools = next.height;
    next.hash = block->header().parent;
  }
  last = search;
  co_return search.pools > floor;
}

asio::awaitable<std::optional<RpcCollector::Round>> RpcCollector::submit_round(
    NodeRpc& node, ledger::Height fork, ledger::Height top, NodeTip theirs, bool for_the_pool) {
  Round round{fork};
  const ledger::Entry* held = chain_.find(theirs.hash);
  const ledger::Entry* base = held != nullptr ? ledger::HeaderTree::ancestor(held, fork) : nullptr;
  if (base == nullptr) co_return std::nullopt;
  const ledger::Work to_beat = held->work;
  ledger::Work work = base->work;
  for (; round.end < top && (round.end < fork + kBlocksOfARound || work <= to_beat); ++round.end) {
    ledger::BlockPtr block = co_await block_at(node, round.end + 1);
    if (!block) co_return std::nullopt;
    work = work + ledger::work_of(block->header().bits);
    const bool foreign = !for_the_pool && handlers_.is_foreign(*block);
    if (!handlers_.submit(std::move(block), foreign)) break;
    round.is_foreign &= foreign;
  }
  co_return round;
}

asio::awaitable<bool> RpcCollector::collect(NodeRpc& node, NodeTip top, NodeTip theirs,
                                            Search& search) {
  const std::optional<ledger::Height> fork = co_await find_fork(node, top.height, theirs);
  if (!fork) co_return false;
  const std::optional<Round> round = co_await submit_round(node, *fork, top.height, theirs, false);
  if (!round || !round->is_foreign) co_return round.has_value();
  const bool is_for_the_pool = co_await finds_pools_block(node, top, round->end, theirs, search);
  if (is_for_the_pool) co_await submit_round(node, *fork, round->end, theirs, true);
  co_return true;
}

}  // namespace tessera::bridge
// NOLINTEND(clang-analyzer-core.CallAndMessage)
