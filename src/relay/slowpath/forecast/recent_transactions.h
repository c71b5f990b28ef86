// The transactions that have come so lately that gossip may not have brought them to every peer.
// A peer that lacks one of a block's must ask for it, which across the world costs 250 ms.
//
// It holds the last kSpread's ids, and no more than kMostIds.
#pragma once

#include <boost/circular_buffer.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "transfer/coding/range_set.h"
#include "transfer/mempool.h"

namespace tessera::slowpath {

class RecentTransactions {
 public:
  // A list, its answer and the data on the longest path, and some wait for the window.
  static constexpr Duration kSpread = 600ms;
  // Two blocks' worth.
  static constexpr size_t kMostIds = 8192;

  void add(const ledger::Hash& wtxid, Instant now) {
    arrivals_.push_back({now, transfer::brief_id(wtxid)});
  }

  bool never_any() const { return arrivals_.empty(); }

  // Where they are in that block's body.
  transfer::RangeSet in(const ledger::Block& block, Instant now) const {
    boost::unordered_flat_set<uint64_t> ids;
    for (auto each = arrivals_.rbegin(); each != arrivals_.rend() && each->first + kSpread > now;)
      ids.insert(each++->second);
    transfer::RangeSet ranges;
    for (const ledger::BlockTx& transaction : block.transactions()) {
      if (ids.contains(transfer::brief_id(transaction.wtxid)))
        ranges.add({transaction.offset, transaction.offset + transaction.size});
    }
    return ranges;
  }

 private:
  boost::circular_buffer<std::pair<Instant, uint64_t>> arrivals_{kMostIds};
};

}  // namespace tessera::slowpath
