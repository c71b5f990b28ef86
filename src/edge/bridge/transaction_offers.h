// Announces transactions to one node as a peer does, and gives it those that it then asks for.
//
// It gives each once, and no other: whatever else the bridge knows may be a pool's secret.
#pragma once

#include <map>

#include "bridge/ports.h"

namespace tessera::bridge {

class TransactionOffers {
 public:
  // The oldest offer is forgotten beyond it. It is half of what a node may leave unread.
  static constexpr size_t kMostBytes = 8'000'000;

  explicit TransactionOffers(NodePort& node) : node_(node) {}

  void offer(std::span<const ledger::TxPtr> transactions);
  // Returns the items that it has not answered.
  std::vector<Item> on_getdata(std::vector<Item> items);

 private:
  struct Offered {
    ledger::Hash txid;
    size_t bytes = 0;
  };

  NodePort& node_;
  std::map<ledger::Hash, ledger::TxPtr> open_;
  std::deque<Offered> order_;
  size_t bytes_ = 0;  // of `order_`
};

}  // namespace tessera::bridge
