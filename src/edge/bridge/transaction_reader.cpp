#include "bridge/transaction_reader.h"

#include <fmt/format.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>

#include "bridge/node_peers.h"
#include "bridge/transaction_collector.h"

// The analyser knows no coroutines.
// NOLINTBEGIN(clang-analyzer-core.CallAndMessage)
namespace tessera::bridge {

// A node that is validating a block answers late, and has not failed.
constexpr Duration kReadTime = 10s;
constexpr int64_t kNoSuchMethod = -32601;

void TransactionReader::want(const Wanted& wanted) {
  if (nodes_.empty() || waiting_.size() >= TransactionCollector::kMostWaiting) return;
  waiting_.push_back(wanted);
  if (waiting_.size() == 1) co_spawn(executor_, read_all(), boost::asio::detached);
}

boost::asio::awaitable<bool> TransactionReader::read(Wanted wanted) {
  bool may_have_call = false;
  for (NodeRpc* node : nodes_) {
    // Its failure ends when it next names its tip. Until then each call could take kReadTime.
    rpc::Answer answer;
    if (node->failure().empty()) {
      answer = co_await node->look_up("getrawtransaction", fmt::format("{:?}", wanted.txid.hex()),
                                      kReadTime);
    }
    may_have_call |= answer.result.is_string() || !node->failure().empty() ||
                     (answer.error && answer.error->code != kNoSuchMethod);
    if (!answer.result.is_string()) continue;
    ledger::TxPtr transaction = ledger::parse_transaction(
        from_hex(answer.result.get<std::string_view>()).value_or(Bytes{}));
    if (!transaction || transaction->txid() != wanted.txid) continue;
    read_.add(wanted.txid);
    handlers_.on_read(wanted, std::move(transaction));
    break;
  }
  co_return may_have_call;
}

// Those that are announced while the nodes are asked need a newer answer.
boost::asio::awaitable<void> TransactionReader::leave_to_peers() {
  const size_t count = waiting_.size();
  bool are_sent = true;
  for (NodeRpc* node : nodes_) {
    const NodePeers peers = co_await ask_peers(*node);
    are_sent &= peers.least_fee_rate.has_value();
  }
  for (size_t i = 0; i < count; ++i, waiting_.pop_front()) {
    if (are_sent) handlers_.ask_peer(waiting_.front());
  }
}

boost::asio::awaitable<void> TransactionReader::read_all() {
  while (!waiting_.empty()) {
    bool is_done = read_.contains(waiting_.front().txid);
    if (!is_done) is_done = co_await read(waiting_.front());
    if (is_done) {
      waiting_.pop_front();
    } else {
      co_await leave_to_peers();
    }
  }
}

}  // namespace tessera::bridge
// NOLINTEND(clang-analyzer-core.CallAndMessage)
