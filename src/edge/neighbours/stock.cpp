#include "neighbours/stock.h"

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
  if (!holds(hash)) return nullptr;
  const Held& held = held_.at(hash);
  if (!held.prepared) held.prepared = setup_.assembler.prepare(held.block);
  return held.prepared;
}

// The description by which it was fetched may have been a lying relay's, with false digests.
std::optional<wire::BlockInfo> Stock::describe(const ledger::Hash& hash) const {
  return holds(hash) ? std::optional(find(hash)->info()) : std::nullopt;
}

}  // namespace tessera::neighbours
