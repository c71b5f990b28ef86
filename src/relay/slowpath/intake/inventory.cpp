#include "slowpath/intake/inventory.h"

#include <ranges>

namespace tessera::slowpath {
namespace {

using ledger::Entry;

// A side block at the edge of the fork window stays listed for this many more blocks, so that
// every client's poll sees it.
constexpr size_t kListedFor = 16;

}  // namespace

Inventory::Inventory(const store::Chain& chain, const store::Headers& headers)
    : chain_(chain), tree_(headers.tree), tip_(tree_.root()) {
  order_.add(tip_, accepted_++);
  const auto entries = std::span(headers.validated).subspan(1);
  for (size_t i = 0; i < entries.size(); ++i) {
    count(*entries[i]);
    // Of a run in which each builds on the one before, only the ends matter to the leaves.
    const bool continues = i > 0 && entries[i]->parent == entries[i - 1];
    if (!continues) forget_leaf(*entries[i]->parent);
    if (i + 1 == entries.size() || entries[i + 1]->parent != entries[i]) add_leaf(*entries[i]);
  }
  summarise();
  find_base();
}

void Inventory::find_base() {
  if (const Entry* base = tree_.find(chain_.base().header.hash())) base_ = base;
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

wire::BlockInfo Inventory::info_of(const Entry& entry, ByteView note) {
  const auto [body_bytes, sketch_bytes, digests] = Reader(note).get<Note>();
  return {entry.header, body_bytes, sketch_bytes, digests};
}

std::optional<wire::BlockInfo> Inventory::describe(const ledger::Hash& hash) const {
  const Entry* entry = find_validated(hash);
  const auto note = entry != nullptr && chain_.holds(hash) ? chain_.note(hash) : std::nullopt;
  return note ? std::optional(info_of(*entry, *note)) : std::nullopt;
}

void Inventory::forget_leaf(const Entry& entry) {
  if (!validated(entry)) return;
  const size_t order = *order_.find(&entry);
  leaves_.erase(order);
  leaves_by_height_.erase({entry.height, order});
}

void Inventory::count(const Entry& entry) {
  order_.add(&entry, ++accepted_);
  holdings_.inventory += Reader(entry.hash.bytes).get<uint64_t>();
  if (entry.height <= highest_) rivals_.push_back(entry.height);
  highest_ = std::max(highest_, entry.height);
  if (entry.work > tip_->work) tip_ = &entry;
}

void Inventory::add_leaf(const Entry& entry) {
  // This passes over kListedFor leaves at most.
  for (auto leaf = leaves_by_height_.begin();
       leaf != leaves_by_height_.end() && leaf->first + wire::kForkWindow < tip_->height;) {
    const size_t order = leaf++->second;
    if (order + kListedFor < accepted_) forget_leaf(*leaves_.at(order));
  }
  leaves_.emplace(accepted_, &entry);
  leaves_by_height_.emplace(entry.height, accepted_);
}

void Inventory::summarise() {
  const auto is_side = [&](const Entry* leaf) { return leaf != tip_ && !damaged(*leaf); };
  const size_t sides = damaged_.empty()
                           ? leaves_.size() - leaves_.count(*order_.find(tip_))
                           : std::ranges::count_if(leaves_ | std::views::values, is_side);
  holdings_ = {.tip = info_of(*tip_, chain_.note(tip_->hash).value_or(Bytes{})),
               .height = tip_->height,
               .work = tip_->work,
               .inventory = holdings_.inventory,
               .side_count = static_cast<uint16_t>(std::min<size_t>(sides, UINT16_MAX))};
  for (const Entry* leaf : leaves_ | std::views::values | std::views::reverse) {
    if (holdings_.sides.size() == holdings_.sides.capacity()) break;
    if (is_side(leaf)) holdings_.sides.push_back(leaf->hash);
  }
}

void Inventory::add(const Entry& entry) {
  damaged_.erase(entry.hash);
  if (!validated(entry)) {
    count(entry);
    forget_leaf(*entry.parent);
    add_leaf(entry);
  }
  summarise();
  find_base();
}

std::vector<const Entry*> Inventory::find_damage() {
  std::vector<const Entry*> entries;
  find_base();
  const std::set<ledger::Hash> before = std::exchange(damaged_, {});
  for (const ledger::Hash& hash : chain_.damaged()) {
    const Entry* entry = tree_.find(hash);
    if (entry == nullptr) continue;
    damaged_.insert(hash);
    entries.push_back(entry);
  }
  if (damaged_ != before) summarise();
  return entries;
}

}  // namespace tessera::slowpath
