#include "store/coin_state.h"

#include "ledger/rules.h"

namespace tessera::store {
namespace {

using ledger::CoinChange;
using ledger::Entry;
using ledger::HeaderTree;

// About 1 MB each.
constexpr size_t kRecentChanges = 16;

}  // namespace

std::optional<CoinImage> read_image(const Records& records, const std::string& name) {
  return CoinImage::from_bytes(records.read(name, 0, RecordKind::coins).value_or(Bytes{}));
}

const Entry* CoinState::move_to(const Entry* target) {
  if (!at_ || !held_.find_or_base(at_->hash) || !retreat_towards(target)) restart_towards(target);
  while (at_ != target) {
    const Entry* child = HeaderTree::ancestor(target, at_->height + 1);
    if (!step_forward(child)) return child;
  }
  return nullptr;
}

void CoinState::move_if_near(const Entry* target) {
  if (!at_) return;
  const ledger::Height fork = HeaderTree::fork_point(at_, target)->height;
  if ((at_->height - fork) + (target->height - fork) <= kRecentChanges / 2) move_to(target);
}

// This and restart_towards leave the state at an ancestor of the target.
bool CoinState::retreat_towards(const Entry* target) {
  while (HeaderTree::ancestor(target, at_->height) != at_) {
    if (!step_back()) return false;
  }
  return true;
}

void CoinState::restart_towards(const Entry* target) {
  for (const std::string& name : {kCheckpointFile, kOlderCheckpointFile, kBaseFile}) {
    const std::optional<CoinImage> image = read_image(records_, name);
    const Entry* entry = image ? held_.find_or_base(image->anchor().header.hash()) : nullptr;
    if (!entry) continue;
    reset(entry, image->coins());
    if (retreat_towards(target)) return;
  }
  if (held_.base()->height != 0) {
    throw DiskError("the coin set that the stored blocks build on is damaged; restart the relay");
  }
  reset(held_.base(), {});
}

void CoinState::reset(const Entry* at, ledger::CoinSet coins) {
  const std::lock_guard lock(mutex_);
  at_ = at;
  coins_.swap(coins);
}

void CoinState::forget_position() { reset(nullptr, {}); }

const CoinChange* CoinState::recent_change(const Entry* entry) const {
  for (const auto& [hash, change] : recent_) {
    if (hash == entry->hash) return &change;
  }
  return nullptr;
}

bool CoinState::step_back() {
  std::optional<CoinChange> restored;
  const CoinChange* change = recent_change(at_);
  if (!change) {
    const ledger::BlockPtr block = held_.read_block(at_);
    const std::optional<Bytes> undo = held_.read_undo(at_);
    if (!block || !undo) return false;
    restored = CoinChange::restore(*block, held_.context_after(at_->parent), *undo);
    if (!restored) return false;
    change = &*restored;
  }
  const std::lock_guard lock(mutex_);
  change->revert(coins_);
  at_ = at_->parent;
  return true;
}

bool CoinState::step_forward(const Entry* child) {
  if (const CoinChange* change = recent_change(child)) {
    enter(child, *change);
    return true;
  }
  const ledger::BlockPtr block = held_.read_block(child);
  if (!block) return false;
  ledger::CheckedBlock checked =
      ledger::check_spending(*block, held_.context_after(at_), held_.tree().params(), coins_);
  if (checked.violation != ledger::Violation::none) {
    throw DiskError("the stored block " + child->hash.hex() + " breaks this chain's rules (" +
                    std::string(to_string(checked.violation)) + "); were they changed?");
  }
  ++replayed_.blocks;
  replayed_.bytes += block->bytes().size();
  enter(child, checked.change);
  remember(child, std::move(checked.change));
  return true;
}

void CoinState::enter(const Entry* child, const CoinChange& change) {
  assert(child->parent == at_);
  const std::lock_guard lock(mutex_);
  change.apply(coins_);
  at_ = child;
}

const Entry* CoinState::advance_while(const std::function<const Entry*()>& store, CoinChange change,
                                      Workers& workers) {
  const std::lock_guard lock(mutex_);
  const Entry* child = nullptr;
  try {
    workers.both([&] { child = store(); }, [&] { change.apply(coins_); });
  } catch (const DiskError&) {
    change.revert(coins_);
    throw;
  }
  assert(child->parent == at_);
  at_ = child;
  remember(child, std::move(change));
  return child;
}

void CoinState::remember(const Entry* entry, CoinChange change) {
  recent_.emplace_front(entry->hash, std::move(change));
  if (recent_.size() > kRecentChanges) recent_.pop_back();
}

std::optional<ledger::Coin> CoinState::find(const ledger::OutPoint& at) const {
  const std::shared_lock lock(mutex_);
  const auto found = coins_.find(at);
  return found == coins_.end() ? std::nullopt : std::optional(*found);
}

std::optional<CoinImage> CoinState::image() const {
  const std::shared_lock lock(mutex_);
  if (!at_) return std::nullopt;
  return CoinImage(held_.tree().anchor_at(at_), coins_);
}

}  // namespace tessera::store
