// Finds the answer to each call of pool software that holds no block: from a node, from another if
// that one fails or falls behind, or from the bridge itself while Handover lends a tip.
//
// Calls agree with the notices. One that depends on the tip waits while the nodes lack the newest,
// and so does any that names a lent tip. A call that is not safe to repeat goes to one node only.
//
// When the best work changes, every long poll ends, and Herald tells of it. A node is relied on for
// neither. A long poll is two things at once: the call itself, open only at the node that made its
// id, since another may not understand that, and a watch that asks for a plain template whenever
// there may be other work. Each change starts the watch anew, whatever it was waiting for.
//
// Everything happens on the executor's thread.
#pragma once

#include "bridge/fee_account.h"
#include "bridge/herald.h"
#include "bridge/password_watch.h"
#include "bridge/pool_call.h"
#include "bridge/template_filler.h"

namespace tessera::bridge {

class CallRouter {
 public:
  // For a node to reach a new tip. ckpool gave up on a call after 5 s in its older versions. With
  // instant templates a call waits as long as a loan can last.
  static constexpr Duration kLongestHold = 4s;
  // For the body of a lent tip, without which its template is empty. Some software keeps that until
  // the next block, which costs as much as a wait of 2 s.
  static constexpr Duration kTimeForBody = 500ms;

  struct Handlers {
    std::function<bool()> is_fresh;
    std::function<void(const LentTemplate&)> on_lent;
    std::function<void(const Handover::EndedLoan&)> on_loan_ended;
    std::function<void(const NodeTemplate&)> on_template;  // Once the pool has been answered.
  };
  // Makes the call, with this text. Throws rpc::NoAnswer.
  using Ask =
      std::function<boost::asio::awaitable<monitor::Response>(NodeRpc&, const std::string&)>;
  struct Caller {
    Handover::Caller id;
    Ask ask;
    std::optional<std::string> authorization;  // Nothing if the bridge has checked the password.
  };

  static Handover::Caller id_of(std::string_view authorization) {
    return ledger::sha256(bytes_of_text(authorization));
  }

  // Without `has_pool`, no call will come.
  CallRouter(const boost::asio::any_io_executor& executor, RpcNodes& nodes, Handover handover,
             TemplateFiller filler, Herald herald, bool has_pool, Handlers handlers);

  void on_restart();
  // `noticed`: a notice tells of it.
  void on_tip(const NewTip& tip, bool noticed);
  void on_own_block(const ledger::BlockPtr& block);
  void on_refused(const ledger::Hash& block, bool by_all);
  // Call it when the nodes or the client's status have changed, when a body has come, and a few
  // times a second.
  void review();
  std::optional<ledger::Hash> lent() const { return handover_.lent(); }
  TemplateFiller& filler() { return filler_; }
  const TemplateFiller& filler() const { return filler_; }

  // There must be a node. Both arguments must outlast it.
  boost::asio::awaitable<monitor::Response> answer(const PoolCall& call, const Caller& caller);
  // Whether the call only tells the node to prefer the lent tip. It may then be answered at once,
  // and go to the node when the loan has ended.
  boost::asio::awaitable<bool> may_defer(const PoolCall& call, const Caller& caller);
  // Whether a call for work now gets it on this block, without waiting for a node. If the relays
  // have yet to tell of the block, it waits for that.
  boost::asio::awaitable<bool> await_loan(ledger::Hash block, Handover::Caller caller,
                                          Instant until);
  // Asks as pool software with the bridge's password would, whenever none has for a while. So a
  // spare or restarted bridge can lend at once, while the node is too busy to be asked.
  // `checks_password`: the bridge does, so all callers are one.
  boost::asio::awaitable<void> keep_rehearsing(ledger::ChainParams chain, bool checks_password);

 private:
  // Where a template with this long poll id came from.
  struct PollId {
    std::string id;
    RpcNodes::Node* node = nullptr;  // Null if it is not known, or has failed the poll.
    ledger::Hash tip;
  };
  struct Attempt {
    monitor::Response response;
    bool failed = false;             // in a way that another node may not
    RpcNodes::Node* node = nullptr;  // whose own response it is
    std::optional<ledger::Hash> tip;
  };
  struct Errand {
    const PoolCall& call;
    const Caller& caller;
    Instant held_since = kNever;
    RpcNodes::Tried tried;
    ledger::Hash best_tip;  // when it last looked
  };
  struct Poll {
    const PoolCall& call;
    const Caller& caller;
    PollId from;
    bool may_open = false;  // No other work was to be had when it came.
  };

  void update(Errand& errand) const;
  // The result, with a template still empty.
  std::optional<nlohmann::json> lend(const PoolCall& call, const Caller& caller);
  const NodeRpc& source_for(const Caller& caller);
  boost::asio::awaitable<std::optional<monitor::Response>> answer_on_loan(const PoolCall& call,
                                                                          const Caller& caller);
  bool lacks_ranks() const;
  bool has_patience(Errand& errand) const;
  bool must_wait(Errand& errand) const;
  boost::asio::awaitable<void> await_news();
  boost::asio::awaitable<void> await_better(Errand& errand, const RpcNodes::Node& node);
  boost::asio::awaitable<Attempt> attempt(const PoolCall& call, const Caller& caller,
                                          RpcNodes::Node& node, const std::string& text);
  boost::asio::awaitable<Attempt> route(const PoolCall& call, const Caller& caller);
  bool may_be_over(const Poll& poll);
  boost::asio::awaitable<void> await_change(const Poll& poll, Instant until);
  boost::asio::awaitable<Attempt> keep_open(Poll& poll);
  boost::asio::awaitable<Attempt> watch(Poll& poll);
  boost::asio::awaitable<Attempt> long_poll(const PoolCall& call, const Caller& caller);
  boost::asio::awaitable<void> await_end_of_loan();
  boost::asio::awaitable<void> ask_for_model(const PoolCall& call, const Caller& caller);
  void learn_info(const PoolCall& call, const Caller& caller, const Attempt& made);
  std::optional<NodeTemplate> learn_model(const std::string& terms, const Caller& caller,
                                          const Attempt& made);
  void learn(const PoolCall& call, const Caller& caller, const Attempt& made);

  RpcNodes& nodes_;
  Handover handover_;
  PasswordWatch passwords_;
  TemplateFiller filler_;
  Reminder reminder_;
  Herald herald_;
  const bool has_pool_;
  const Handlers handlers_;
  boost::asio::steady_timer news_;  // It never expires, and is cancelled to wake those who wait.
  const Instant started_ = monotonic_now();
  Instant first_fresh_ = kNever;
  ledger::Hash best_tip_;                        // of the nodes, when one was last up
  boost::circular_buffer<PollId> poll_ids_{64};  // the newest first
};

}  // namespace tessera::bridge
