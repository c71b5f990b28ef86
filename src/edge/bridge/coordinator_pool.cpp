// The coordinator's part in giving a pool new work.
#include <boost/asio/post.hpp>

#include "bridge/coordinator.h"
#include "neighbours/clock_lag.h"

namespace tessera::bridge {
namespace {

// In the client's mempool. No node has this id.
constexpr uint64_t kTemplatesSource = 0;

}  // namespace

// On the client's thread, and before any notice, so that a call which that prompts finds the tip.
void Coordinator::note_new_tip(const ledger::Entry& entry) {
  const ledger::HeaderTree& tree = runner_.headers();
  const ledger::Entry* present = tree.find(entry.hash);
  if (entry.work <= noted_work_ || present == nullptr) return;
  noted_work_ = entry.work;
  boost::asio::post(io_, [this, tip = NewTip::of(*present, tree), now = monotonic_now()] {
    on_new_tip(tip, now);
  });
}

void Coordinator::on_new_tip(const NewTip& tip, Instant heard) {
  router_.on_tip(tip);
  if (!status_) return;  // The tip at the start is no news.
  gains_.add({tip.hash, wall_now(), tip.height, params().block_interval_s});
  const auto is_pools = [&](const OwnBlocks::Block& block) {
    return block.hash == tip.hash && block.way == Way::pool;
  };
  if (compare_peer_ && std::ranges::none_of(own_blocks_.recent(), is_pools))
    compare_peer_->on_relays_tip(tip.hash, heard);
}

// The header stays out of the client's tree, since no relay may ever hold that block.
void Coordinator::on_validated(const ledger::Header& header) {
  const ledger::HeaderTree& known = runner_.headers();
  const ledger::Entry* parent = known.find(header.parent);
  if (!instant_templates_ || parent == nullptr || parent->work < std::max(noted_work_, early_work_))
    return;
  ledger::HeaderTree tree(known.params(), known.anchor_at(parent));
  if (tree.add(header, wall_now() + neighbours::kMostClockLag) != ledger::HeaderVerdict::ok) return;
  early_work_ = tree.best()->work;
  boost::asio::post(io_, [this, tip = NewTip::of(*tree.best(), tree)] { router_.on_tip(tip); });
  notifier_.on_tip_announced(*tree.best());
}

void Coordinator::on_tip_announced(const ledger::Entry& entry) {
  note_new_tip(entry);
  notifier_.on_tip_announced(entry);
}

void Coordinator::on_template(const NodeTemplate& passed) {
  std::vector<ledger::TxPtr> transactions = passed.take_unseen(seen_);
  if (transactions.empty()) return;
  runner_.add_transactions(transactions, kTemplatesSource);
  if (sends_templates_) ahead_.send(std::move(transactions), false);
}

void Coordinator::on_loan_ended(const Handover::EndedLoan& loan) {
  notifier_.repeat_hash();
  ++loans_[loan.confirmed ? 1 : 0];
  gains_.add({.block = loan.tip,
              .time = wall_now(),
              .instant = loan.confirmed ? loan.lasted : -loan.lasted});
}

}  // namespace tessera::bridge
