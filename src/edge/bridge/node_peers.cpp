#include "bridge/node_peers.h"

#include "bridge/protocol.h"

namespace tessera::bridge {

// A node that is validating a block answers late, and has not failed.
constexpr Duration kListTime = 10s;

// The analyser knows no coroutines.
// NOLINTBEGIN(clang-analyzer-core.CallAndMessage)
boost::asio::awaitable<NodePeers> ask_peers(NodeRpc& node) {
  rpc::Answer answer = co_await node.look_up("getpeerinfo", "", kListTime);
  NodePeers peers;
  peers.list = std::move(answer.result);
  for (const nlohmann::json& peer : peers.list)
    peers.has_bridge |= member(peer, "subver") == kAgent;
  co_return peers;
}
// NOLINTEND(clang-analyzer-core.CallAndMessage)

}  // namespace tessera::bridge
