// The server to which pool software talks as if to its node.
//
// A block goes to the relays and to every node at the same time, so none waits for another. It
// has succeeded if a node accepts it or two relays save it. All other calls go to CallRouter, a
// batch's in their order, so one that follows a block finds it there. Unless the bridge has a
// password of its own, they reach the node with the caller's credentials, so nobody gets more than
// the node would give it.
//
// Beside hidden addresses, a block is the pool's only if its caller is (see PoolCallers), and the
// nodes have not refused it. It has not succeeded while the bridge's end could keep it in. Its
// answer waits for that, so that a proxy or the caller repeats the call if the bridge ends.
// If the bridge loses its last route meanwhile, a proxy is told once to repeat the call at a spare.
//
// Requests that wait are bounded by ending the oldest, whose caller has probably gone: what piles
// up must never keep a new block or a new template out. But the node may be carrying out a call
// that is not safe to repeat, such as a payment. So of those it is the newest that is refused,
// before it has left. A long poll is never among those, and a solved `getwork` counts as a block.
#pragma once

#include <list>

#include "bridge/coordinator.h"
#include "bridge/pool_call.h"
#include "bridge/pool_callers.h"
#include "bridge/quota.h"

namespace tessera::bridge {

class PoolServer {
 public:
  // How long an answer waits for the relays, and for the node once the relays have saved the block.
  // ckpool waited 5 s in its older versions. The block is offered for longer.
  static constexpr Duration kPatience = 4s;
  // From the last call with that block.
  static constexpr Duration kOfferTime = 60s;
  // A long poll for a template ends with the next block.
  static constexpr Duration kLongestCall = 30min;
  // Of each kind of request: with a block, not safe to repeat, and any other.
  static constexpr size_t kMostWaiting = 128;
  static constexpr size_t kMostWaitingBytes = size_t{64} << 20;

  // Throws InputError if it cannot listen, or must not without credentials.
  PoolServer(boost::asio::io_context& io, Coordinator& coordinator, const wire::Endpoint& address,
             const std::filesystem::path& credentials);

  uint16_t port() const { return server_.port(); }

 private:
  struct Exchange;
  struct Gift;
  struct Ownership;
  using ExchangePtr = std::shared_ptr<Exchange>;
  // A block on its way to the relays.
  struct Offer {
    ledger::BlockPtr block;
    ledger::BlockPtr other_form;
    Quota::Share share;
    Instant until;
    bool is_pools = false;
    std::string rejected_because;  // of the first form
  };

  void receive(monitor::Request request, monitor::Reply reply);
  void start(const ExchangePtr& exchange);
  static bool has_room(const std::list<ExchangePtr>& waiting, size_t bytes);
  static void end_oldest(std::list<ExchangePtr>& waiting);
  void submit(const PoolCall& call, bool is_pools, BlockStanding& standing);
  void claim(const ledger::Header& block, bool is_pools);
  bool is_on_tip(const ledger::Header& block) const;
  void offer(const Offer& offer);
  // Returns whether that is the end of it.
  bool on_submitted(client::SubmitResult result);
  boost::asio::awaitable<void> ask_whose(std::shared_ptr<Ownership> ownership,
                                         std::string authorization);
  boost::asio::awaitable<bool> await_way_out(Exchange& exchange, size_t call);
  boost::asio::awaitable<void> answer_at_loan(ExchangePtr exchange);
  boost::asio::awaitable<void> serve(Exchange& exchange);
  boost::asio::awaitable<void> settle_block(Exchange& exchange, size_t call);
  boost::asio::awaitable<void> give_block(Exchange& exchange, size_t index, Gift& gift);
  boost::asio::awaitable<NodeVerdict> give_to_nodes(Exchange& exchange, size_t call);
  boost::asio::awaitable<monitor::Response> pass_on(const Exchange& exchange, const PoolCall& call,
                                                    NodeRpc& node, const std::string& text);

  boost::asio::io_context& io_;
  Coordinator& coordinator_;
  RpcNodes& nodes_;
  const ledger::ChainParams chain_;
  const bool has_password_;
  PoolCallers callers_{nodes_};
  // The oldest first.
  std::list<ExchangePtr> with_block_;
  std::list<ExchangePtr> unrepeatable_;
  std::list<ExchangePtr> others_;
  Quota submitted_{runner::kMaxLaneBytes, 4096};
  std::map<ledger::Hash, Offer> under_way_;
  boost::circular_buffer<ledger::Hash> succeeded_{256};
  monitor::Server server_;
};

}  // namespace tessera::bridge
