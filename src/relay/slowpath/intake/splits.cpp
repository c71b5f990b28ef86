#include "slowpath/intake/splits.h"

namespace tessera::slowpath {
namespace {

using transfer::Split;

// Unless they are most of the block.
Split with_private(const Split& split, const ledger::Block& block,
                   const transfer::Mempool& mempool) {
  if (!mempool.has_private()) return split;
  const transfer::RangeSet ranges = split.ranges(block);
  const Split wider(block, [&](const ledger::BlockTx& transaction) {
    const uint64_t id = transfer::brief_id(transaction.wtxid);
    return ranges.contains(transaction.offset) ||
           (!mempool.mark_of(id).is_public && mempool.find(id));
  });
  return wider.ranges(block).bytes() < block.bytes().size() / 2 ? wider : split;
}

}  // namespace

Split Splits::of(const ledger::Block& block, const transfer::RangeSet& novel,
                 uint64_t offerer) const {
  if (std::optional<Split> settled = by_peers_.of(block)) return *settled;
  const Split judged = own(block, novel);
  std::optional<Split> named = by_pools_.of(block);
  if (named && recent_.never_any()) return *named;
  if (!named) named = by_nodes_.of(block, offerer);
  // A miner may not have seen a few in a hundred of the public transactions. And the larger a head
  // is, the more it costs if relays differ on it: as much as three times its bytes would.
  const size_t most = size_t{3} * judged.ranges(block).bytes() + block.bytes().size() / 10;
  return named && named->ranges(block).bytes() <= most ? with_private(*named, block, mempool_)
                                                       : judged;
}

Split Splits::own(const ledger::Block& block, const transfer::RangeSet& novel) const {
  // All of a body is news if it came without its sketch, as a blind copy does.
  const auto lacked = [&](const ledger::BlockTx& transaction) {
    return !recent_.never_any() && novel.contains(transaction.offset) &&
           !mempool_.find(transfer::brief_id(transaction.wtxid));
  };
  return with_private({block, lacked}, block, mempool_);
}

}  // namespace tessera::slowpath
