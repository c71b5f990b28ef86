#include "bridge/node_peers.h"

#include <fmt/format.h>

#include "bridge/protocol.h"
#include "wire/networks.h"

namespace tessera::bridge {
namespace {

using nlohmann::json;

// A node that is validating a block answers late, and has not failed.
constexpr Duration kAnswerTime = 10s;

// More than 1,000 coins is no fee.
int64_t units_of(const json& coins) {
  return std::clamp<int64_t>(amount_in(coins).value_or(0), 0, 1000 * ledger::kCoin);
}

// Only Bitcoin Core names the network. Its peers on Tor may have a loopback address.
bool is_on_own_network(const json& peer) {
  if (peer.contains("network")) return peer["network"] == "not_publicly_routable";
  const json& text = member(peer, "addr");
  const auto address = wire::parse_endpoint(text.is_string() ? text.get<std::string_view>() : "");
  return address && scope_of(*address) == wire::Scope::local;
}

}  // namespace

// The analyser knows no coroutines.
// NOLINTBEGIN(clang-analyzer-core.CallAndMessage)
boost::asio::awaitable<NodePeers> ask_peers(NodeRpc& node) {
  const rpc::Answer answer = co_await node.look_up("getpeerinfo", "", kAnswerTime);
  NodePeers peers;
  if (!answer.result.is_array()) co_return peers;
  for (const json& peer : answer.result) {
    const json& agent = member(peer, "subver");
    const std::string_view name = agent.is_string() ? agent.get<std::string_view>() : "";
    peers.has_bridge |= name == kAgent;
    if (name.empty() || name == kAgent || member(peer, "relaytxes") == false ||
        is_on_own_network(peer))
      continue;
    const int64_t rate = units_of(member(peer, "minfeefilter"));
    peers.least_fee_rate = std::min(rate, peers.least_fee_rate.value_or(rate));
  }
  co_return peers;
}

boost::asio::awaitable<bool> pays(NodeRpc& node, ledger::Hash txid, int64_t fee_rate) {
  const rpc::Answer entry =
      co_await node.look_up("getmempoolentry", fmt::format("{:?}", txid.hex()), kAnswerTime);
  const json& size = member(entry.result, "vsize");
  const int64_t fee = units_of(member(member(entry.result, "fees"), "base"));
  co_return size.is_number_unsigned() &&
      1000 * fee >= fee_rate* std::min(size.get<int64_t>(), int64_t{1} << 24);
}
// NOLINTEND(clang-analyzer-core.CallAndMessage)

}  // namespace tessera::bridge
