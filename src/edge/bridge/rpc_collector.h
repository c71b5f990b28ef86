// Gives the relays what they lack of the best chain of a node that is no peer of the bridge, such
// as the blocks that its pool found during a long cut. The chain must fork within kForkWindow.
//
// Every node is looked at, since the relays may reject the longest chain. Each round compares the
// chains afresh. The next begins when all blocks have their results, and backs off while the relays
// get no further. A new tip waits for neither: it may be what ends the wait for a withheld block.
//
// In a hijack, foreign blocks wait until one of the pool's needs them. So while the relays get no
// further, each block beyond the round is read once, to see whose it is.
//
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
    // In order. It skips a block that is under way. Returns false if it has no room for it.
    std::function<bool(ledger::BlockPtr, bool foreign)> submit;
    std::function<bool(const ledger::Block&)> is_foreign;
  };
  RpcCollector(const boost::asio::any_io_executor& executor, RpcNodes& nodes,
               const ChainView& chain, uint32_t witness_time, Handlers handlers);

 private:
  struct Round {
    ledger::Height end = 0;
    bool is_foreign = true;  // All its blocks are.
  };
  // What has been read of a node's chain beyond a round.
  struct Search {
    ledger::Hash top;
    ledger::Height pools = 0;  // of the highest block below that which is not foreign
  };

  bool has_more(const RpcNodes::Node& node, const ledger::Entry& held) const;
  boost::asio::awaitable<void> watch(RpcNodes::Node& node);
  boost::asio::awaitable<std::optional<ledger::Height>> find_fork(NodeRpc& node, ledger::Height top,
                                                                  NodeTip theirs);
  // Null if the node does not give it.
  boost::asio::awaitable<ledger::BlockPtr> block_at(NodeRpc& node, ledger::Height height) const;
  // Whether the pool has a block above `floor`. False if the relays leave `theirs` meanwhile.
  boost::asio::awaitable<bool> finds_pools_block(NodeRpc& node, NodeTip top, ledger::Height floor,
                                                 NodeTip theirs, Search& last);
  // Nothing if the node fails.
  boost::asio::awaitable<std::optional<Round>> submit_round(NodeRpc& node, ledger::Height fork,
                                                            ledger::Height top, NodeTip theirs,
                                                            bool for_the_pool);
  // Returns false if the node does not show what they lack.
  boost::asio::awaitable<bool> collect(NodeRpc& node, NodeTip top, NodeTip theirs, Search& search);

  RpcNodes& nodes_;
  const ChainView& chain_;
  const uint32_t witness_time_;
  const Handlers handlers_;
};

}  // namespace tessera::bridge
