// What a node says of its peers.
#pragma once

#include "bridge/node_rpc.h"

namespace tessera::bridge {

struct NodePeers {
  nlohmann::json list;  // Null if it does not say.
  bool has_bridge = false;
};

boost::asio::awaitable<NodePeers> ask_peers(NodeRpc& node);

}  // namespace tessera::bridge
