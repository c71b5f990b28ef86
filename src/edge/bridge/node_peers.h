// What a node says of its peers.
#pragma once

#include "bridge/node_rpc.h"

namespace tessera::bridge {

// All are as if it had none, if it does not say.
struct NodePeers {
  bool has_bridge = false;
  // The least fee for 1,000 virtual bytes at which it tells a stranger of a transaction. Nothing if
  // it tells none. Bridges are no strangers, nor is a peer on a private network, which may be the
  // pool's other node.
  std::optional<int64_t> least_fee_rate;
};

boost::asio::awaitable<NodePeers> ask_peers(NodeRpc& node);
// Whether the node has the transaction, and says that it pays so much by itself.
boost::asio::awaitable<bool> pays(NodeRpc& node, ledger::Hash txid, int64_t fee_rate);

}  // namespace tessera::bridge
