#include "bridge/ahead_sender.h"

#include <spdlog/spdlog.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>

#include "bridge/protocol.h"
#include "rpc/json_rpc.h"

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
  if (node_ == nullptr || monotonic_now() - counted_ < kCountLife) return flush();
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
  monitor::Request request{.repeatable = true};
  request.body = R"({"id":1,"method":"getpeerinfo","params":[]})";
  has_peers_ = false;
  try {
    const monitor::Response response = co_await node_->call(std::move(request), kCountTime);
    const nlohmann::json peers = rpc::parse_answer(response.body).value_or(rpc::Answer{}).result;
    has_peers_ = peers.is_array() && std::ranges::any_of(peers, is_other);
  } catch (const rpc::NoAnswer& error) {
    spdlog::debug("the node's peers were not counted: {}", error.what());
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
