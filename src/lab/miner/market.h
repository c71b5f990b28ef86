// Transactions that pay different fees, and miners that take the dearest they have.
//
// New transactions pay from 0.1 to 10 units a byte, evenly on a logarithmic scale. At the start a
// backlog waits, as earlier blocks would have left it, on the lowest quarter of that scale. What a
// block leaves waits for its descendants. A child counts as no dearer than its parents.
#pragma once

#include <deque>
#include <unordered_map>

#include "miner/miner.h"

namespace tessera::miner {

class Market {
 public:
  struct Order {
    size_t bytes = 0;           // the most that the block may have
    size_t arriving_bytes = 0;  // of new transactions, which wait from now on
    size_t own_bytes = 0;       // of new public ones that this block alone takes
    size_t unseen_bytes = 0;    // of new ones that only its miner has

    // What it takes of the miner's Options::spare_bytes.
    size_t spare_bytes() const { return arriving_bytes + own_bytes + unseen_bytes + kSlack; }
  };
  struct Result {
    Mined mined;
    std::vector<ledger::TxPtr> arrivals;  // the new public transactions, parents first
  };

  // The miner must outlive it, and the backlog counts against its Options::spare_bytes.
  Market(Miner& miner, size_t backlog_bytes);

  const std::vector<ledger::TxPtr>& backlog() const { return backlog_; }
  // On the prefix, or on a block that either call has been told of.
  Result mine(const ledger::Hash& parent, const Order& order);
  // A block that was mined without the market, and leaves waiting all that its parent did.
  void pass(const Mined& mined);

 private:
  static constexpr size_t kSlack = 1000;
  struct Offer {
    Priced priced;
    double rate = 0;
    std::vector<ledger::Hash> parents;
  };
  // What waits after a block: these, and all that arrived from number `next` on.
  struct Left {
    std::vector<const Offer*> waiting;
    size_t next = 0;
  };

  std::vector<Offer> make(size_t bytes, FeeRates rates);

  Miner& miner_;
  std::deque<Offer> arrived_;
  std::vector<ledger::TxPtr> backlog_;
  std::unordered_map<ledger::Hash, Left> left_;
};

}  // namespace tessera::miner
