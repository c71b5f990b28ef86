#include "slowpath/inventory.h"

#include <ranges>

namespace tessera::slowpath {
namespace {

using ledger::Entry;

// A side block at the edge of the fork window stays listed for this many more blocks, so that
// every client's poll sees it.
constexpr size_t kListedFor = 16;

}  // namespace

Inventory::Inventory(const store::Chain& chain, const ledger::ChainParams& params)
    : chain_(chain), tree_(params) {
  const store::OldHeaders old = chain.old_headers();
  tree_ = ledger::HeaderTree(params, old.start);
  tip_ = tree_.root();
  notes_[tip_] = {};
  for (const ledger::Header& header : old.headers) {
    tree_.add(header, WallTime::max());
    insert(*tree_.best(), {});
  }
  for (const store::HeldBlock& held : chain.held()) {
    tree_.add(held.header, WallTime::max());
    insert(*tree_.find(held.header.hash()), Reader(held.note).get<Note>());
  }
  summarise();
}

Bytes Inventory::note_for(const wire::BlockInfo& info) {
  Bytes note;
  append_plain(note, Note{info.body_bytes, info.sketch_bytes, info.digests});
  return note;
}

const Entry* Inventory::find_validated(const ledger::Hash& hash) const {
  const Entry* entry = tree_.find(hash);
  return entry != nullptr && validated(*entry) ? entry : nullptr;
}

wire::BlockInfo Inventory::info_of(const Entry& entry) const {
  const Note& note = notes_.at(&entry);
  return {entry.header, note.body_bytes, note.sketch_bytes, note.digests};
}

std::optional<wire::BlockInfo> Inventory::describe(const ledger::Hash& hash) const {
  const Entry* entry = find_validated(hash);
  if (entry == nullptr || entry == tree_.root() || !chain_.holds(hash)) return std::nullopt;
  return info_of(*entry);
}

void Inventory::insert(const Entry& entry, const Note& note) {
  if (!notes_.insert_or_assign(&entry, note).second) return;
  holdings_.inventory += Reader(entry.hash.bytes).get<uint64_t>();
  if (entry.work > tip_->work) tip_ = &entry;
  std::erase_if(leaves_, [&](const Leaf& leaf) {
    return leaf.entry == entry.parent || (leaf.entry->height + wire::kForkWindow < tip_->height &&
                                          leaf.order + kListedFor < notes_.size());
  });
  leaves_.push_back({&entry, notes_.size()});
}

void Inventory::summarise() {
  holdings_ = {.tip = info_of(*tip_),
               .height = tip_->height,
               .work = tip_->work,
               .inventory = holdings_.inventory};
  for (const Leaf& leaf : std::views::reverse(leaves_)) {
    if (leaf.entry == tip_ || holdings_.side_count == UINT16_MAX) continue;
    if (holdings_.side_count++ < holdings_.sides.capacity()) {
      holdings_.sides.push_back(leaf.entry->hash);
    }
  }
}

void Inventory::add(const Entry& entry, const wire::BlockInfo& info) {
  damaged_.erase(entry.hash);
  insert(entry, {info.body_bytes, info.sketch_bytes, info.digests});
  summarise();
}

std::vector<const Entry*> Inventory::find_damage() {
  std::vector<const Entry*> entries;
  damaged_.clear();
  for (const ledger::Hash& hash : chain_.damaged()) {
    const Entry* entry = tree_.find(hash);
    if (entry == nullptr) continue;
    damaged_.insert(hash);
    entries.push_back(entry);
  }
  return entries;
}

}  // namespace tessera::slowpath
