#include "bridge/ahead_sender.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>

#include "bridge/protocol.h"

// The analyser knows no coroutines.
// NOLINTBEGIN(clang-analyzer-core.CallAndMessage)
namespace tessera::bridge {
namespace {

constexpr Duration kCountLife = 10s;
// A node that is validating a block answers late, and has not failed.
constexpr Duration kCountTime = 10s;

}  // namespace

void AheadSender::send(std::vector<ledger::TxPtr> transactions, bool announced) {
  sent_ += transactions.size();
  if (!announced) return sink_(std::move(transactions), client::Audience::relays);
  std::ranges::move(transactions, std::back_inserter(announced_));
  if (counted_ == kNever) return;
  if (nodes_.empty() || monotonic_now() - counted_ < kCountLife) return flush();
  counted_ = kNever;
  co_spawn(executor_, count_peers(), boost::asio::detached);
}

// A node may have several connections to this bridge, and other bridges.
boost::asio::awaitable<void> AheadSender::count_peers() {
  const auto is_other = [](const nlohmann::json& peer) {
    const auto agent = peer.find("subver");
    if (agent == peer.end() || !agent->is_string()) return false;
    const auto name = agent->get<std::string_view>();
    return !name.empty() && name != kAgent;
  };
  for (NodeRpc* node : nodes_) {
    const rpc::Answer peers = co_await node->look_up("getpeerinfo", "", kCountTime);
    has_peers_ = peers.result.is_array() && std::ranges::any_of(peers.result, is_other);
    if (!has_peers_) break;
  }
  counted_ = monotonic_now();
  flush();
}

void AheadSender::flush() {
  sink_(std::exchange(announced_, {}),
        has_peers_ ? client::Audience::everyone : client::Audience::relays);
}

}  // namespace tessera::bridge
// NOLINTEND(clang-analyzer-core.CallAndMessage)
