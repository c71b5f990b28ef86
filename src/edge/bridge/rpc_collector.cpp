#include "bridge/rpc_collector.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/use_awaitable.hpp>

// The analyser knows no coroutines.
// NOLINTBEGIN(clang-analyzer-core.CallAndMessage)
namespace tessera::bridge {
namespace {

namespace asio = boost::asio;

// Enough for any such branch to overtake.
constexpr ledger::Height kMostInRound = wire::kForkWindow + 1;

}  // namespace

RpcCollector::RpcCollector(const asio::any_io_executor& executor, RpcNodes& nodes,
                           const ChainView& chain, uint32_t witness_time, Handlers handlers)
    : nodes_(nodes),
      chain_(chain),
      witness_time_(witness_time),
      handlers_(std::move(handlers)),
      pause_(executor) {
  co_spawn(executor, watch(), asio::detached);
}

void RpcCollector::on_submitted(const client::SubmitResult& result) {
  --under_way_;
  if (result.state == client::SubmitResult::State::rejected) rejected_.push_back(result.block);
}

asio::awaitable<void> RpcCollector::watch() {
  for (bool was_lacking = false;;) {
    pause_.expires_after(RpcNodes::kWatchPeriod);
    co_await pause_.async_wait(asio::use_awaitable);
    RpcNodes::Node* node = nodes_.choose({});
    const std::optional<NodeTip> tip = nodes_.best_tip();
    const bool is_lacking = tip && chain_.find(tip->hash) == nullptr && handlers_.is_needed();
    // A block that the node has only just got is most likely on its way from the relays.
    if (std::exchange(was_lacking, is_lacking) && is_lacking && under_way_ == 0)
      co_await collect(node->rpc, tip->height);
  }
}

asio::awaitable<std::optional<ledger::Height>> RpcCollector::find_fork(NodeRpc& node,
                                                                       ledger::Height top) {
  for (ledger::Height height = std::min(top, chain_.tip().height);
       height + wire::kForkWindow >= chain_.tip().height; --height) {
    const std::optional<ledger::Hash> hash = co_await node.hash_at(height, NodeFeed::kTurnTime);
    if (hash && chain_.find(*hash) != nullptr) co_return height;
    if (!hash || height <= chain_.root().height) break;
  }
  co_return std::nullopt;
}

asio::awaitable<void> RpcCollector::collect(NodeRpc& node, ledger::Height top) {
  const std::optional<ledger::Height> fork = co_await find_fork(node, top);
  if (!fork) co_return;
  for (ledger::Height height = *fork + 1; height <= std::min(top, *fork + kMostInRound); ++height) {
    const std::optional<ledger::Hash> hash = co_await node.hash_at(height, NodeFeed::kTurnTime);
    if (!hash || std::ranges::count(rejected_, *hash) > 0) co_return;
    Bytes bytes = co_await node.bytes_of_block(*hash, NodeFeed::kTurnTime);
    ledger::BlockPtr block = ledger::parse_block(std::move(bytes), {}, witness_time_).block;
    if (!block || block->hash() != *hash || !handlers_.is_needed()) co_return;
    ++under_way_;
    handlers_.submit(std::move(block));
  }
}

}  // namespace tessera::bridge
// NOLINTEND(clang-analyzer-core.CallAndMessage)
