#include "bridge/fee_account.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/use_awaitable.hpp>

// The analyser knows no coroutines.
// NOLINTBEGIN(clang-analyzer-core.CallAndMessage)
namespace tessera::bridge {

void FeeAccount::on_lent(const LentTemplate& lent) {
  if (lent.tip == last_.tip && lent.fees == last_.fees) return;
  note_replaced();
  last_ = lent;
  has_nodes_fees_ = false;
  gains_.add(
      {.block = lent.tip, .time = wall_now(), .reward = lent.reward, .instant_fees = lent.fees});
}

void FeeAccount::on_loan_ended(const ledger::Hash& tip) {
  if (tip != last_.tip) return;
  kept_since_ = monotonic_now();
  co_spawn(executor_, ask_node(last_), boost::asio::detached);
}

void FeeAccount::on_template(const TemplateHead& head) {
  note_nodes_fees(head);
  note_replaced();
}

void FeeAccount::note_nodes_fees(const TemplateHead& head) {
  if (head.parent == last_.tip && !std::exchange(has_nodes_fees_, true))
    gains_.add({.block = last_.tip, .time = wall_now(), .nodes_fees = head.fees});
}

void FeeAccount::note_replaced() {
  if (const Instant since = std::exchange(kept_since_, kNever); since != kNever)
    gains_.add({.block = last_.tip, .time = wall_now(), .kept = monotonic_now() - since});
}

boost::asio::awaitable<void> FeeAccount::ask_node(LentTemplate lent) {
  boost::asio::steady_timer turn(executor_, kPoolsTurn);
  co_await turn.async_wait(boost::asio::use_awaitable);
  RpcNodes::Node* node = nodes_.choose({});
  if (has_nodes_fees_ || node == nullptr || node->tip().hash != lent.tip) co_return;
  const std::string answer =
      co_await node->rpc.answer_to("getblocktemplate", lent.terms, NodeFeed::kTurnTime);
  if (const std::optional<NodeTemplate> read = read_template(answer)) note_nodes_fees(read->head);
}

}  // namespace tessera::bridge
// NOLINTEND(clang-analyzer-core.CallAndMessage)
