// Decides a block's split when its last byte has come.
//
// 1. It is that of the first peer that has named all of it. Or else it is that of a pool, or of the
//    node that has brought the block, if that is not far larger than the relay's own. So relays
//    agree unless the miner names several, or gives the block to several with none that fits.
//    If large ones differ when the block is valid, the least that any relay has named stands.
// 2. Otherwise it is what this relay lacked. To that, and to a client's, it adds what it was sent
//    as private.
// 3. Relays that are sent nothing ahead, or most things as private, cannot tell what is public.
//    They take it to be so, since a client with a mempool is then best served by the bare sketch.
//
// It keeps the last 256 pages of peers, as many of pools, and 64 of nodes.
#pragma once

#include "fastpath/keyring.h"
#include "slowpath/forecast/recent_transactions.h"
#include "transfer/coding/named_splits.h"

namespace tessera::slowpath {

class Splits {
 public:
  Splits(const transfer::Mempool& mempool, const RecentTransactions& recent)
      : mempool_(mempool), recent_(recent) {}

  // Where a sender's pages go, under the id of its credential.
  transfer::NamedSplits& named_by(fastpath::SenderKind kind) {
    using enum fastpath::SenderKind;
    return kind == peer ? by_peers_ : kind == pool ? by_pools_ : by_nodes_;
  }
  // `novel`: the part of it that was news to this relay. `offerer` is 0 if peers brought it.
  transfer::Split of(const ledger::Block& block, const transfer::RangeSet& novel,
                     uint64_t offerer) const;
  // A peer's that is to replace the one that of() gave.
  std::optional<transfer::Split> better_than(const transfer::Split& split,
                                             const ledger::Block& block) const;

 private:
  transfer::Split own(const ledger::Block& block, const transfer::RangeSet& novel) const;

  const transfer::Mempool& mempool_;
  const RecentTransactions& recent_;
  transfer::NamedSplits by_peers_{256};
  transfer::NamedSplits by_pools_{256};
  transfer::NamedSplits by_nodes_{64};
};

}  // namespace tessera::slowpath
