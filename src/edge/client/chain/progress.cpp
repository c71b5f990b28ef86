#include "client/chain/progress.h"

#include <ranges>

namespace tessera::client {
namespace {

using ledger::Entry;
using ledger::HeaderTree;
using ledger::Height;

// Long enough for a short gap to fill, and well within the 5 s in which the tip is owed.
constexpr Duration kWaitForAncestors = 2s;

const Entry* find(const HeaderTree& tree, const std::optional<ledger::Hash>& hash) {
  return hash ? tree.find(*hash) : nullptr;
}

}  // namespace

Progress::Progress(const HeaderTree& tree, const Options& options, Listener& listener)
    : tree_(tree),
      listener_(listener),
      history_(options.history),
      most_work_(options.memory.confirmed_work) {
  Memory memory = options.memory;
  // The tree is not that of the stored headers, whose heights and work are one relay's claim. What
  // was delivered from them counts if its hashes turn up in the true chain.
  if (memory.provisional && options.headers) {
    const Entry* complete = find(*options.headers, memory.complete ? memory.complete : memory.tip);
    if (complete != nullptr && memory.owed_from.value_or(UINT32_MAX) > complete->height) {
      remember_chain(complete);
      memory.owed_from = complete->height + 1;
    }
    if (memory.tip) memory.held.push_back(*memory.tip);
    memory.tip = memory.complete = std::nullopt;
  }
  load(memory);
}

void Progress::remember_chain(const Entry* complete) {
  former_.clear();
  replaced_ = 0;
  for (const Entry* at = complete; at != nullptr; at = at->parent) {
    former_.emplace_back(at->height, at->hash);
  }
  std::ranges::reverse(former_);
}

// Goes down the former chain as far as the tree can tell.
void Progress::find_fork(const Entry& tip) {
  for (; !former_.empty(); former_.pop_back(), ++replaced_) {
    const auto& [height, hash] = former_.back();
    const Entry* entry = tree_.find(hash);
    if (entry != nullptr && HeaderTree::ancestor(&tip, entry->height) == entry) {
      owed_from_ = entry->height + 1;
      former_ = {};
      return;
    }
    if (height < tree_.root()->height) return;
    owed_from_ = height;
  }
}

void Progress::find_held() {
  std::erase_if(held_below_root_, [&](const ledger::Hash& hash) {
    const Entry* entry = tree_.find(hash);
    if (entry != nullptr) marks_[{entry->height, hash}] = {entry, true};
    return entry != nullptr || !owed_from_;
  });
}

void Progress::load(const Memory& memory) {
  const Entry* tip = find(tree_, memory.tip);
  best_ = tip_ = tip != nullptr ? tip : tree_.root();
  if (tip != nullptr) most_work_ = std::max(most_work_, tip->work);
  owed_from_ = memory.owed_from;
  complete_ = memory.complete || owed_from_ ? find(tree_, memory.complete) : tip;
  if (complete_ == nullptr && !owed_from_ && memory.complete) complete_ = tree_.root();
  if (complete_ != nullptr && owed_from_ > complete_->height) owed_from_.reset();
  if (owed_from_) complete_ = nullptr;

  marks_.clear();
  held_below_root_ = memory.held;
  find_held();
  lesser_tips_.clear();
  gap_ = nullptr;
  forgotten_ = 0;
  tip_heard_ = false;
  jump_at_ = kNever;
}

void Progress::write(Memory& memory, size_t most_held) const {
  if (has_tip()) memory.tip = tip_->hash;
  memory.confirmed_work = most_work_;
  memory.owed_from = owed_from_;
  // A gap that has not been reported yet is found again.
  if (const Entry* complete = gap_ != nullptr ? gap_->parent : complete_) {
    memory.complete = complete->hash;
    memory.owed_from = owed_from_.value_or(complete->height + 1);
  }
  for (const auto& [place, mark] : std::views::reverse(marks_)) {
    if (memory.held.size() == most_held) return;
    const bool implied = complete_ != nullptr && !owed_from_ && below_complete(*mark.entry);
    if (mark.held && !implied) memory.held.push_back(place.second);
  }
  const size_t more = std::min(held_below_root_.size(), most_held - memory.held.size());
  std::copy_n(held_below_root_.begin(), more, std::back_inserter(memory.held));
}

void Progress::save(Memory& memory) const {
  // The former chain is not stored. Its newest blocks are owed again instead, and count as held.
  for (const auto& [height, hash] :
       former_ | std::views::reverse | std::views::take(wire::kForkWindow)) {
    memory.held.push_back(hash);
  }
  const auto doubted = static_cast<Height>(memory.held.size());
  write(memory, Memory::kMostHeld);
  if (memory.owed_from) *memory.owed_from -= std::min(*memory.owed_from, doubted);
}

void Progress::restart(bool false_start) {
  Memory memory;
  write(memory, SIZE_MAX);
  if (false_start) {
    former_ = {};
    memory.complete.reset();
    memory.owed_from.reset();
  } else if (complete_ != nullptr && !owed_from_ && find(tree_, memory.complete) == nullptr) {
    remember_chain(gap_ != nullptr ? gap_->parent : complete_);
  }
  // What was delivered from the old tree is not delivered again from the new.
  for (const auto& [place, mark] : marks_) {
    if (mark.held) memory.held.push_back(place.second);
  }
  if (false_start || find(tree_, memory.tip) == nullptr) {
    tip_dropped_ |= has_tip();
    memory.tip.reset();
  }
  load(memory);
  listener_.on_root(*tree_.root(), *tip_);
}

bool Progress::below_complete(const Entry& entry) const {
  return entry.height <= complete_->height &&
         HeaderTree::ancestor(complete_, entry.height) == &entry;
}

bool Progress::lacks(const Entry& entry) const {
  return complete_ != nullptr && !marks_.contains({entry.height, entry.hash}) &&
         (!below_complete(entry) || (entry.work > tip_->work && lesser_tips_.contains(&entry)));
}

ledger::Work Progress::complete_work() const {
  if (complete_ == nullptr || complete_->height + 1 < history_below_) return tip_->work;
  return owed_from_ ? ledger::Work{} : std::min(complete_->work, tip_->work);
}

bool Progress::rooted(const Entry& entry) const {
  const auto found = marks_.find({entry.height, entry.hash});
  return (found != marks_.end() && found->second.rooted) || below_complete(entry);
}

// A side block that no relay had may be there now that its branch wins.
std::vector<const Entry*> Progress::owe_again(const Entry& tip) {
  const auto leads_to = [](const Entry& entry, const Entry* end) {
    return HeaderTree::ancestor(end, entry.height) == &entry;
  };
  std::vector<const Entry*> owed;
  if (tip.work <= best_->work || leads_to(*best_, &tip)) return owed;
  for (auto& [place, mark] : marks_) {
    const Entry& entry = *mark.entry;
    if (!mark.held && leads_to(entry, &tip) && !leads_to(entry, best_) && !below_complete(entry))
      owed.push_back(&entry);
    if (!owed.empty() && leads_to(*owed.front(), &entry)) mark.rooted = false;
  }
  for (const Entry* entry : owed) marks_.erase({entry->height, entry->hash});
  return owed;
}

std::vector<const Entry*> Progress::on_tip_heard(const Entry& entry) {
  if (complete_ == nullptr) {
    if (is_new() && history_ > 0) history_below_ = entry.height;
    find_held();
    find_fork(entry);
    // The genesis block is never owed, and the tip always is.
    const Height from = std::max<Height>(
        std::min(owed_from_.value_or(entry.height - std::min(entry.height, history_)),
                 entry.height),
        1);
    const Height root = tree_.root()->height;
    complete_ = HeaderTree::ancestor(&entry, std::max(from - 1, root));
    owed_from_ = from <= root ? std::optional(from) : std::nullopt;
  } else if (entry.work > tip_->work && below_complete(entry) && entry.parent != nullptr) {
    lesser_tips_.insert(&entry);
  }
  std::vector<const Entry*> hidden = owe_again(entry);
  if (std::exchange(tip_heard_, true)) return hidden;
  settle(marks_.begin());
  for (const auto& [place, mark] : marks_) {
    if (mark.held && mark.entry->work > best_->work) best_ = mark.entry;
    if (!mark.rooted) hidden.push_back(mark.entry->parent);
  }
  if (best_ != tip_) jump_at_ = kLongAgo;
  return hidden;
}

// While the fork is sought, that is lower than what is known to be owed, and ever more so.
std::optional<Height> Progress::wanted_root() const {
  if (!tip_heard_ || !owed_from_) return std::nullopt;
  const size_t search = former_.empty() ? 0 : wire::kForkWindow + size_t{8} * replaced_;
  return *owed_from_ - 1 -
         static_cast<Height>(std::min({search, former_.size(), size_t{*owed_from_ - 1}}));
}

void Progress::on_no_older_headers() {
  if (!wanted_root()) return;
  former_ = {};
  listener_.on_gap(*std::exchange(owed_from_, std::nullopt), tree_.root()->height);
  held_below_root_.clear();
}

void Progress::move_tip(const Entry& entry) {
  if (entry.work <= tip_->work) return;
  if (entry.work < most_work_ || (entry.work == most_work_ && tip_dropped_)) return;
  tip_ = &entry;
  most_work_ = entry.work;
  listener_.on_tip(entry);
}

// Reports each run of blocks on the way that were not to be had, once it has ended.
void Progress::complete_to(const Entry& entry) {
  std::vector<const Entry*> path;
  for (const Entry* at = &entry; !below_complete(*at); at = at->parent) path.push_back(at);
  for (const Entry* at : std::views::reverse(path)) {
    const auto found = marks_.find({at->height, at->hash});
    if (found != marks_.end() && !found->second.held) {
      if (gap_ == nullptr || at->height < gap_->height) gap_ = at;
    } else if (gap_ != nullptr && gap_->height < at->height) {
      listener_.on_gap(std::exchange(gap_, nullptr)->height, at->height - 1);
    }
  }
  // A new client never fetches the block that it started from, so the chain must be able to return
  // to that branch without it.
  if (!path.empty() && path.back()->parent != complete_)
    marks_.try_emplace({complete_->height, complete_->hash}, Mark{complete_, true, true});
  complete_ = &entry;
}

void Progress::settle(Marks::iterator from) {
  for (; from != marks_.end(); ++from) {
    Mark& next = from->second;
    if (next.rooted) continue;
    next.rooted = next.entry->parent == nullptr || rooted(*next.entry->parent);
    if (next.rooted && next.entry->work > complete_->work) complete_to(*next.entry);
    if (next.held && (next.rooted || next.entry->parent == tip_)) move_tip(*next.entry);
  }
  if (tip_->work >= best_->work) jump_at_ = kNever;
}

void Progress::mark(const Entry& entry, bool held, Instant now) {
  if (!lacks(entry)) return;

  if (held && entry.work > best_->work) {
    best_ = &entry;
    jump_at_ = std::min(jump_at_, now + kWaitForAncestors);
  }
  settle(marks_.try_emplace({entry.height, entry.hash}, Mark{&entry, held}).first);
  if (owed_from_) return;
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
  if (now >= jump_at_) {
    jump_at_ = kNever;
    move_tip(*best_);
  }
  return jump_at_;
}

}  // namespace tessera::client
