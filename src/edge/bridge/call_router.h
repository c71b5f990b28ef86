// Finds the answer to each call of pool software that holds no block: from a node, from another if
// that one fails or falls behind, or from the bridge itself while Handover lends a tip.
//
// A call for a template waits while the nodes have only outdated ones, and so does any call that
// names a lent tip. A call that is not safe to repeat goes to one node only.
//
// When the best work changes, every long poll ends, and Reminder sees to a notice. A node is relied
// on for neither. A long poll waits only at the node that made its id, since another may not
// understand that, or never wake it. Everything happens on the executor's thread.
#pragma once

#include "bridge/pool_call.h"
#include "bridge/reminder.h"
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
    std::function<void(const ledger::Hash& tip, Reminder::Due)> remind;
  };
  // Makes the call, with this text. Throws rpc::NoAnswer.
  using Ask =
      std::function<boost::asio::awaitable<monitor::Response>(NodeRpc&, const std::string&)>;

  // Without `has_pool`, no call will come.
  CallRouter(const boost::asio::any_io_executor& executor, RpcNodes& nodes, Handover handover,
             bool has_pool, Handlers handlers);

  void on_restart();
  // `noticed`: a notice tells of it.
  void on_tip(const NewTip& tip, bool noticed);
  void on_own_block(const ledger::Header& header);
  void on_refused(const ledger::Hash& block, bool by_all);
  // Call it when the nodes or the client's status have changed, and a few times a second.
  void review();

  // There must be a node. Both arguments must outlast it.
  boost::asio::awaitable<monitor::Response> answer(const PoolCall& call, const Ask& ask);

 private:
  // Where a template with this long poll id came from.
  struct PollId {
    std::string id;
    RpcNodes::Node* node = nullptr;
    ledger::Hash tip;
  };
  struct Attempt {
    monitor::Response response;
    bool failed = false;    // in a way that another node may not
    bool is_nodes = false;  // The response is the node's own.
    std::optional<ledger::Hash> tip;
  };
  struct Errand {
    const PoolCall& call;
    const Ask& ask;
    bool may_be_held = false;
    Instant held_since = kNever;
    RpcNodes::Tried tried;
    ledger::Hash best_tip;       // when it last looked
    std::optional<PollId> poll;  // while it is a long poll that has yet to end

    bool polls_at(const RpcNodes::Node& node) const {
      return poll && (poll->node == nullptr || poll->node == &node);
    }
  };

  Errand errand_for(const PoolCall& call, const Ask& ask) const;
  void update(Errand& errand) const;
  RpcNodes::Node* choose(Errand& errand);
  std::optional<monitor::Response> lend(const PoolCall& call);
  bool must_wait(Errand& errand) const;
  boost::asio::awaitable<void> await_news();
  boost::asio::awaitable<void> await_better(Errand& errand, const RpcNodes::Node& node);
  static boost::asio::awaitable<Attempt> attempt(const Errand& errand, RpcNodes::Node& node);
  boost::asio::awaitable<Attempt> end_poll(Errand& errand, RpcNodes::Node& node);
  boost::asio::awaitable<Attempt> attempt_or_end_poll(Errand& errand, RpcNodes::Node& node);
  boost::asio::awaitable<std::optional<Attempt>> attempt_until_better(Errand& errand,
                                                                      RpcNodes::Node& node);
  boost::asio::awaitable<monitor::Response> route(Errand& errand);
  void learn(const std::string& terms, RpcNodes::Node& node, std::string answer);

  RpcNodes& nodes_;
  Handover handover_;
  Reminder reminder_;
  const bool has_pool_;
  const Handlers handlers_;
  boost::asio::steady_timer news_;  // It never expires, and is cancelled to wake those who wait.
  ledger::Hash best_tip_;           // of the nodes, when one was last up
  boost::circular_buffer<PollId> poll_ids_{64};  // the newest first
};

}  // namespace tessera::bridge
