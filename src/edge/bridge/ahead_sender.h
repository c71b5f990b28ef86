// Sends a pool's transactions ahead to the relays, and decides which of them count as public.
//
// A node announces to the bridge what it announces to every peer, so that is public, unless
// bridges are its only peers. Only the node's RPC can say so: while any node lists no other peer or
// does not answer, or none is known, all is private. They are asked after each announcement, since
// a peer may have left just before. Everything happens on the executor's thread.
#pragma once

#include "bridge/node_rpc.h"
#include "client/client.h"

namespace tessera::bridge {

class AheadSender {
 public:
  using Sink = std::function<void(std::vector<ledger::TxPtr>, client::Audience)>;

  AheadSender(boost::asio::any_io_executor executor, std::vector<NodeRpc*> nodes, Sink sink)
      : executor_(std::move(executor)), nodes_(std::move(nodes)), sink_(std::move(sink)) {}

  void send(std::vector<ledger::TxPtr> transactions, bool announced);
  uint64_t sent() const { return sent_; }

 private:
  boost::asio::awaitable<bool> all_have_peers();
  boost::asio::awaitable<void> send_announced();

  const boost::asio::any_io_executor executor_;
  const std::vector<NodeRpc*> nodes_;
  const Sink sink_;
  std::vector<ledger::TxPtr> announced_;  // They wait until the nodes are next asked.
  bool sending_ = false;
  uint64_t sent_ = 0;
};

}  // namespace tessera::bridge
