// Notes, for the report, what each instant template paid beside the node's first on the same tip,
// and how long the pool kept it when it could have had the node's.
//
// Everything happens on the executor's thread.
#pragma once

#include "bridge/gain_log.h"
#include "bridge/rpc_nodes.h"

namespace tessera::bridge {

struct LentTemplate {
  ledger::Hash tip;
  std::string terms;
  ledger::Amount reward = 0;
  ledger::Amount fees = 0;
};

class FeeAccount {
 public:
  // If the pool has not asked the node for a template by then, the bridge does.
  static constexpr Duration kPoolsTurn = 250ms;

  FeeAccount(boost::asio::any_io_executor executor, RpcNodes& nodes, GainLog& gains)
      : executor_(std::move(executor)), nodes_(nodes), gains_(gains) {}

  void on_lent(const LentTemplate& lent);
  void on_loan_ended(const ledger::Hash& tip);
  // The pool has got this from a node.
  void on_template(const TemplateHead& head);

 private:
  void note_nodes_fees(const TemplateHead& head);
  void note_replaced();
  boost::asio::awaitable<void> ask_node(LentTemplate lent);

  const boost::asio::any_io_executor executor_;
  RpcNodes& nodes_;
  GainLog& gains_;
  LentTemplate last_;
  bool has_nodes_fees_ = true;
  Instant kept_since_ = kNever;  // The loan has ended, and the pool has had no template since.
};

}  // namespace tessera::bridge
