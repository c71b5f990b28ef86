#include "slowpath/intake/splits.h"

namespace tessera::slowpath {

using transfer::Split;

const Splits::Page* Splits::find(const ledger::Hash& block, uint64_t namer, size_t number) const {
  const auto found = std::ranges::find_if(pages_, [&](const Page& page) {
    return page.namer == namer && page.number == number && page.block == block;
  });
  return found != pages_.end() ? &*found : nullptr;
}

void Splits::on_named(uint64_t namer, const wire::Split& split) {
  if (find(split.block, namer, split.page) == nullptr)
    pages_.push_back({split.block, namer, split.page, {split.bits.begin(), split.bits.end()}});
}

std::optional<Split> Splits::named(const ledger::Block& block) const {
  for (const Page& first : pages_) {
    if (first.number != 0 || first.block != block.hash()) continue;
    Bytes bits;
    for (size_t number = 0; const Page* page = find(first.block, first.namer, number); ++number)
      append(bits, page->bits);
    if (bits.size() == Split::bytes_for(block)) return Split(std::move(bits));
  }
  return std::nullopt;
}

Split Splits::of(const ledger::Block& block, const transfer::RangeSet& novel) const {
  if (std::optional<Split> split = named(block)) return std::move(*split);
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
