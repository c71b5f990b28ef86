#include "client/chain/deliveries.h"

#include <cassert>
#include <ranges>

namespace tessera::client {

namespace {

using ledger::Entry;
using ledger::HeaderTree;
using ledger::Height;
using Chain = std::vector<Deliveries::Place>;

// Each of the newest kForkWindow blocks is named, then ever fewer: about 125 for a week. `named`
// has the highest first.
Height next_to_name(const Chain& named) {
  const Height last = named.back().first;
  const Height depth = named.front().first - last;
  return last - std::min<Height>(last, depth < wire::kForkWindow ? 1 : depth / 4);
}

// Goes on down from `named` through `older`, whose lowest is always kept. Returns the lowest first.
Chain continued(Chain named, const Chain& older) {
  for (const Deliveries::Place& place : std::views::reverse(older)) {
    if (!named.empty() && place.first >= named.back().first) continue;
    if (named.empty() || place.first <= next_to_name(named) || &place == &older.front())
      named.push_back(place);
  }
  std::ranges::reverse(named);
  return named;
}

}  // namespace

bool Deliveries::Values::are_sound() const {
  if (!start) return settled.empty() && gaps.empty();
  const auto unordered = std::ranges::adjacent_find(settled, std::greater_equal(), &Place::first);
  return *start > 0 && unordered == settled.end() &&
         (gaps.empty() || gaps.ranges().front().begin >= *start);
}

void Deliveries::check() const { assert(values_.are_sound()); }

Deliveries Deliveries::up_to(const HeaderTree& tree, const Entry& top, const ledger::Work& floor) {
  Deliveries record({.floor = std::max(floor, top.work), .start = tree.root()->height + 1});
  record.name_chain(top);
  return record;
}

Deliveries Deliveries::to_store() const {
  Values kept{values_.floor, values_.start,     continued({}, values_.settled), {},
              values_.gaps,  values_.gaps_until};
  for (const Place& block : values_.blocks | std::views::reverse | std::views::take(kMostStored))
    kept.blocks.insert(kept.blocks.begin(), block);
  if (const auto& runs = values_.gaps.ranges(); runs.size() > kMostStored)
    kept.gaps.add({runs.front().begin, runs[runs.size() - kMostStored].end});
  return Deliveries(std::move(kept));
}

const Entry* Deliveries::last_settled(const HeaderTree& tree) const {
  const Chain& named = values_.settled;
  if (named.empty()) return nullptr;
  if (const Entry* top = tree.find(named.back().second)) return top;
  const auto beyond = std::ranges::partition_point(named, [&](const Place& place) {
    return place.first < tree.root()->height || tree.find(place.second) != nullptr;
  });
  return beyond != named.begin() ? tree.find(std::prev(beyond)->second) : nullptr;
}

bool Deliveries::is_settled(const HeaderTree& tree, const Entry& entry) const {
  return HeaderTree::ancestor(last_settled(tree), entry.height) == &entry;
}

const Deliveries::Place* Deliveries::highest_below(Height height) const {
  const auto above = std::ranges::lower_bound(values_.settled, height, {}, &Place::first);
  return above != values_.settled.begin() ? &*std::prev(above) : nullptr;
}

bool Deliveries::forks_below_all_names(const HeaderTree& tree) const {
  return !values_.settled.empty() && values_.settled.front().first >= tree.root()->height &&
         tree.best()->work >= values_.floor && last_settled(tree) == nullptr;
}

// For a tree that has no named block. Those above its root are of another branch, then.
Height Deliveries::first_unplaced(const HeaderTree& tree) const {
  if (const Place* below = highest_below(tree.root()->height)) return below->first + 1;
  Height lowest = values_.settled.empty() ? UINT32_MAX : values_.settled.front().first;
  if (forks_below_all_names(tree)) lowest -= std::min(lowest, kDeepestFork);
  return std::min(values_.start.value_or(UINT32_MAX), std::max<Height>(lowest, 1));
}

Height Deliveries::first_unsettled(const HeaderTree& tree, const Entry& top) const {
  const Entry* last = last_settled(tree);
  return last != nullptr ? HeaderTree::fork_point(last, &top)->height + 1
                         : std::min(first_unplaced(tree), top.height + 1);
}

bool Deliveries::was_delivered(const HeaderTree& tree, const Entry& entry) const {
  return values_.blocks.contains({entry.height, entry.hash}) ||
         (entry.height >= values_.start && !values_.gaps.contains(entry.height) &&
          is_settled(tree, entry));
}

bool Deliveries::owes(const HeaderTree& tree, const Entry& entry) const {
  if (entry.parent == nullptr || values_.blocks.contains({entry.height, entry.hash})) return false;
  const Entry* last = last_settled(tree);
  // A tree that has yet to reach the floor may lack the headers that lead to the settled block.
  if (!values_.settled.empty() && tree.best()->work < values_.floor &&
      tree.find(values_.settled.back().second) == nullptr) {
    return false;
  }
  return last != nullptr ? !is_settled(tree, entry) : entry.height >= first_unplaced(tree);
}

// While the fork is sought, that is lower than what is known to be owed, and ever more so.
std::optional<Height> Deliveries::wanted_root(const HeaderTree& tree) const {
  const Height from = first_unplaced(tree);
  if (last_settled(tree) != nullptr || from > tree.root()->height) return std::nullopt;
  if (highest_below(from) == nullptr) return from - 1;
  const uint64_t replaced = values_.settled.back().first - (from - 1);
  const Height named = from - 1 - values_.settled.front().first;
  return from - 1 - std::min<uint64_t>(wire::kForkWindow + 8 * replaced, named);
}

void Deliveries::name_chain(const Entry& top, bool sparsely) {
  Chain named;
  for (const Entry* at = &top;;) {
    named.emplace_back(at->height, at->hash);
    if (at->parent == nullptr) break;
    const Height next = sparsely ? next_to_name(named) : at->height - 1;
    while (at->parent != nullptr && at->height > next)
      at = at->skip != nullptr && at->skip->height >= next ? at->skip : at->parent;
  }
  values_.settled = continued(std::move(named), values_.settled);
}

void Deliveries::name_all(const HeaderTree& old) {
  const Entry* top = values_.settled.empty() ? nullptr : old.find(values_.settled.back().second);
  if (top != nullptr) name_chain(*top, false);
}

void Deliveries::owe_from(const Entry* top, Height height) {
  height = std::max<Height>(height, 1);
  values_.start = std::min(values_.start.value_or(height), height);
  std::erase_if(values_.settled, [&](const Place& place) { return place.first >= height; });
  values_.gaps.remove({height, UINT32_MAX});
  if (const Entry* below = HeaderTree::ancestor(top, height - 1)) name_chain(*below);
}

// A block may have come before the tree showed that it is of the settled chain.
void Deliveries::fill_gaps(const HeaderTree& tree) {
  for (const wire::Range& gap : std::vector(values_.gaps.ranges())) {
    for (auto it = values_.blocks.lower_bound({gap.begin, {}});
         it != values_.blocks.end() && it->first < gap.end; ++it) {
      const Entry* entry = tree.find(it->second);
      if (entry != nullptr && is_settled(tree, *entry))
        values_.gaps.remove({it->first, it->first + 1});
    }
  }
}

// The settled chain ends below this height now, but what was delivered of it remains so.
void Deliveries::leave_branch(const HeaderTree& tree, Height from) {
  for (const Entry* at = last_settled(tree); at != nullptr && at->height >= from; at = at->parent) {
    if (was_delivered(tree, *at)) add(*at);
  }
  owe_from(nullptr, from);
}

std::vector<wire::Range> Deliveries::settle(const HeaderTree& tree, const Entry& top,
                                            const transfer::RangeSet& given_up) {
  fill_gaps(tree);
  if (!has_begun() || top.work < values_.floor) return {};
  const Height from = first_unsettled(tree, top);
  Height next = from;
  std::vector<wire::Range> gaps;
  if (const wire::Range headless{from, tree.root()->height + 1}; from < headless.end) {
    if (!given_up.contains(headless)) return {};
    next = gaps.emplace_back(headless).end;
  }
  for (auto it = values_.blocks.lower_bound({next, {}}); it != values_.blocks.end(); ++it) {
    const auto& [height, hash] = *it;
    if (height > top.height || (height > next && !given_up.contains({next, height}))) break;
    if (HeaderTree::ancestor(&top, height)->hash != hash) continue;
    if (height > next) gaps.push_back({next, height});
    next = height + 1;
  }
  if (next == from) return {};

  leave_branch(tree, from);
  name_chain(*HeaderTree::ancestor(&top, next - 1));
  if (top.height > values_.gaps_until) values_.gaps = {};
  for (const wire::Range& gap : gaps) values_.gaps.add(gap);
  if (!gaps.empty()) values_.gaps_until = tree.best()->height + kWeekOfHeights;
  const Place oldest{next - std::min(next, kWeekOfHeights), {}};
  values_.blocks.erase(values_.blocks.begin(), values_.blocks.lower_bound(oldest));
  return gaps;
}

}  // namespace tessera::client
