#include "bridge/ahead_sender.h"

#include <fmt/format.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "bridge/node_peers.h"
#include "bridge/publicity.h"

// The analyser knows no coroutines.
// NOLINTBEGIN(clang-analyzer-core.CallAndMessage)
namespace tessera::bridge {

// A node with 125 peers lists them in 200 KB, so it is not asked for every transaction.
constexpr Duration kCountPause = 500ms;
// A node that is validating a block answers late, and has not failed.
constexpr Duration kEntriesTime = 10s;

void AheadSender::offer(Transactions transactions, bool announced) {
  if (announced && !nodes_.empty()) {
    std::ranges::move(transactions, std::back_inserter(announced_));
    if (!std::exchange(sending_, true))
      co_spawn(executor_, send_announced(), boost::asio::detached);
  } else if (sends_all_) {
    send(std::move(transactions), client::Audience::relays);
  }
}

void AheadSender::send(Transactions transactions, client::Audience audience) {
  sent_ += transactions.size();
  if (!transactions.empty()) sink_(std::move(transactions), audience);
}

boost::asio::awaitable<void> AheadSender::sort_out(Transactions batch) {
  for (NodeRpc* node : nodes_) {
    // A failure ends when the node next names its tip. Until then each call could take its time.
    if (batch.empty() || !node->failure().empty()) continue;
    const NodePeers peers = co_await ask_peers(*node);
    const Strangers strangers(peers.list, nodes_.size());
    if (!strangers.are_enough()) continue;
    std::vector<std::string> txids;
    for (const ledger::TxPtr& each : batch)
      txids.push_back(fmt::format("{:?}", each->txid().hex()));
    const std::vector<nlohmann::json> entries =
        co_await node->look_up_each("getmempoolentry", std::move(txids), kEntriesTime);
    Transactions known;
    auto entry = entries.begin();
    for (ledger::TxPtr& each : std::exchange(batch, {}))
      (strangers.make_public(*each, *entry++) ? known : batch).push_back(std::move(each));
    send(std::move(known), client::Audience::everyone);
  }
  offer(std::move(batch), false);
}

boost::asio::awaitable<void> AheadSender::send_announced() {
  while (!announced_.empty()) {
    co_await sort_out(std::exchange(announced_, {}));
    boost::asio::steady_timer pause(executor_, kCountPause);
    co_await pause.async_wait(boost::asio::use_awaitable);
  }
  sending_ = false;
}

}  // namespace tessera::bridge
// NOLINTEND(clang-analyzer-core.CallAndMessage)
