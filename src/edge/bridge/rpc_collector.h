// Gives the relays what they lack of the best chain of a node that is no peer of the bridge, such
// as the blocks that its pool found during a long cut. The chain must fork within kForkWindow.
//
// Each round compares the chains afresh, and the next begins when its blocks have their results.
// It backs off while the relays get no further.
// Everything happens on the executor's thread.
#pragma once

#include "bridge/rpc_nodes.h"

namespace tessera::bridge {

class RpcCollector {
 public:
  struct Handlers {
    // The best tip that the relays hold. Null if that is not known, or blocks are on their way
    // there.
    std::function<const ledger::Entry*()> relays_tip;
    // In order. Returns whether there is room for more.
    std::function<bool(ledger::BlockPtr)> submit;
  };
  RpcCollector(const boost::asio::any_io_executor& executor, RpcNodes& nodes,
               const ChainView& chain, uint32_t witness_time, Handlers handlers);

 private:
  boost::asio::awaitable<void> watch();
  boost::asio::awaitable<std::optional<ledger::Height>> find_fork(NodeRpc& node, ledger::Height top,
                                                                  NodeTip theirs);
  // Returns false if the node does not show what they lack.
  boost::asio::awaitable<bool> collect(NodeRpc& node, ledger::Height top, NodeTip theirs);

  RpcNodes& nodes_;
  const ChainView& chain_;
  const uint32_t witness_time_;
  const Handlers handlers_;
  boost::asio::steady_timer pause_;
};

}  // namespace tessera::bridge
