// What pool software is told between a relay's announcement of a tip and a node having that tip.
//
// An answer about an older tip is then outdated, and worse than a late one: software that is told
// of a block and given the old template sleeps, or waits for its next refresh. With instant
// templates the bridge *lends* the pool the new tip meanwhile, on the relay's word:
//
// - Only while the client is fresh, and a node's own tip is the parent. So at most one block under
//   the pool's has not been validated by its node.
// - Never against a block of the pool's own, or below a template that it has had.
// - Only to a caller whom a node has given a template, and has not denied since: see PasswordWatch.
// - The loan ends when a node has as much work. It is called off when a node refuses the tip, none
//   has it kTimeForNode after it could begin, none answers, or the client is no longer fresh. Later
//   tips do not prolong it, and no tip is lent twice.
//
// The pool may also hold a loan from another bridge, or from this one's last run. So what keeps the
// node's lower tip from it is the wait, which lasts as long as a loan could, and begins at the
// start.
//
// A relay that signs for an invalid block with real work can so waste kTimeForNode of the pool's.
// It does no I/O but log, and reads no clock.
#pragma once

#include <boost/circular_buffer.hpp>
#include <map>

#include "bridge/chain_view.h"
#include "bridge/templates.h"

namespace tessera::bridge {

struct NodeTip {
  ledger::Hash hash;
  ledger::Height height = 0;

  bool operator==(const NodeTip&) const = default;
};

class Handover {
 public:
  // bcoin takes 2 s over a full block, and 4 s if it has seen none of the transactions.
  static constexpr Duration kTimeForNode = 5s;
  // At the start, for the relays to name their tip.
  static constexpr Duration kTimeForRelays = 2s;
  // A node's template depends on the terms of the call, and each program has one set.
  static constexpr size_t kMostModels = 8;

  // A digest of the credentials with which calls reach the node.
  using Caller = ledger::Hash;

  struct EndedLoan {
    NodeTip tip;
    Duration lasted{};
    bool confirmed = false;  // A node's chain has that very block.
    bool overtaken = false;  // A node is beyond it, on blocks that the relays do not know.
  };

  Handover(const ChainView& chain, ledger::ChainParams params, bool lends)
      : chain_(chain), params_(std::move(params)), lends_(lends) {}

  // Call advance() after each of these.
  void on_tip(const NewTip& tip, Instant now);
  void on_own_block(const ledger::Header& header) { own_.push_back(header); }
  // `by_all`: no node is left that may yet take it.
  void on_refused(const ledger::Hash& block, bool by_all = true);
  void on_template(const Caller& caller, const std::string& terms, TemplateHead head, Instant now);
  // A node's answer to `getmininginfo` or the like.
  void on_info(const Caller& caller, const std::string& method, nlohmann::json answer);
  void on_denied(const Caller& caller);
  // `nodes` are those that answer.
  std::optional<EndedLoan> advance(const std::vector<NodeTip>& nodes, bool fresh, Instant now);

  bool lends() const { return lends_; }
  // There is a tip that no node has yet, or there may be.
  bool is_waiting() const { return is_starting_ || (awaited_ && awaited_->step != Step::tip); }
  bool awaits(const ledger::Hash& tip) const {
    return awaited_ && awaited_->step != Step::tip && awaited_->tip.hash == tip;
  }
  // When a node last gave this caller a template on these terms.
  Instant served_at(const Caller& caller, const std::string& terms) const {
    const auto model = models_.find({caller, terms});
    return model != models_.end() ? model->second.came : kLongAgo;
  }
  bool is_outdated(const ledger::Hash& tip) const;
  bool is_behind(const NodeTip& node) const { return !reaches(node, newest_); }
  // Nothing if the pool must have the node's answer.
  std::optional<nlohmann::json> lend_template(const Caller& caller, const std::string& terms,
                                              Instant now);
  std::optional<NodeTip> lend_tip(const Caller& caller, Instant now);
  std::optional<nlohmann::json> lend_info(const Caller& caller, const std::string& method,
                                          Instant now);
  std::optional<ledger::Hash> lent() const;
  // There must be a loan.
  const NewTip& lent_tip() const { return lent_.value().tip; }

 private:
  // How far the best node has come. It has kTimeForNode after each step.
  enum class Step : uint8_t { none, parent, tip };
  struct Awaited {
    NewTip tip;
    Instant until;
    bool refused = false;
    Step step = Step::none;
    std::string_view obstacle;  // to a loan
    bool doubted = false;       // The log says why.
    Instant lent_at = kNever;
  };
  struct Model {
    TemplateHead head;
    Instant came;
  };

  bool reaches(const NodeTip& node, const NewTip& tip) const;
  bool builds_on(const NodeTip& node, const NewTip& tip) const;
  Step step_of(const NodeTip& node, const NewTip& tip) const;
  std::string_view obstacle_to(const Awaited& awaited, const std::vector<NodeTip>& nodes,
                               bool fresh) const;
  std::optional<EndedLoan> review_loan(const std::vector<NodeTip>& nodes, bool fresh, Instant now);

  const ChainView& chain_;
  const ledger::ChainParams params_;
  const bool lends_;
  bool is_starting_ = lends_;
  Instant started_ = kNever;
  NewTip newest_;
  std::optional<Awaited> awaited_;  // the newest tip
  std::optional<Awaited> lent_;     // that or an earlier one
  ledger::Hash last_lent_;
  boost::circular_buffer<ledger::Header> own_{16};
  NodeTip mined_on_;                                                // by the node's last template
  std::map<std::pair<Caller, std::string>, Model> models_;          // also by their terms
  std::map<std::pair<Caller, std::string>, nlohmann::json> infos_;  // and method
};

}  // namespace tessera::bridge
