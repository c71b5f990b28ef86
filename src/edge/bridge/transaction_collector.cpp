#include "bridge/transaction_collector.h"

namespace tessera::bridge {

void TransactionCollector::ask_for_mempool() {
  node_.send("mempool", {});
  asked_for_mempool_ = true;
}

void TransactionCollector::on_announced(const ledger::Hash& txid) {
  may_ask_ ? ask(txid) : relays_.read_transaction(txid, !asked_for_mempool_);
}

void TransactionCollector::ask(const ledger::Hash& txid) {
  if (waiting_.size() < kMostWaiting) waiting_.push_back(txid);
}

// Returns whether it was asked for.
bool TransactionCollector::take_answer(const ledger::Hash& txid, Instant now) {
  if (asked_.erase(txid) + overdue_.erase(txid) == 0) return false;
  progressed_ = now;
  return true;
}

void TransactionCollector::on_transaction(Bytes bytes, Instant now) {
  ledger::TxPtr transaction = ledger::parse_transaction(std::move(bytes));
  if (!transaction) throw Hangup("it sent a malformed transaction");
  const bool announced = take_answer(transaction->txid(), now) && !asked_for_mempool_;
  relays_.add_transaction(std::move(transaction), announced);
}

void TransactionCollector::advance(Instant now) {
  if (now - progressed_ >= kPatience) {
    // Those forgotten merely count as unannounced.
    if (overdue_.size() > kMaxInventory) overdue_.clear();
    overdue_.merge(std::exchange(asked_, {}));
  }
  while (asked_.size() <= kPortion && !waiting_.empty()) {
    std::vector<Item> portion;
    for (; portion.size() < kPortion && !waiting_.empty(); waiting_.pop_front()) {
      if (!relays_.claim_transaction(waiting_.front())) continue;
      asked_.insert(waiting_.front());
      portion.push_back({Item::kTransaction | Item::kWithWitnesses, waiting_.front()});
    }
    if (portion.empty()) return;
    node_.send("getdata", encode(portion));
    progressed_ = now;
  }
}

}  // namespace tessera::bridge
