// Reads the transactions that nodes announce from the nodes of --node-rpc, one at a time.
//
// A node announces its own user's payment again and again, until one peer asks for it. The bridge
// passes on none, so to ask as a peer could lose it: in a hijack the node's other peers are gone,
// and may be listed for 20 minutes more. A call leaves no such trace.
//
// Everything happens on the executor's thread.
#pragma once

#include <deque>

#include "bridge/node_rpc.h"
#include "bridge/recent_hashes.h"

namespace tessera::bridge {

class TransactionReader {
 public:
  struct Wanted {
    ledger::Hash txid;
    uint64_t peer = 0;
    bool announced = false;  // as in RelayPort::read_transaction
  };
  using Handler = std::function<void(const Wanted&, ledger::TxPtr)>;

  TransactionReader(boost::asio::any_io_executor executor, std::vector<NodeRpc*> nodes,
                    Handler on_read)
      : executor_(std::move(executor)), nodes_(std::move(nodes)), on_read_(std::move(on_read)) {}

  void want(const Wanted& wanted);
  bool has_read(const ledger::Hash& wtxid) const { return forms_.contains(wtxid); }

 private:
  boost::asio::awaitable<void> read(Wanted wanted);
  boost::asio::awaitable<void> read_all();

  const boost::asio::any_io_executor executor_;
  const std::vector<NodeRpc*> nodes_;
  const Handler on_read_;
  std::deque<Wanted> waiting_;  // The first is being read.
  RecentHashes read_;           // txids
  RecentHashes forms_;          // wtxids
};

}  // namespace tessera::bridge
