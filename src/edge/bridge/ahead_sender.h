// Sends a pool's transactions ahead to the relays, and decides which of them count as public.
//
// A node announces to the bridge what it announces to every peer, so that is public, unless the
// bridge is its only peer. Only the node's RPC can say so: while it reports no other peer, or has
// never answered, all is private. Without it the relays' own rule remains, by which one pool's word
// puts nothing in a forecast. Everything happens on the executor's thread.
#pragma once

#include "bridge/node_rpc.h"
#include "client/client.h"

namespace tessera::bridge {

class AheadSender {
 public:
  using Sink = std::function<void(std::vector<ledger::TxPtr>, client::Audience)>;

  // `node` may be null.
  AheadSender(boost::asio::any_io_executor executor, NodeRpc* node, Sink sink)
      : executor_(std::move(executor)),
        node_(node),
        sink_(std::move(sink)),
        has_peers_(node == nullptr) {}

  void send(std::vector<ledger::TxPtr> transactions, bool announced);
  uint64_t sent() const { return sent_; }

 private:
  boost::asio::awaitable<void> count_peers();
  void flush();

  const boost::asio::any_io_executor executor_;
  NodeRpc* const node_;
  const Sink sink_;
  std::vector<ledger::TxPtr> announced_;  // They wait while the node is asked.
  bool has_peers_;
  Instant counted_ = kLongAgo;  // kNever while it is asked
  uint64_t sent_ = 0;
};

}  // namespace tessera::bridge
