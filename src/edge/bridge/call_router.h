// Finds the answer to each call of pool software that holds no block: from a node, from another if
// that one fails or falls behind, or from the bridge itself while Handover lends a tip.
//
// A call for a template waits while the nodes have only outdated ones, and so does any call that
// names a lent tip. A call that is not safe to repeat goes to one node only. Everything happens on
// the executor's thread.
#pragma once

#include "bridge/pool_call.h"
#include "bridge/rpc_nodes.h"

namespace tessera::bridge {

class CallRouter {
 public:
  // For a node to reach a new tip. ckpool gave up on a call after 5 s in its older versions.
  static constexpr Duration kLongestHold = 4s;

  struct Handlers {
    std::function<bool()> is_fresh;
    std::function<void(const Handover::EndedLoan&)> on_loan_ended;
    std::function<void(const NodeTemplate&)> on_template;  // Once the pool has been answered.
  };
  // Makes the call. Throws rpc::NoAnswer.
  using Ask = std::function<boost::asio::awaitable<monitor::Response>(NodeRpc&)>;

  CallRouter(const boost::asio::any_io_executor& executor, RpcNodes& nodes, Handover handover,
             Handlers handlers);

  void on_tip(const NewTip& tip);
  void on_own_block(const ledger::Header& header) { handover_.on_own_block(header); }
  void on_refused(const ledger::Hash& block);
  // Call it when the nodes or the client's status have changed, and a few times a second.
  void review();

  // There must be a node. Both arguments must outlast it.
  boost::asio::awaitable<monitor::Response> answer(const PoolCall& call, const Ask& ask);

 private:
  struct Errand {
    const PoolCall& call;
    bool may_be_held = false;
    Instant held_since = kNever;
    std::vector<const RpcNodes::Node*> tried;
  };
  struct Attempt {
    monitor::Response response;
    bool failed = false;  // in a way that another node may not
    std::optional<ledger::Hash> tip;
  };

  std::optional<monitor::Response> lend(const PoolCall& call);
  bool must_wait(Errand& errand) const;
  boost::asio::awaitable<void> await_news();
  boost::asio::awaitable<void> await_better(const Errand& errand, const RpcNodes::Node& node);
  static boost::asio::awaitable<Attempt> attempt(const PoolCall& call, const Ask& ask,
                                                 NodeRpc& node);
  boost::asio::awaitable<std::optional<Attempt>> attempt_until_better(const Errand& errand,
                                                                      const Ask& ask,
                                                                      RpcNodes::Node& node);
  void learn(const std::string& terms, std::string answer);

  RpcNodes& nodes_;
  Handover handover_;
  const Handlers handlers_;
  boost::asio::steady_timer news_;  // It never expires, and is cancelled to wake those who wait.
  bool has_miners_ = false;         // A template has passed through.
};

}  // namespace tessera::bridge
