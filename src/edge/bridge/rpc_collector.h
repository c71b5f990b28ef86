// Gives the relays what they lack of the best chain of a node that is no peer of the bridge, such
// as the blocks that its pool found during a long cut. The chain must fork within kForkWindow.
//
// Each round compares the chains afresh, and the next begins when its blocks have their results.
// Everything happens on the executor's thread.
#pragma once

#include "bridge/rpc_nodes.h"
#include "client/client.h"

namespace tessera::bridge {

class RpcCollector {
 public:
  struct Handlers {
    // Whether the relays lack what `chain` lacks, have room for it, and get it by no other way.
    std::function<bool()> is_needed;
    // In order. The result comes through on_submitted().
    std::function<void(ledger::BlockPtr)> submit;
  };
  RpcCollector(const boost::asio::any_io_executor& executor, RpcNodes& nodes,
               const ChainView& chain, uint32_t witness_time, Handlers handlers);

  void on_submitted(const client::SubmitResult& result);

 private:
  boost::asio::awaitable<void> watch();
  boost::asio::awaitable<std::optional<ledger::Height>> find_fork(NodeRpc& node,
                                                                  ledger::Height top);
  boost::asio::awaitable<void> collect(NodeRpc& node, ledger::Height top);

  RpcNodes& nodes_;
  const ChainView& chain_;
  const uint32_t witness_time_;
  const Handlers handlers_;
  boost::asio::steady_timer pause_;
  size_t under_way_ = 0;
  boost::circular_buffer<ledger::Hash> rejected_{256};
};

}  // namespace tessera::bridge
