// The server to which pool software talks as if to its node.
//
// A block goes to the relays and to the node at the same time, so neither waits for the other, and
// the node gets it when no relay answers. All other calls go to the node, a batch's in their order.
// Whoever gives no password cannot use the bridge's credentials for more than mining needs.
#pragma once

#include "bridge/coordinator.h"
#include "bridge/node_rpc.h"
#include "bridge/pool_call.h"
#include "bridge/quota.h"

namespace tessera::bridge {

class PoolServer {
 public:
  // ckpool waited 5 s for an answer in its older versions. The block is offered for longer.
  static constexpr Duration kAnswerWithin = 4s;
  // A long poll for a template ends with the next block.
  static constexpr Duration kLongestCall = 30min;

  // Throws InputError if it cannot listen, or must not without credentials.
  PoolServer(boost::asio::io_context& io, Coordinator& coordinator, const wire::Endpoint& address,
             const std::filesystem::path& credentials);

  uint16_t port() const { return server_.port(); }

 private:
  struct Exchange;
  struct Waiter {
    std::weak_ptr<Exchange> exchange;
    size_t call = 0;
    bool is_duplicate = false;
  };

  void receive(monitor::Request request, monitor::Reply reply);
  void start(const std::shared_ptr<Exchange>& exchange);
  void submit(const std::shared_ptr<Exchange>& exchange, size_t call);
  void on_submitted(const client::SubmitResult& result);
  boost::asio::awaitable<void> ask_node(std::shared_ptr<Exchange> exchange);
  boost::asio::awaitable<monitor::Response> pass_on(const Exchange& exchange, const PoolCall& call);

  boost::asio::io_context& io_;
  Coordinator& coordinator_;
  NodeRpc* const node_;  // May be null.
  const ledger::ChainParams chain_;
  const bool has_password_;
  // Apart, so that calls which wait for the node never keep a block out.
  Quota block_requests_{size_t{64} << 20, 1024};
  Quota other_requests_{size_t{32} << 20, 128};
  Quota submitted_{runner::kMaxLaneBytes, 4096};
  std::map<ledger::Hash, std::vector<Waiter>> under_way_;
  boost::circular_buffer<ledger::Hash> saved_{256};
  monitor::Server server_;
};

}  // namespace tessera::bridge
