// Gives the relays what they lack of the best chain of a node that is no peer of the bridge, such
// as the blocks that its pool found during a long cut. The chain must fork within kForkWindow.
//
// Every node is looked at, since the relays may reject the longest chain. Each round compares the
// chains afresh. The next begins when all blocks have their results, and backs off while the relays
// get no further. A new tip waits for neither: it may be what ends the wait for a withheld block.
// Everything happens on the executor's thread.
#pragma once

#include "bridge/rpc_nodes.h"

namespace tessera::bridge {

class RpcCollector {
 public:
  struct Handlers {
    // The best tip that the relays hold. Null if that is not known, or they can be given nothing.
    std::function<const ledger::Entry*()> relays_tip;
    std::function<bool()> is_idle;  // No block awaits its result.
    // In order. It skips a block that is under way. Returns whether there is room for more.
    std::function<bool(ledger::BlockPtr, bool foreign)> submit;
    std::function<bool(const ledger::Block&)> is_foreign;
  };
  RpcCollector(const boost::asio::any_io_executor& executor, RpcNodes& nodes,
               const ChainView& chain, uint32_t witness_time, Handlers handlers);

 private:
  bool has_more(const RpcNodes::Node& node, const ledger::Entry& held) const;
  boost::asio::awaitable<void> watch(RpcNodes::Node& node);
  boost::asio::awaitable<std::optional<ledger::Height>> find_fork(NodeRpc& node, ledger::Height top,
                                                                  NodeTip theirs);
  // Null if the node does not give it.
  boost::asio::awaitable<ledger::BlockPtr> block_at(NodeRpc& node, ledger::Height height) const;
  // Returns false if the node does not show what they lack.
  boost::asio::awaitable<bool> collect(NodeRpc& node, ledger::Height top, NodeTip theirs);

  RpcNodes& nodes_;
  const ChainView& chain_;
  const uint32_t witness_time_;
  const Handlers handlers_;
};

}  // namespace tessera::bridge
