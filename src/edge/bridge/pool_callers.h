// Which callers of an --rpc without a password of its own are the pool's software.
//
// `submitblock` reaches a node with the bridge's credentials, so that proves nothing of its caller.
// A caller is the pool's if it has those credentials too, or a node takes its own. While no node
// answers, that is unknown, and it has the benefit of the doubt for blocks that cost a miner's
// work. Everything happens on the executor's thread.
#pragma once

#include <boost/circular_buffer.hpp>

#include "bridge/rpc_nodes.h"

namespace tessera::bridge {

class PoolCallers {
 public:
  // Pool software asks for work at least once a minute.
  static constexpr Duration kMemory = 2min;

  explicit PoolCallers(RpcNodes& nodes) : nodes_(nodes) {}

  // Without asking. With no node there is no password, so any caller is.
  bool is_known(const std::string& authorization) const;
  // Passes on a node's answer to a call with this password, and learns from it.
  boost::asio::awaitable<monitor::Response> overhear(
      std::string authorization, boost::asio::awaitable<monitor::Response> call);
  // Asks the nodes until one takes it, or all that are down have had `patience`. After each round
  // in which it is still unknown, and has never been denied, it calls `on_doubt`.
  boost::asio::awaitable<bool> is_taken(std::string authorization, Duration patience,
                                        std::function<void()> on_doubt);

 private:
  struct Taken {
    ledger::Hash caller;
    Instant at;
  };

  void note(const std::string& authorization, unsigned status);

  RpcNodes& nodes_;
  boost::circular_buffer<Taken> taken_{Handover::kMostModels};
  boost::circular_buffer<ledger::Hash> denied_{Handover::kMostModels};
};

}  // namespace tessera::bridge
