#include "client/chain/progress.h"

#include <ranges>

#include "client/chain/lineage.h"

namespace tessera::client {
namespace {

using ledger::Entry;
using ledger::HeaderTree;
using ledger::Height;

// Long enough for a short gap to fill, and well within the 5 s in which the tip is owed.
constexpr Duration kWaitForAncestors = 2s;
// A new client's first tip does not wait for more history than this.
constexpr Height kShortHistory = 1000;

const Entry* find(const HeaderTree& tree, const std::optional<ledger::Hash>& hash) {
  return hash ? tree.find(*hash) : nullptr;
}

}  // namespace

Progress::Progress(const HeaderTree& tree, const Options& options, Listener& listener)
    : tree_(tree),
      listener_(listener),
      history_(options.history),
      most_work_(options.memory.confirmed_work),
      gaps_(options.memory) {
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
  if (!owed_from_ || !former_.empty()) return;
  std::ranges::copy_if(memory.lineage, std::back_inserter(former_),
                       [&](const Place& place) { return place.first < owed_from_; });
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
    if (height < tree_.root()->height) {
      owed_from_ = height + 1;
      return;
    }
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

  first_tip_ = find(tree_, first_hash_);
  current_work_ = {};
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
  write(memory, Memory::kMostHeld);
  if (earlier_start_) memory.owed_from = std::min(memory.owed_from, earlier_start_);
  gaps_.save(memory);
  if (owed_from_) {
    memory.lineage = thinned(former_);
  } else if (const Entry* complete = find(tree_, memory.complete)) {
    memory.lineage = lineage_of(*complete);
  }
}

// What was delivered is not delivered again.
void Progress::reload(Memory memory) {
  for (const auto& [place, mark] : marks_) {
    if (mark.held) memory.held.push_back(place.second);
  }
  load(memory);
}

void Progress::restart(bool false_start) {
  Memory memory;
  write(memory, SIZE_MAX);
  if (false_start) {
    former_ = {};
    gaps_ = Gaps({});
    memory.complete.reset();
    memory.owed_from.reset();
  } else if (complete_ != nullptr && !owed_from_ && find(tree_, memory.complete) == nullptr) {
    remember_chain(gap_ != nullptr ? gap_->parent : complete_);
  }
  if (false_start || find(tree_, memory.tip) == nullptr) {
    tip_dropped_ |= has_tip();
    memory.tip.reset();
  }
  reload(std::move(memory));
  listener_.on_root(*tree_.root(), *tip_);
}

void Progress::owe_from(Height height) {
  Memory memory;
  write(memory, SIZE_MAX);
  memory.owed_from = std::min(memory.owed_from.value_or(height), height);
  std::erase_if(former_, [&](const Place& place) { return place.first >= height; });
  has_history_ = false;
  reload(std::move(memory));
}

bool Progress::below_complete(const Entry& entry) const {
  return entry.height <= complete_->height &&
         HeaderTree::ancestor(complete_, entry.height) == &entry;
}

bool Progress::lacks(const Entry& entry) const {
  return complete_ != nullptr && !marks_.contains({entry.height, entry.hash}) &&
         (!below_complete(entry) || (entry.work > tip_->work && lesser_tips_.contains(&entry)));
}

bool Progress::seeks(const Entry& entry) const {
  return gaps_.is_sought(entry.height) && complete_ != nullptr && entry.parent != nullptr &&
         below_complete(entry);
}

bool Progress::is_backlog(const Entry& entry) const {
  return first_tip_ != nullptr && entry.height < first_tip_->height &&
         HeaderTree::ancestor(first_tip_, entry.height) == &entry;
}

ledger::Work Progress::complete_work() const {
  ledger::Work work;
  if (!owed_from_) work = complete_ != nullptr ? complete_->work : tip_->work;
  if (has_history_ && first_tip_ != nullptr) work = std::max(work, current_work_);
  return std::min(work, tip_->work);
}

bool Progress::rooted(const Entry& entry) const {
  const auto found = marks_.find({entry.height, entry.hash});
  return (found != marks_.end() && found->second.rooted) || below_complete(entry);
}

bool Progress::current(const Entry& entry) const {
  const auto found = marks_.find({entry.height, entry.hash});
  return (found != marks_.end() && found->second.current) || is_history(entry);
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
    if (!owed.empty() && leads_to(*owed.front(), &entry)) mark.rooted = mark.current = false;
  }
  for (const Entry* entry : owed) marks_.erase({entry->height, entry->hash});
  return owed;
}

// A relay that is cut off or dead may be heard first, with a tip that the client has long passed.
const Entry* Progress::start_for(const Entry& heard) const {
  if (heard.work >= most_work_) return &heard;
  const Entry* had = has_tip() ? tip_ : tree_.best();
  while (had->parent != nullptr && had->work > most_work_) had = had->parent;
  return had->work > heard.work ? had : &heard;
}

// At the first tip of each tree.
void Progress::begin(const Entry& tip) {
  const bool was_new = is_new();
  if (was_new) {
    has_history_ = history_ > 0;
    first_hash_.reset();
  }
  find_held();
  find_fork(tip);
  // The genesis block is never owed, and the tip always is.
  const Height from = std::max<Height>(
      std::min(owed_from_.value_or(tip.height - std::min(tip.height, history_)), tip.height), 1);
  const Height root = tree_.root()->height;
  complete_ = HeaderTree::ancestor(&tip, std::max(from - 1, root));
  owed_from_ = from <= root ? std::optional(from) : std::nullopt;
  if (was_new) listener_.on_first_debt();
}

