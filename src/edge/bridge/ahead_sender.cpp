#include "bridge/ahead_sender.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "bridge/node_peers.h"

// The analyser knows no coroutines.
// NOLINTBEGIN(clang-analyzer-core.CallAndMessage)
namespace tessera::bridge {

// A node with 125 peers lists them in 200 KB, so it is not asked for every transaction.
constexpr Duration kCountPause = 500ms;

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
  int64_t fee_rate = 0;
  for (NodeRpc* node : nodes_) {
    const NodePeers peers = co_await ask_peers(*node);
    if (!peers.least_fee_rate) co_return offer(std::move(batch), false);
    fee_rate = std::max(fee_rate, *peers.least_fee_rate);
  }
  // A pool may take a transaction whose fee is paid to it in private. No peer hears of that one.
  Transactions known;
  Transactions secret;
  for (ledger::TxPtr& transaction : batch) {
    bool is_known = fee_rate == 0;
    for (NodeRpc* node : nodes_) {
      if (!is_known && node->failure().empty())
        is_known = co_await pays(*node, transaction->txid(), fee_rate);
    }
    (is_known ? known : secret).push_back(std::move(transaction));
  }
  offer(std::move(secret), false);
  send(std::move(known), client::Audience::everyone);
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
