#include "slowpath/intake/splits.h"

namespace tessera::slowpath {

using transfer::Split;

Split Splits::of(const ledger::Block& block, const transfer::RangeSet& novel,
                 uint64_t offerer) const {
  if (std::optional<Split> named = by_members_.of(block)) return std::move(*named);
  const Split judged = own(block, novel);
  const std::optional<Split> carried = by_nodes_.of(block, offerer);
  // A miner may not have seen a few in a hundred of the public transactions.
  const size_t most = judged.ranges(block).bytes() + block.bytes().size() / 10;
  return carried && carried->ranges(block).bytes() <= most ? *carried : judged;
}

Split Splits::own(const ledger::Block& block, const transfer::RangeSet& novel) const {
  const auto lacked = [&](const ledger::BlockTx& transaction) {
    return !recent_.never_any() && novel.contains(transaction.offset);
  };
  Split with_private(block, [&](const ledger::BlockTx& transaction) {
    const uint64_t id = transfer::brief_id(transaction.wtxid);
    return lacked(transaction) || !mempool_.mark_of(id).is_public;
  });
  if (with_private.ranges(block).bytes() < block.bytes().size() / 2) return with_private;
  return {block, lacked};
}

}  // namespace tessera::slowpath
