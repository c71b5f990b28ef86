#include "bridge/ahead_sender.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "bridge/protocol.h"

// The analyser knows no coroutines.
// NOLINTBEGIN(clang-analyzer-core.CallAndMessage)
namespace tessera::bridge {
namespace {

// A node with 125 peers lists them in 200 KB, so it is not asked for every transaction.
constexpr Duration kCountPause = 500ms;
// A node that is validating a block answers late, and has not failed.
constexpr Duration kCountTime = 10s;

}  // namespace

void AheadSender::send(std::vector<ledger::TxPtr> transactions, bool announced) {
  sent_ += transactions.size();
  if (!announced || nodes_.empty()) return sink_(std::move(transactions), client::Audience::relays);
  std::ranges::move(transactions, std::back_inserter(announced_));
  if (!std::exchange(sending_, true)) co_spawn(executor_, send_announced(), boost::asio::detached);
}

// A node may have several connections to this bridge, and other bridges.
boost::asio::awaitable<bool> AheadSender::all_have_peers() {
  const auto is_other = [](const nlohmann::json& peer) {
    const auto agent = peer.find("subver");
    if (agent == peer.end() || !agent->is_string()) return false;
    const auto name = agent->get<std::string_view>();
    return !name.empty() && name != kAgent;
  };
  for (NodeRpc* node : nodes_) {
    const rpc::Answer peers = co_await node->look_up("getpeerinfo", "", kCountTime);
    if (!peers.result.is_array() || std::ranges::none_of(peers.result, is_other)) co_return false;
  }
  co_return true;
}

boost::asio::awaitable<void> AheadSender::send_announced() {
  while (!announced_.empty()) {
    std::vector<ledger::TxPtr> batch = std::exchange(announced_, {});
    const bool is_public = co_await all_have_peers();
    sink_(std::move(batch), is_public ? client::Audience::everyone : client::Audience::relays);
    boost::asio::steady_timer pause(executor_, kCountPause);
    co_await pause.async_wait(boost::asio::use_awaitable);
  }
  sending_ = false;
}

}  // namespace tessera::bridge
// NOLINTEND(clang-analyzer-core.CallAndMessage)
