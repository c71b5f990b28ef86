#include "bridge/transaction_reader.h"

#include <fmt/format.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>

#include "bridge/transaction_collector.h"

// The analyser knows no coroutines.
// NOLINTBEGIN(clang-analyzer-core.CallAndMessage)
namespace tessera::bridge {

// A node that is validating a block answers late, and has not failed.
constexpr Duration kReadTime = 10s;

void TransactionReader::want(const Wanted& wanted) {
  if (nodes_.empty() || waiting_.size() >= TransactionCollector::kMostWaiting) return;
  waiting_.push_back(wanted);
  if (waiting_.size() == 1) co_spawn(executor_, read_all(), boost::asio::detached);
}

boost::asio::awaitable<void> TransactionReader::read(Wanted wanted) {
  for (NodeRpc* node : nodes_) {
    // A failure ends when the node next names its tip. Until then each call could take kReadTime.
    if (read_.contains(wanted.txid) || !node->failure().empty()) continue;
    const rpc::Answer answer = co_await node->look_up(
        "getrawtransaction", fmt::format("{:?}", wanted.txid.hex()), kReadTime);
    ledger::TxPtr transaction = transaction_in(answer.result);
    if (!transaction || transaction->txid() != wanted.txid) continue;
    read_.add(wanted.txid);
    forms_.add(transaction->wtxid());
    on_read_(wanted, std::move(transaction));
  }
}

boost::asio::awaitable<void> TransactionReader::read_all() {
  for (; !waiting_.empty(); waiting_.pop_front()) co_await read(waiting_.front());
}

}  // namespace tessera::bridge
// NOLINTEND(clang-analyzer-core.CallAndMessage)
