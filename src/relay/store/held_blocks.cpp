#include "store/held_blocks.h"

namespace tessera::store {

using ledger::Entry;
using ledger::Hash;
using ledger::HeaderTree;

HeldBlocks::HeldBlocks(BlockLog& log, const ledger::ChainParams& params, const OldHeaders& old,
                       Workers& readers)
    : log_(log), params_(params), tree_(params, old.start) {
  tree_.reserve(old.headers.size() + log.estimate_commits());
  set_base(old);

  // A block that was lost and fetched again comes after its children.
  log.read_commits(readers, [&](Commit& commit) {
    tried_any_ = true;
    if (!insert(commit)) {
      waiting_.emplace(commit.header.parent, std::move(commit));
    } else if (!waiting_.empty()) {
      insert_waiting(commit.hash);
    }
  });
  forget_waiting_below_base();
}

// In a tree that has only their start.
void HeldBlocks::set_base(const OldHeaders& old) {
  base_ = tree_.root();
  for (size_t next = 1; const ledger::Header& header : old.headers) {
    const Hash hash = next < old.headers.size() ? old.headers[next++].parent : header.hash();
    base_ = tree_.add_checked(header, hash);
  }
  best_ = base_.load();
}

// In the order of the log, as far as parents come first.
std::vector<const Entry*> HeldBlocks::insert_waiting(const Hash& parent) {
  std::vector<const Entry*> regained;
  std::multimap<Location, Commit> ready;
  const auto take_children = [&](const Hash& hash) {
    while (auto child = waiting_.extract(hash))
      ready.emplace(child.mapped().location, std::move(child.mapped()));
  };
  for (take_children(parent); !ready.empty();) {
    Commit next = std::move(ready.extract(ready.begin()).mapped());
    const bool is_copy = held(next.hash) != nullptr;
    const Entry* entry = insert(next);
    if (!is_copy) regained.push_back(entry);
    take_children(next.hash);
  }
  return regained;
}

// What was pruned, or left behind for a snapshot, can never be held again.
void HeldBlocks::forget_waiting_below_base() {
  if (base()->height == 0) return;
  std::vector<Hash> gone{params_.genesis.hash()};
  for (const auto& [parent, commit] : waiting_) {
    const Entry* entry = tree_.find(parent);
    if (entry && entry->height < base()->height) gone.push_back(parent);
  }
  while (!gone.empty()) {
    const Hash parent = gone.back();
    gone.pop_back();
    while (auto child = waiting_.extract(parent)) gone.push_back(child.mapped().hash);
  }
  waiting_.rehash(0);
}

// A later copy goes too, since only the first may have the coins that the block spent.
void HeldBlocks::forget_waiting_before(uint32_t segment) {
  const std::lock_guard lock(mutex_);
  std::set<Hash> gone;
  for (const auto& [parent, commit] : waiting_) {
    if (commit.location.segment < segment) gone.insert(commit.hash);
  }
  std::erase_if(waiting_, [&](const auto& each) { return gone.contains(each.second.hash); });
}

bool HeldBlocks::is_awaited(const Hash& hash) const {
  const std::lock_guard lock(mutex_);
  return waiting_.contains(hash);
}

std::vector<const Entry*> HeldBlocks::regain_after(const Entry* parent) {
  const std::lock_guard lock(mutex_);
  return insert_waiting(parent->hash);
}

std::vector<Commit> HeldBlocks::commits_of(const Entry* entry, const Place& place) {
  std::vector<Commit> commits{{entry->header, entry->hash, place.first, place.note}};
  if (place.newest != place.first)
    commits.push_back({entry->header, entry->hash, place.newest, place.note});
  return commits;
}

std::vector<Commit> HeldBlocks::commits_in(uint32_t segment) const {
  std::vector<Commit> commits;
  const auto take = [&](const Commit& commit) {
    if (commit.location.segment == segment) commits.push_back(commit);
  };
  std::unique_lock lock(mutex_);
  for (const auto& [parent, commit] : waiting_) take(commit);
  lock.unlock();
  for (size_t number = 0; number < numbers_given(); ++number) {
    const Entry* entry = numbered(number);
    const std::lock_guard briefly(mutex_);
    if (const Place* place = entry ? places_.find(entry) : nullptr)
      std::ranges::for_each(commits_of(entry, *place), take);
  }
  return commits;
}

const Entry* HeldBlocks::held(const Hash& hash) const {
  const Entry* entry = tree_.find(hash);
  return entry && places_.find(entry) ? entry : nullptr;
}

const Entry* HeldBlocks::find(const Hash& hash) const {
  const std::lock_guard lock(mutex_);
  return held(hash);
}

const Entry* HeldBlocks::find_or_base(const Hash& hash) const {
  const Entry* base = base_;
  return hash == base->hash ? base : find(hash);
}

std::optional<uint32_t> HeldBlocks::oldest_segment() const {
  const std::lock_guard lock(mutex_);
  std::optional<uint32_t> oldest;
  const auto keep = [&](Location at) {
    oldest = std::min(oldest.value_or(UINT32_MAX), at.segment);
  };
  places_.for_each([&](const Place& place) { keep(place.first); });
  // Its height is not known, but every descendant of the base is later than this.
  const uint32_t median_time = tree_.median_time(base());
  for (const auto& [parent, commit] : waiting_) {
    if (commit.header.time > median_time) keep(commit.location);
  }
  return oldest;
}

std::optional<Bytes> HeldBlocks::note(const Hash& hash) const {
  const std::lock_guard lock(mutex_);
  const Entry* entry = held(hash);
  return entry ? std::optional(places_.find(entry)->note) : std::nullopt;
}

const Entry* HeldBlocks::numbered(size_t number) const {
  const std::lock_guard lock(mutex_);
  return number < order_.size() && places_.find(order_[number]) ? order_[number] : nullptr;
}

size_t HeldBlocks::numbers_given() const {
  const std::lock_guard lock(mutex_);
  return order_.size();
}

Headers HeldBlocks::share_headers() {
  const std::lock_guard lock(mutex_);
  Headers headers{std::make_shared<const HeaderTree>(std::move(tree_))};
  tree_ = HeaderTree(headers.tree);
  std::vector<const Entry*>& validated = headers.validated;
  validated.reserve(headers.tree->size());
  for (const Entry* old = base_; old != nullptr; old = old->parent) validated.push_back(old);
  std::ranges::reverse(validated);
  std::ranges::copy_if(order_, std::back_inserter(validated), [&](const Entry* entry) {
    return !pruned_ || places_.find(entry) != nullptr;
  });
  return headers;
}

ledger::HeaderVerdict HeldBlocks::check(const ledger::Header& header) const {
  const std::lock_guard lock(mutex_);
  return tree_.check(header, WallTime::max());
}

ledger::BlockContext HeldBlocks::context_after(const Entry* parent) const {
  const std::lock_guard lock(mutex_);
  return {parent->height + 1, tree_.median_time(parent)};
}

ledger::Anchor HeldBlocks::anchor_at(const Entry* entry) const {
  const std::lock_guard lock(mutex_);
  return tree_.anchor_at(entry);
}

std::optional<Location> HeldBlocks::location_of(const Entry* entry) const {
  const std::lock_guard lock(mutex_);
  const Place* place = places_.find(entry);
  return place ? std::optional(place->newest) : std::nullopt;
}

// It may have been pruned or stored again since it was read.
void HeldBlocks::report_damage(const Entry* entry, Location location) const {
  const std::lock_guard lock(mutex_);
  const Place* place = places_.find(entry);
  if (place && place->newest == location) damaged_.insert(entry->hash);
}

std::optional<Bytes> HeldBlocks::read_body(const Entry* entry) const {
  const std::optional<Location> location = location_of(entry);
  if (!location) return std::nullopt;
  std::optional<Bytes> body = log_.read_body(*location);
  if (body && Reader(*body).get<ledger::Header>() == entry->header) return body;
  report_damage(entry, *location);
  return std::nullopt;
}

ledger::BlockPtr HeldBlocks::read_block(const Entry* entry) const {
  std::optional<Bytes> body = read_body(entry);
  return body ? ledger::parse_block(std::move(*body), {}, ledger::kNoWitnessTime).block : nullptr;
}

std::optional<Bytes> HeldBlocks::read_undo(const Entry* entry) const {
  std::unique_lock lock(mutex_);
  const Place* place = places_.find(entry);
  if (!place) return std::nullopt;
  const Location location = place->newest.undo != 0 ? place->newest : place->first;
  lock.unlock();
  return log_.read_undo(location);
}

bool HeldBlocks::is_damaged(const Hash& hash) const {
  const std::lock_guard lock(mutex_);
  return damaged_.contains(hash);
}

std::vector<Hash> HeldBlocks::damaged() const {
  const std::lock_guard lock(mutex_);
  return {damaged_.begin(), damaged_.end()};
}

// Null, with the commit untouched, if its parent is not held.
const Entry* HeldBlocks::insert(Commit& commit) {
  const Hash& parent = commit.header.parent;
  if (parent != best()->hash && parent != base()->hash && !held(parent)) return nullptr;
  const Entry* entry = tree_.add_checked(commit.header, commit.hash);
  if (Place* place = places_.find(entry)) {
    place->newest = commit.location;
    damaged_.erase(entry->hash);
    return entry;
  }
  places_.add(entry, {commit.location, commit.location, std::move(commit.note)});
  order_.push_back(entry);
  if (entry->work > best()->work) best_.store(entry, std::memory_order_release);
  return entry;
}

const Entry* HeldBlocks::add_header(const ledger::Block& block) {
  const std::lock_guard lock(mutex_);
  return tree_.add_checked(block.header(), block.hash());
}

const Entry* HeldBlocks::add(Commit commit) {
  const std::lock_guard lock(mutex_);
  return insert(commit);
}

void HeldBlocks::set_aside(const Entry* entry) {
  for (Commit& commit : commits_of(entry, *places_.find(entry)))
    waiting_.emplace(entry->header.parent, std::move(commit));
}

// Goes up for as long as a height has blocks whose parent is gone.
void HeldBlocks::drop_orphans_from(ledger::Height height, bool may_return) {
  for (bool dropped = true; std::exchange(dropped, false); ++height) {
    for (size_t number = 0; const Entry* entry = tree_.at_height(height, number); ++number) {
      if (!places_.find(entry) || entry->parent == base_ || places_.find(entry->parent)) continue;
      if (may_return) set_aside(entry);
      places_.erase(entry);
      dropped = true;
    }
  }
  std::erase_if(damaged_, [&](const Hash& hash) { return !held(hash); });
}

void HeldBlocks::drop_branch(const Entry* first) {
  const std::lock_guard lock(mutex_);
  places_.erase(first);
  drop_orphans_from(first->height + 1, true);
  const auto dropped = std::ranges::remove_if(order_, [&](auto* e) { return !places_.find(e); });
  order_.erase(dropped.begin(), dropped.end());
  const auto best = std::ranges::max_element(order_, {}, &Entry::work);
  best_ = best != order_.end() ? *best : base();
}

void HeldBlocks::move_base(const Entry* base) {
  const std::lock_guard lock(mutex_);
  base_ = base;
  pruned_ = true;
  places_.erase_below(base->height + 1);
  drop_orphans_from(base->height + 1, false);
}

void HeldBlocks::restart(const OldHeaders& old) {
  const bool at_genesis = old.start.height == 0 && old.headers.empty();
  const std::lock_guard lock(mutex_);
  // From the genesis they may all be reached again.
  for (const Entry* entry : order_) {
    if (at_genesis && places_.find(entry)) set_aside(entry);
  }
  earlier_trees_.push_back(std::exchange(tree_, HeaderTree(params_, old.start)));
  set_base(old);
  places_ = {};
  order_.clear();
  damaged_.clear();
  if (!at_genesis) insert_waiting(base()->hash);
  if (!old.headers.empty()) forget_waiting_below_base();
}

}  // namespace tessera::store
