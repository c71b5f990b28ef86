#include "neighbours/stock.h"

#include "transfer/coding/packer.h"

namespace tessera::neighbours {

void Stock::add(const ledger::BlockPtr& block, const ledger::Entry& entry) {
  if (!held_.try_emplace(entry.hash, Held{block, entry.height}).second) return;
  bytes_ += block->bytes().size();
  while (held_.size() > kMostBlocks || bytes_ > kMostBytes) {
    const auto lowest =
        std::ranges::min_element(held_, {}, [](const auto& each) { return each.second.height; });
    bytes_ -= lowest->second.block->bytes().size();
    held_.erase(lowest);
  }
}

bool Stock::holds_at_or_above(const ledger::Entry& entry) const {
  return std::ranges::any_of(held_, [&](const auto& held) {
    return held.second.height >= entry.height &&
           ledger::HeaderTree::ancestor(setup_.tree.find(held.first), entry.height) == &entry;
  });
}

bool Stock::just_below_tip(const ledger::Entry& entry) const {
  const ledger::Entry& tip = setup_.host.tip();
  return entry.height < tip.height && entry.height + kFetchedDepth > tip.height &&
         ledger::HeaderTree::ancestor(&tip, entry.height) == &entry;
}

bool Stock::wants(const ledger::Entry& entry) const {
  return entry.parent != nullptr && !holds(entry.hash) &&
         (&entry == &setup_.host.tip() || (entry.height >= lowest_asked_ && just_below_tip(entry)));
}

void Stock::on_asked(const ledger::Hash& hash) {
  const ledger::Entry* entry = setup_.tree.find(hash);
  if (entry == nullptr || holds(hash) || !just_below_tip(*entry)) return;
  lowest_asked_ = std::min(lowest_asked_, entry->height);
  setup_.tracker.want(*entry);
}

const transfer::PreparedBlock& Stock::prepared(const Held& held) const {
  if (!held.prepared) held.prepared = setup_.assembler.prepare(held.block);
  return *held.prepared;
}

// The description by which it was fetched may have been a lying relay's, with false digests.
std::optional<wire::BlockInfo> Stock::describe(const ledger::Hash& hash) const {
  const auto held = held_.find(hash);
  return held != held_.end() ? std::optional(prepared(held->second).info()) : std::nullopt;
}

transfer::Segments Stock::segments(const ledger::Hash& hash, const wire::BlockInfo& info) const {
  if (holds(hash)) return transfer::kAllSegments;
  for (const transfer::Fetcher::Job& job : setup_.fetcher.jobs()) {
    if (job.download->hash() == hash && job.download->info() == info)
      return job.download->checked();
  }
  return 0;
}

std::optional<ByteView> Stock::bytes(const ledger::Hash& hash, wire::Part part,
                                     std::span<const wire::Range> ranges) {
  if (const auto found = held_.find(hash); found != held_.end()) {
    const Held& held = found->second;
    if (part > wire::Part::sketch) return std::nullopt;
    const ByteView whole =
        part == wire::Part::body ? held.block->bytes() : prepared(held).bytes(part);
    return transfer::ranges_fit(ranges, whole.size()) ? std::optional(whole) : std::nullopt;
  }
  if (part != wire::Part::body) return std::nullopt;
  for (const transfer::Fetcher::Job& job : setup_.fetcher.jobs()) {
    transfer::Download& download = *job.download;
    const uint32_t size = download.info().body_bytes;
    if (download.hash() != hash || !transfer::ranges_fit(ranges, size)) continue;
    const auto checked = [&](const wire::Range& range) {
      return (transfer::segments_of(size, range) & ~download.checked()) == 0;
    };
    if (std::ranges::all_of(ranges, checked)) return download.body();
  }
  return std::nullopt;
}

}  // namespace tessera::neighbours
