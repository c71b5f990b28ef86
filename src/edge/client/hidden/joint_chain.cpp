#include "client/hidden/joint_chain.h"

#include <algorithm>
#include <ranges>

namespace tessera::client {
namespace {

using ledger::Entry;
using ledger::HeaderTree;

// Adds those of `from` that descend from an entry of `to`.
void graft(HeaderTree& to, const HeaderTree& from) {
  for (const Entry* entry : from.entries_from(std::max(from.root()->height, to.root()->height))) {
    if (to.find(entry->hash) == nullptr) to.add_checked(entry->header, entry->hash);
  }
}

HeaderTree copy_of(const HeaderTree& tree) {
  HeaderTree copy(tree.params(), tree.anchor_at(tree.root()));
  graft(copy, tree);
  return copy;
}

}  // namespace

JointChain::JointChain(const Client& own, const Options& options, Listener& listener)
    : own_(own),
      listener_(listener),
      forgets_(options.kept_heights > 0),
      tree_(options.headers && options.headers->root() == own.headers().root()
                ? HeaderTree(options.headers)
                : copy_of(own.headers())),
      tip_(own.tip().hash),
      tip_work_(own.memory().confirmed_work),
      has_tip_(own.tip().parent != nullptr) {
  const Memory memory = own.memory();
  for (const ledger::Hash& block : memory.held) {
    if (const Entry* entry = tree_.find(block)) had_.add(*entry);
  }
  const Entry* complete = memory.complete ? tree_.find(*memory.complete) : nullptr;
  if (complete != nullptr && !memory.owed_from) on_complete(*complete);
}

void JointChain::on_complete(const Entry& entry) {
  if (entry.work <= complete_work_ || entry.work > tip_work_ || entry.parent == nullptr) return;
  complete_ = entry.hash;
  complete_work_ = entry.work;
}

void JointChain::extend_complete() {
  const Entry* at = tree_.find(complete_);
  if (at == nullptr) return;
  for (at = HeaderTree::fork_point(at, &tip()); at != &tip();) {
    at = HeaderTree::ancestor(&tip(), at->height + 1);
    if (!had_.places().contains({at->height, at->hash})) return;
    on_complete(*at);
  }
}

const Entry& JointChain::tip() const {
  const Entry* tip = tree_.find(tip_);
  return tip != nullptr ? *tip : *tree_.root();
}

// With its ancestors. Null if none of them is in the tree.
const Entry* JointChain::add(const Entry& entry) {
  std::vector<const Entry*> lacking;
  for (const Entry* at = &entry; tree_.find(at->hash) == nullptr; at = at->parent) {
    if (at->height <= tree_.root()->height) return nullptr;
    lacking.push_back(at);
    if (tree_.find(at->header.parent) != nullptr) break;
    if (at->parent == nullptr) return nullptr;
  }
  for (const Entry* at : std::views::reverse(lacking))
    listener_.on_header(*tree_.add_checked(at->header, at->hash));
  return tree_.find(entry.hash);
}

const Entry& JointChain::joined(const Client& from, const Entry& entry) {
  const Entry* found = add(entry);
  if (found != nullptr && found != tree_.root()) return *found;
  take_root_of(from.headers());
  return *tree_.find(entry.hash);
}

void JointChain::take_root_of(const HeaderTree& tree) {
  HeaderTree old = std::exchange(tree_, copy_of(tree));
  graft(tree_, old);
  listener_.on_root(*tree_.root(), tip());
  if (!forgets_) return old_trees_.push_back(std::move(old));
  listener_.on_forgotten(std::make_shared<const HeaderTree>(std::move(old)));
}

// A hidden client's newer root would only take from the user headers that it may still need.
void JointChain::on_root(const Client& from) {
  if (&from == &own_ || from.headers().root()->height < tree_.root()->height)
    take_root_of(from.headers());
}

void JointChain::on_header(const Entry& entry) {
  if (tree_.find(entry.header.parent) != nullptr) add(entry);
}

void JointChain::on_tip_announced(const Client& from, const Entry& entry) {
  if (entry.work <= std::max(announced_work_, tip_work_)) return;
  announced_work_ = entry.work;
  listener_.on_tip_announced(joined(from, entry));
}

void JointChain::on_block(const Client& from, const ledger::BlockPtr& block, const Entry& entry) {
  const bool is_new = had_.add(entry);
  if (requested_.erase(entry.hash) > 0 || is_new) listener_.on_block(block, joined(from, entry));
}

void JointChain::on_tip(const Client& from, const Entry& entry) {
  if (entry.work < tip_work_ || (entry.work == tip_work_ && has_tip_)) return;
  has_tip_ = true;
  const Entry& tip = joined(from, entry);
  tip_ = tip.hash;
  tip_work_ = tip.work;
  listener_.on_tip(tip);
}

void JointChain::on_unavailable(const Entry& entry) {
  const Entry* found = tree_.find(entry.hash);
  if (requested_.erase(entry.hash) > 0 && found != nullptr) listener_.on_unavailable(*found);
}

transfer::RangeSet JointChain::lacking(const Entry& top, ledger::Height first,
                                       ledger::Height last) const {
  transfer::RangeSet heights({first, last + 1});
  const Delivered::Places& all = had_.places();
  for (auto had = all.lower_bound({first, {}}); had != all.end() && had->first <= last; ++had) {
    const Entry* on_chain = HeaderTree::ancestor(&top, had->first);
    if (on_chain == nullptr || on_chain->hash == had->second)
      heights.remove({had->first, had->first + 1});
  }
  return heights;
}

Memory JointChain::memory(const Memory& record) const {
  Memory memory = own_.memory();
  memory.take_record_of(record);
  if (tip().parent != nullptr) memory.tip = tip_;
  memory.confirmed_work = std::max(memory.confirmed_work, tip_work_);
  const std::set<ledger::Hash> listed(memory.held.begin(), memory.held.end());
  for (const auto& [height, hash] : std::views::reverse(had_.places())) {
    if (memory.held.size() >= Memory::kMostHeld) break;
    if (!listed.contains(hash)) memory.held.push_back(hash);
  }
  return memory;
}

}  // namespace tessera::client
