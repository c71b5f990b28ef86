#include "neighbours/stock.h"

#include "transfer/coding/packer.h"

namespace tessera::neighbours {

void Stock::add(const ledger::BlockPtr& block, const ledger::Entry& entry, bool ordered) {
  const auto [held, is_new] =
      held_.try_emplace(entry.hash, Held{block, entry.height, entry.work, ordered, ++added_});
  if (is_new) make_room(held->second);
}

// Whatever wants() may ask for, or it would be fetched without end.
bool Stock::must_stay(const ledger::Hash& hash) const {
  const ledger::Entry* entry = setup_.tree.find(hash);
  return entry != nullptr && (entry == &setup_.host.tip() || just_below_tip(*entry));
}

void Stock::make_room(const Held& added) {
  std::vector<const Held*> alike;
  size_t bytes = 0;
  for (const auto& [hash, held] : held_) {
    if (held.ordered != added.ordered) continue;
    alike.push_back(&held);
    bytes += held.block->bytes().size();
  }
  std::ranges::sort(alike, {}, [](const Held* held) {
    return std::pair(held->ordered ? ledger::Work{} : held->work, held->serial);
  });
  for (size_t count = alike.size(); const Held* held : alike) {
    if (count <= (added.ordered ? kMostOrderedBlocks : kMostBlocks) &&
        bytes <= (added.ordered ? kMostOrderedBytes : kMostBytes)) {
      return;
    }
    const ledger::Hash hash = held->block->hash();
    if (held == &added || must_stay(hash)) continue;
    --count;
    bytes -= held->block->bytes().size();
    held_.erase(hash);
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

transfer::PreparedBlockPtr Stock::find(const ledger::Hash& hash) const {
  const auto found = held_.find(hash);
  if (found == held_.end()) return nullptr;
  const Held& held = found->second;
  if (!held.prepared) held.prepared = setup_.assembler.prepare(held.block);
  return held.prepared;
}

// The description by which it was fetched may have been a lying relay's, with false digests.
std::optional<wire::BlockInfo> Stock::describe(const ledger::Hash& hash) const {
  return holds(hash) ? std::optional(find(hash)->info()) : std::nullopt;
}

// While relays disagree about a block, a request does not show whose bytes its sender expects.
transfer::Download* Stock::vouched_download(const ledger::Hash& hash) const {
  transfer::Download* found = nullptr;
  for (const transfer::Fetcher::Job& job : setup_.fetcher.jobs()) {
    transfer::Download& download = *job.download;
    if (download.hash() != hash || download.checked() == 0 || !bodies_.vouched(download)) continue;
    if (std::exchange(found, &download) != nullptr) return nullptr;
  }
  return found;
}

transfer::Segments Stock::segments(const ledger::Hash& hash, const wire::BlockInfo& info) const {
  if (holds(hash)) return transfer::kAllSegments;
  const transfer::Download* download = vouched_download(hash);
  return download != nullptr && download->info() == info ? download->checked() : 0;
}

std::optional<ByteView> Stock::bytes(const ledger::Hash& hash, wire::Part part,
                                     std::span<const wire::Range> ranges) {
  if (const auto found = held_.find(hash); found != held_.end()) {
    const Held& held = found->second;
    if (part > wire::Part::body_repair) return std::nullopt;
    const ByteView whole = part == wire::Part::body ? held.block->bytes() : find(hash)->bytes(part);
    return transfer::ranges_fit(ranges, whole.size()) ? std::optional(whole) : std::nullopt;
  }
  transfer::Download* download = part == wire::Part::body ? vouched_download(hash) : nullptr;
  if (download == nullptr) return std::nullopt;
  const uint32_t size = download->info().body_bytes;
  const auto checked = [&](const wire::Range& range) {
    return (transfer::segments_of(size, range) & ~download->checked()) == 0;
  };
  if (!transfer::ranges_fit(ranges, size) || !std::ranges::all_of(ranges, checked))
    return std::nullopt;
  return download->body();
}

}  // namespace tessera::neighbours
