#include "store/held_blocks.h"

namespace tessera::store {

using ledger::Entry;
using ledger::Hash;
using ledger::HeaderTree;

HeldBlocks::HeldBlocks(const BlockLog& log, const ledger::ChainParams& params,
                       const ledger::Anchor& base)
    : log_(log), tree_(params, base), base_(tree_.root()), best_(base_) {
  log_.for_each_commit([&](const Commit& commit) { add(commit.header, commit.location); });
}

std::optional<HeldBlocks::Place> HeldBlocks::place_of(const Hash& hash) const {
  const std::lock_guard lock(mutex_);
  const auto found = places_.find(hash);
  return found == places_.end() ? std::nullopt : std::optional(found->second);
}

const Entry* HeldBlocks::find(const Hash& hash) const {
  const std::optional<Place> place = place_of(hash);
  return place ? place->entry : nullptr;
}

const Entry* HeldBlocks::find_or_base(const Hash& hash) const {
  return hash == base_->hash ? base_ : find(hash);
}

ledger::BlockContext HeldBlocks::context_after(const Entry* parent) const {
  return {parent->height + 1, tree_.median_time(parent)};
}

std::vector<HeldBlock> HeldBlocks::list() const {
  std::vector<HeldBlock> blocks;
  blocks.reserve(places_.size());
  log_.for_each_commit([&](const Commit& commit) {
    const std::optional<Place> place = place_of(commit.header.hash());
    if (!place || place->first != commit.location) return;
    blocks.push_back({commit.header, Bytes(commit.note.begin(), commit.note.end())});
  });
  return blocks;
}

std::optional<uint32_t> HeldBlocks::oldest_segment() const {
  std::optional<uint32_t> oldest;
  for (const auto& [hash, place] : places_) {
    oldest = std::min(oldest.value_or(UINT32_MAX), place.first.segment);
  }
  return oldest;
}

ledger::BlockPtr HeldBlocks::read_block(const Entry* entry) const {
  const std::optional<Place> place = place_of(entry->hash);
  if (!place) return nullptr;
  ledger::BlockPtr block = ledger::parse_block(log_.read_body(place->newest).value_or(Bytes{}), {},
                                               ledger::kNoWitnessTime)
                               .block;
  if (block && block->hash() == entry->hash) return block;

  // It may have been pruned or stored again meanwhile.
  const std::lock_guard lock(mutex_);
  const auto now = places_.find(entry->hash);
  if (now != places_.end() && now->second.newest == place->newest) damaged_.insert(entry->hash);
  return nullptr;
}

std::optional<Bytes> HeldBlocks::read_undo(const Entry* entry) const {
  const Place place = place_of(entry->hash).value();
  return log_.read_undo(place.newest.undo != 0 ? place.newest : place.first);
}

bool HeldBlocks::is_damaged(const Hash& hash) const {
  const std::lock_guard lock(mutex_);
  return damaged_.contains(hash);
}

std::vector<Hash> HeldBlocks::damaged() const {
  const std::lock_guard lock(mutex_);
  return {damaged_.begin(), damaged_.end()};
}

const Entry* HeldBlocks::add(const ledger::Header& header, Location location) {
  tried_any_ = true;
  if (!find_or_base(header.parent)) return nullptr;
  tree_.add(header, WallTime::max());
  const Entry* entry = tree_.find(header.hash());
  if (!entry) return nullptr;
  if (entry->work > best_->work) best_ = entry;
  const std::lock_guard lock(mutex_);
  places_.try_emplace(entry->hash, Place{entry, location, location}).first->second.newest =
      location;
  damaged_.erase(entry->hash);
  return entry;
}

void HeldBlocks::drop_if(const std::function<bool(const Entry*)>& unwanted) {
  const std::lock_guard lock(mutex_);
  erase_if(places_, [&](const auto& item) { return unwanted(item.second.entry); });
  std::erase_if(damaged_, [&](const Hash& hash) { return !places_.contains(hash); });
  Place best{base_, {}, {}};
  for (const auto& [hash, place] : places_) {
    if (std::tie(place.entry->work, best.first) > std::tie(best.entry->work, place.first)) {
      best = place;
    }
  }
  best_ = best.entry;
}

void HeldBlocks::drop_branch(const Entry* first) {
  drop_if([&](const Entry* entry) { return HeaderTree::ancestor(entry, first->height) == first; });
}

void HeldBlocks::move_base(const Entry* base) {
  base_ = base;
  drop_if([&](const Entry* e) { return HeaderTree::ancestor(e->parent, base->height) != base; });
}

void HeldBlocks::restart(const ledger::Anchor& base) {
  assert(empty());
  tree_ = HeaderTree(tree_.params(), base);
  base_ = best_ = tree_.root();
}

}  // namespace tessera::store
