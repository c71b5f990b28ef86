#include "slowpath/intake/deep_forks.h"

#include <ranges>

#include "ledger/forks.h"

namespace tessera::slowpath {

using ledger::Anchor;
using ledger::Entry;
using ledger::Header;
using ledger::HeaderTree;
using ledger::HeaderVerdict;

// The header's place after its parent, which is in the tree or loose, if it obeys the rules.
std::optional<Anchor> DeepForks::extend(const Header& header, WallTime now) const {
  const HeaderTree& tree = inventory_.tree();
  const Entry* parent = tree.find(header.parent);
  const Anchor* loose = loose_.find(header.parent);
  if (parent == nullptr && loose == nullptr) return std::nullopt;
  HeaderTree branch(tree.params(), parent != nullptr ? tree.anchor_at(parent) : *loose);
  if (branch.add(header, now) != HeaderVerdict::ok) return std::nullopt;
  return branch.anchor_at(branch.best());
}

// Moves a branch into the tree. Null if part of it was forgotten: it is dropped then, so that the
// next offer does not walk it again.
const Entry* DeepForks::adopt(const Header& end, WallTime now) {
  HeaderTree& tree = inventory_.tree();
  std::vector<Header> branch{end};
  while (const Anchor* loose = loose_.find(branch.back().parent)) {
    const ledger::Hash hash = branch.back().parent;
    branch.push_back(loose->header);
    loose_.erase(hash);
  }
  for (const Header& header : std::views::reverse(branch)) tree.add(header, now);
  return tree.find(end.hash());
}

void DeepForks::note_rival(const Anchor& end) {
  const Entry& tip = inventory_.tip();
  const auto is_far = [&](const ledger::Work& work) {
    return ledger::blocks_behind(work, tip) > wire::kForkWindow;
  };
  if (is_far(end.work) || !ledger::comparable_work(end.header, tip.header)) return;
  ledger::Hash below = end.header.parent;
  while (const Anchor* loose = loose_.find(below)) below = loose->header.parent;
  const Entry* base = inventory_.tree().find(below);
  if (base == nullptr) return;
  std::erase_if(rivals_, [&](const auto& each) { return is_far(each.second); });
  ledger::Work& most = rivals_[HeaderTree::fork_point(base, &tip)->height];
  most = std::max(most, end.work);
}

bool DeepForks::leads_to_more_work(const Entry& entry) {
  const Entry& tip = inventory_.tip();
  if (entry.work > tip.work &&
      HeaderTree::fork_point(&entry, &tip)->height + wire::kForkWindow < tip.height) {
    promising_ = &entry;
  }
  return promising_ != nullptr && promising_->work > tip.work &&
         HeaderTree::ancestor(promising_, entry.height) == &entry;
}

bool DeepForks::defers(const Header& header, const ledger::Hash& hash, const Party& party,
                       WallTime now) {
  const Entry& tip = inventory_.tip();
  const Entry* parent = inventory_.tree().find(header.parent);
  const bool in_window = parent != nullptr && parent->height + wire::kForkWindow >= tip.height;
  if (in_window && inventory_.validated(*parent)) return false;

  const Entry* entry = inventory_.tree().find(hash);
  if (entry == nullptr) {
    const std::optional<Anchor> place = extend(header, now);
    if (!place) return false;
    const bool is_cheap = inventory_.tree().params().difficulty == ledger::Difficulty::validator &&
                          !ledger::comparable_work(header, tip.header);
    // One IPv6 allocation has enough networks to leave each only three headers.
    const wire::Network owner =
        (party.network & wire::kIpv4Network) != 0 ? party.network : party.allocation;
    if ((is_cheap || !in_window) && place->work <= tip.work) {
      if (loose_.find(hash) == nullptr) note_rival(*place);
      loose_.add(hash, *place, owner);
      return true;
    }
    if (std::exchange(overtaken_, &tip) != &tip) overtakers_.clear();
    if (is_cheap && !overtakers_.insert(owner).second &&
        place->work <= inventory_.tree().best()->work)
      return true;
    entry = adopt(header, now);
    if (entry == nullptr) return true;
  }
  return !leads_to_more_work(*entry) && entry->parent->height + wire::kForkWindow < tip.height;
}

}  // namespace tessera::slowpath
