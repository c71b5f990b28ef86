#include "client/progress.h"

namespace tessera::client {
namespace {

using ledger::Entry;
using ledger::HeaderTree;

// Long enough for a short gap to fill, and well within the 5 s in which the tip is owed.
constexpr Duration kWaitForAncestors = 2s;

const Entry* find(const HeaderTree& tree, const std::optional<ledger::Hash>& hash,
                  const Entry* otherwise) {
  const Entry* entry = hash ? tree.find(*hash) : nullptr;
  return entry != nullptr ? entry : otherwise;
}

}  // namespace

Progress::Progress(const HeaderTree& tree, const Options& options, Listener& listener)
    : tree_(tree),
      listener_(listener),
      history_(options.history),
      tip_(find(tree, options.memory.tip, tree.root())),
      best_(tip_),
      complete_(find(tree, options.memory.complete, find(tree, options.memory.tip, nullptr))) {
  marks_[{tip_->height, tip_->hash}] = {.entry = tip_, .held = true, .rooted = tip_ == tree.root()};
  // A tip that went ahead of its ancestors is fetched again, so that they are.
  if (complete_ != nullptr && !below_complete(*tip_)) marks_.clear();
}

bool Progress::below_complete(const Entry& entry) const {
  return entry.height <= complete_->height &&
         HeaderTree::ancestor(complete_, entry.height) == &entry;
}

bool Progress::lacks(const Entry& entry) const {
  return complete_ != nullptr && !marks_.contains({entry.height, entry.hash}) &&
         (!below_complete(entry) || (entry.work > tip_->work && lesser_tips_.contains(&entry)));
}

bool Progress::rooted(const Entry& entry) const {
  const auto found = marks_.find({entry.height, entry.hash});
  return (found != marks_.end() && found->second.rooted) || below_complete(entry);
}

void Progress::on_tip_heard(const Entry& entry) {
  if (complete_ != nullptr) {
    if (entry.work > tip_->work && below_complete(entry)) lesser_tips_.insert(&entry);
    return;
  }
  const uint64_t depth = uint64_t{history_} + 1;
  const bool all = entry.height - tree_.root()->height <= depth;
  complete_ = all ? tree_.root() : HeaderTree::ancestor(&entry, entry.height - history_ - 1);
}

void Progress::move_tip(const Entry& entry) {
  if (entry.work <= tip_->work) return;
  tip_ = &entry;
  if (tip_->work >= best_->work) jump_at_ = kNever;
  listener_.on_tip(entry);
}

void Progress::mark(const Entry& entry, bool held, Instant now) {
  if (!lacks(entry)) return;

  if (held && entry.work > best_->work) {
    best_ = &entry;
    jump_at_ = std::min(jump_at_, now + kWaitForAncestors);
  }
  auto at = marks_.try_emplace({entry.height, entry.hash}, Mark{&entry, held}).first;
  for (; at != marks_.end(); ++at) {
    Mark& next = at->second;
    if (next.rooted) continue;
    next.rooted = rooted(*next.entry->parent);
    if (next.rooted && next.entry->work > complete_->work) complete_ = next.entry;
    if (next.held && (next.rooted || next.entry->parent == tip_)) move_tip(*next.entry);
  }
  // Only what `complete_` stands for is forgotten. A side block is one in a hundred, and a mark is
  // smaller than its header.
  forgotten_ = std::max(forgotten_, marks_.begin()->first.first);
  for (; forgotten_ + 2 * wire::kForkWindow < complete_->height; ++forgotten_) {
    const Entry* old = HeaderTree::ancestor(complete_, forgotten_);
    if (old != nullptr) marks_.erase({old->height, old->hash});
  }
}

void Progress::on_held(const Entry& entry, Instant now) { mark(entry, true, now); }

void Progress::on_unavailable(const Entry& entry, Instant now) { mark(entry, false, now); }

Instant Progress::advance(Instant now) {
  if (now >= jump_at_) move_tip(*best_);
  return jump_at_;
}

void Progress::save(Memory& memory) const {
  if (tip_ != tree_.root()) memory.tip = tip_->hash;
  if (complete_ != nullptr) memory.complete = complete_->hash;
}

}  // namespace tessera::client
