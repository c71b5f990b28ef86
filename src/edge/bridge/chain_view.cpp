#include "bridge/chain_view.h"

namespace tessera::bridge {

using ledger::Entry;
using ledger::HeaderTree;

ChainView::ChainView(const Entry& root, std::shared_ptr<const Entry> stored_tip)
    : root_(&root), tip_(&root), stored_tip_(std::move(stored_tip)) {
  learn(root);
  if (!stored_tip_) return;
  last_run_ = std::make_unique<ChainView>(root);
  last_run_->set_tip(*stored_tip_);
}

bool ChainView::learn(const Entry& entry) {
  const Entry* next = &entry;
  while (next != nullptr && known_.emplace(next->hash, next).second) next = next->parent;
  return next != &entry;
}

bool ChainView::add_block(ledger::BlockPtr block, const Entry& entry) {
  // Old blocks that pass through for a lagging node must not push out the newest.
  const bool is_recent = entry.height + kKeptBlocks > tip_->height || entry.work > tip_->work;
  if (is_recent && !body(entry.hash)) {
    bodies_.push_back(std::move(block));
    if (bodies_.size() > kKeptBlocks) bodies_.pop_front();
  }
  return learn(entry);
}

void ChainView::set_tip(const Entry& entry) {
  learn(entry);
  tip_ = &entry;
  if (stored_tip_ && entry.work < stored_tip_->work) return;
  last_run_.reset();
  stored_tip_.reset();
}

void ChainView::set_root(const Entry& root, const Entry& tip) {
  known_.clear();
  root_ = &root;
  set_tip(tip);
}

const Entry* ChainView::find(const ledger::Hash& hash) const {
  const auto found = known_.find(hash);
  return found == known_.end() ? nullptr : found->second;
}

std::optional<ledger::Hash> ChainView::ancestor(const ledger::Hash& block, uint32_t depth) const {
  const Entry* entry = find(block);
  if (entry == nullptr || depth > entry->height - root_->height) return std::nullopt;
  return HeaderTree::ancestor(entry, entry->height - depth)->hash;
}

ledger::BlockPtr ChainView::body(const ledger::Hash& hash) const {
  const auto found = std::ranges::find(bodies_, hash, &ledger::Block::hash);
  return found == bodies_.end() ? nullptr : *found;
}

std::vector<ledger::Hash> ChainView::locator(uint64_t depth, const Entry* top) const {
  if (top == nullptr) top = tip_;
  constexpr size_t kDense = 10;
  std::vector<ledger::Hash> hashes;
  uint64_t step = 1;
  for (; depth < top->height - root_->height; depth += step) {
    hashes.push_back(HeaderTree::ancestor(top, top->height - depth)->hash);
    if (hashes.size() >= kDense) step *= 2;
  }
  hashes.push_back(root_->hash);
  return hashes;
}

const Entry* ChainView::shared(const Locator& locator) const {
  for (const ledger::Hash& hash : locator.hashes) {
    if (const Entry* entry = find(hash)) return entry;
  }
  return nullptr;
}

std::vector<const Entry*> ChainView::after(const Locator& locator, size_t most) const {
  const Entry* start = shared(locator);
  if (start == nullptr) return {};
  std::vector<const Entry*> entries;
  ledger::Height height = HeaderTree::fork_point(start, tip_)->height;
  while (height < tip_->height && entries.size() < most) {
    entries.push_back(HeaderTree::ancestor(tip_, ++height));
    if (entries.back()->hash == locator.stop) break;
  }
  return entries;
}

}  // namespace tessera::bridge
