#include "bridge/transaction_collector.h"

namespace tessera::bridge {

void TransactionCollector::ask_for_mempool() {
  node_.send("mempool", {});
  asked_for_mempool_ = true;
}

void TransactionCollector::on_announced(const ledger::Hash& txid) {
  if (!may_ask_) return relays_.read_transaction(txid, !asked_for_mempool_);
  if (waiting_.size() < kMostWaiting) waiting_.push_back(txid);
}

void TransactionCollector::take_answer(const ledger::Hash& txid, Instant now) {
  if (asked_.erase(txid) > 0) progressed_ = now;
}

void TransactionCollector::on_transaction(Bytes bytes, Instant now) {
  ledger::TxPtr transaction = ledger::parse_transaction(std::move(bytes));
  if (!transaction) throw Hangup("it sent a malformed transaction");
  take_answer(transaction->txid(), now);
  relays_.add_transaction(std::move(transaction));
}

void TransactionCollector::advance(Instant now) {
  if (now - progressed_ >= kPatience) asked_.clear();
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
