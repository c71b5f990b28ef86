#include "slowpath/intake/splits.h"

namespace tessera::slowpath {
namespace {

using transfer::Split;

// Such a head is a herd, whose time goes with its bytes.
constexpr size_t kLargeBytes = 512 << 10;
// They take the whole network about 50 ms.
constexpr size_t kMostNeedlessBytes = 128 << 10;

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
  // A miner may not have seen a few in a hundred of the public transactions.
  const size_t lacked = judged.ranges(block).bytes();
  const size_t most =
      lacked + (lacked < kLargeBytes ? 2 * lacked + block.bytes().size() / 10 : kMostNeedlessBytes);
  return named && named->ranges(block).bytes() <= most ? with_private(*named, block, mempool_)
                                                       : judged;
}

// Honest relays differ by the few transactions that are on their way between them.
std::optional<Split> Splits::better_than(const Split& split, const ledger::Block& block) const {
  std::vector<Split> others = by_peers_.all_of(block);
  std::erase(others, split);
  if (others.empty()) return std::nullopt;
  const size_t bytes = split.ranges(block).bytes();
  std::pair least(bytes, split);
  for (const Split& other : others) {
    const std::pair<size_t, Split> its(other.ranges(block).bytes(), other);
    if (its.first >= kLargeBytes && its.first + 2 * kMostNeedlessBytes >= bytes)
      least = std::min(least, its);
  }
  return least.second != split ? std::optional(least.second) : std::nullopt;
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