std::vector<const Entry*> Progress::on_tip_heard(const Entry& entry) {
  const bool begins = complete_ == nullptr;
  const Entry& start = begins ? *start_for(entry) : entry;
  if (begins) begin(start);
  if (!first_hash_) {
    first_hash_ = start.hash;
    first_tip_ = &start;
  }
  if (entry.work > tip_->work && (below_complete(entry) || precedes_start(entry)) &&
      entry.parent != nullptr) {
    lesser_tips_.insert(&entry);
    const auto mark = marks_.find({entry.height, entry.hash});
    if (precedes_start(entry) && mark != marks_.end() && mark->second.held) move_tip(entry);
  }
  std::vector<const Entry*> hidden = owe_again(entry);
  if (std::exchange(tip_heard_, true)) return hidden;
  settle(marks_.begin());
  for (const auto& [place, mark] : marks_) {
    if (mark.held && mark.entry->work > best_->work && may_be_tip(*mark.entry)) best_ = mark.entry;
    if (!mark.rooted) hidden.push_back(mark.entry->parent);
  }
  if (best_ != tip_) jump_at_ = kLongAgo;
  std::ranges::copy(seek_gaps(UINT32_MAX), std::back_inserter(hidden));
  return hidden;
}

std::vector<const Entry*> Progress::seek_gaps(Height lowest_block) {
  gaps_.seek_from(lowest_block);
  std::vector<const Entry*> ends;
  if (complete_ == nullptr) return ends;
  // A shorter branch has won since, and what comes at those heights is owed anyway.
  if (!owed_from_) gaps_.give_up(complete_->height + 1, UINT32_MAX - 1);
  for (const wire::Range& range : gaps_.sought()) {
    if (const Entry* end = HeaderTree::ancestor(complete_, range.end - 1)) ends.push_back(end);
  }
  return ends;
}

// While the fork is sought, that is lower than what is known to be owed, and ever more so.
std::optional<Height> Progress::wanted_root() const {
  if (!tip_heard_) return std::nullopt;
  if (!owed_from_) {
    const std::vector<wire::Range>& sought = gaps_.sought();
    if (sought.empty() || sought.front().begin > tree_.root()->height) return std::nullopt;
    return sought.front().begin - 1;
  }
  if (former_.empty()) return *owed_from_ - 1;
  const size_t search = wire::kForkWindow + size_t{8} * replaced_;
  const Height known = *owed_from_ - std::min(*owed_from_, former_.front().first);
  return *owed_from_ - 1 - std::min<size_t>({search, known, *owed_from_ - 1});
}

void Progress::report_gap(Height first, Height last) {
  gaps_.add(first, last, tree_.best()->height);
  listener_.on_gap(first, last);
}

void Progress::on_no_older_headers() {
  if (!wanted_root()) return;
  gaps_.give_up(0, tree_.root()->height);
  if (!owed_from_) return;
  former_ = {};
  report_gap(*std::exchange(owed_from_, std::nullopt), tree_.root()->height);
  held_below_root_.clear();
}

bool Progress::precedes_start(const Entry& entry) const {
  return most_work_ == ledger::Work{} && complete_ != nullptr && &entry != complete_ &&
         entry.work <= complete_->work;
}

void Progress::move_tip(const Entry& entry) {
  if (entry.work <= tip_->work) return;
  if (entry.work < most_work_ || (entry.work == most_work_ && tip_dropped_)) return;
  if (!may_be_tip(entry)) return;
  if (precedes_start(entry)) {
    earlier_start_ = HeaderTree::fork_point(&entry, complete_)->height + 1;
    listener_.on_first_debt();
  }
  tip_ = &entry;
  most_work_ = entry.work;
  gaps_.on_tip(entry.height);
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
      continue;
    }
    gaps_.on_held(at->height);
    if (gap_ != nullptr && gap_->height < at->height)
      report_gap(std::exchange(gap_, nullptr)->height, at->height - 1);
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
    if (has_history_ && !next.current) {
      const Entry* parent = next.entry->parent;
      next.current = parent == nullptr || current(*parent) || (!owed_from_ && rooted(*parent));
      if (next.current) current_work_ = std::max(current_work_, next.entry->work);
    }
    next.rooted = next.entry->parent == nullptr || rooted(*next.entry->parent);
    if (next.rooted && next.entry->work > complete_->work) complete_to(*next.entry);
    if (next.held && (next.rooted || next.entry->parent == tip_)) move_tip(*next.entry);
  }
  if (tip_->work >= best_->work) jump_at_ = kNever;
}

void Progress::mark(const Entry& entry, bool held, Instant now) {
  if (seeks(entry)) {
    held ? gaps_.on_held(entry.height) : gaps_.give_up(entry.height, entry.height);
    if (const auto old = marks_.find({entry.height, entry.hash}); old != marks_.end())
      old->second.held |= held;
  }
  if (!lacks(entry)) return;

  if (held && entry.work > best_->work && may_be_tip(entry)) {
    best_ = &entry;
    const bool waits =
        !has_history_ || &entry != first_tip_ || std::min(history_, entry.height) <= kShortHistory;
    jump_at_ = std::min(jump_at_, waits ? now + kWaitForAncestors : now);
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
