#include "bridge/transaction_offers.h"

namespace tessera::bridge {

void TransactionOffers::offer(std::span<const ledger::TxPtr> transactions) {
  std::vector<Item> items;
  for (const ledger::TxPtr& transaction : transactions) {
    open_[transaction->txid()] = transaction;
    order_.push_back({transaction->txid(), transaction->bytes().size()});
    bytes_ += order_.back().bytes;
    items.push_back({Item::kTransaction, transaction->txid()});
  }
  for (; bytes_ > kMostBytes; order_.pop_front()) {
    open_.erase(order_.front().txid);
    bytes_ -= order_.front().bytes;
  }
  if (!items.empty()) node_.send("inv", encode(items));
}

std::vector<Item> TransactionOffers::on_getdata(std::vector<Item> items) {
  std::erase_if(items, [&](const Item& item) {
    const auto open = open_.find(item.hash);
    if (item.kind() != Item::kTransaction || open == open_.end()) return false;
    // Without its witnesses it would be invalid.
    if ((item.type & Item::kWithWitnesses) == 0 && open->second->wtxid() != item.hash) return false;
    node_.send("tx", open->second->bytes());
    open_.erase(open);
    return true;
  });
  return items;
}

}  // namespace tessera::bridge
