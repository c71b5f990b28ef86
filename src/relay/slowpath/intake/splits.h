// Decides a block's split when its last byte has come.
//
// 1. It is that of the first pool or peer that has named all of it, or else that of the node that
// has
//    brought the block, if that is not far larger than the relay's own. So relays agree unless the
//    miner or a carrier names several, or names none and gives the block to several at once.
// 2. Otherwise it is what this relay lacked. To that, and to a client's, it adds what it was sent
// as
//    private.
// 3. Relays that are sent nothing ahead, or most things as private, cannot tell what is public.
// They
//    take it to be so, since a client with a mempool is then best served by the bare sketch.
//
// It keeps the last 256 pages of members, and 64 of nodes.
#pragma once

#include "slowpath/forecast/recent_transactions.h"
#include "transfer/coding/named_splits.h"

namespace tessera::slowpath {

class Splits {
 public:
  Splits(const transfer::Mempool& mempool, const RecentTransactions& recent)
      : mempool_(mempool), recent_(recent) {}

  // Where a roster member's or a node's pages go, under the id of its credential.
  transfer::NamedSplits& named_by(bool member) { return member ? by_members_ : by_nodes_; }
  // `novel`: the part of it that was news to this relay. `offerer` is 0 if peers brought it.
  transfer::Split of(const ledger::Block& block, const transfer::RangeSet& novel,
                     uint64_t offerer) const;

 private:
  transfer::Split own(const ledger::Block& block, const transfer::RangeSet& novel) const;

  const transfer::Mempool& mempool_;
  const RecentTransactions& recent_;
  transfer::NamedSplits by_members_{256};
  transfer::NamedSplits by_nodes_{64};
};

}  // namespace tessera::slowpath
