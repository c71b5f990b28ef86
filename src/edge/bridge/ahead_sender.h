// Sends a pool's transactions ahead to the relays.
//
// A node announces all its transactions to the bridge, secrets too. One is public only if a node's
// RPC then proves it: see publicity.h. The nodes are asked after each announcement, since a peer
// may have left just before. Any other is private, and leaves only if the operator has asked for
// that. Everything happens on the executor's thread.
#pragma once

#include "bridge/node_rpc.h"
#include "client/client.h"

namespace tessera::bridge {

class AheadSender {
 public:
  using Transactions = std::vector<ledger::TxPtr>;
  using Sink = std::function<void(Transactions, client::Audience)>;

  // `sends_all`: also what it is offered and does not know to be public.
  AheadSender(boost::asio::any_io_executor executor, std::vector<NodeRpc*> nodes, bool sends_all,
              Sink sink)
      : executor_(std::move(executor)),
        nodes_(std::move(nodes)),
        sends_all_(sends_all),
        sink_(std::move(sink)) {}

  // A node's.
  void offer(Transactions transactions, bool announced);
  void send(Transactions transactions, client::Audience audience);
  uint64_t sent() const { return sent_; }

 private:
  boost::asio::awaitable<void> sort_out(Transactions batch);
  boost::asio::awaitable<void> send_announced();

  const boost::asio::any_io_executor executor_;
  const std::vector<NodeRpc*> nodes_;
  const bool sends_all_;
  const Sink sink_;
  Transactions announced_;  // They wait until the nodes are next asked.
  bool sending_ = false;
  uint64_t sent_ = 0;
};

}  // namespace tessera::bridge
