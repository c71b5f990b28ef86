// Decides a block's split when its last byte has come.
//
// 1. It is that of the first pool or peer that has named all of it. So relays agree unless the
// miner
//    names several, or names none and gives the block to several at once.
// 2. Otherwise it is what this relay lacked, or was sent as private.
// 3. Relays that are sent nothing ahead, or most things as private, cannot tell what is public.
// They
//    take it to be so, since a client with a mempool is then best served by the bare sketch.
//
// It keeps the last 256 pages.
#pragma once

#include "slowpath/forecast/recent_transactions.h"
#include "transfer/coding/split.h"

namespace tessera::slowpath {

class Splits {
 public:
  Splits(const transfer::Mempool& mempool, const RecentTransactions& recent)
      : mempool_(mempool), recent_(recent) {}

  // `namer`: a roster member's credential.
  void on_named(uint64_t namer, const wire::Split& split);
  // `novel`: the part of it that was news to this relay.
  transfer::Split of(const ledger::Block& block, const transfer::RangeSet& novel) const;

 private:
  struct Page {
    ledger::Hash block;
    uint64_t namer = 0;
    size_t number = 0;
    Bytes bits;
  };

  const Page* find(const ledger::Hash& block, uint64_t namer, size_t number) const;
  std::optional<transfer::Split> named(const ledger::Block& block) const;

  const transfer::Mempool& mempool_;
  const RecentTransactions& recent_;
  boost::circular_buffer<Page> pages_{256};
};

}  // namespace tessera::slowpath
