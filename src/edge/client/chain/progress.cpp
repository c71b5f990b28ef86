#include "client/chain/progress.h"

#include <deque>
#include <ranges>

namespace tessera::client {
namespace {

using ledger::Entry;
using ledger::HeaderTree;
using ledger::Height;

// Long enough for a short gap to fill, and well within the 5 s in which the tip is owed.
constexpr Duration kWaitForAncestors = 2s;
// A new client's first tip does not wait for more history than this.
constexpr Height kShortHistory = 1000;

bool leads_to(const Entry& entry, const Entry* top) {
  return HeaderTree::ancestor(top, entry.height) == &entry;
}

}  // namespace

Progress::Progress(const HeaderTree& tree, const Options& options, Listener& listener)
    : tree_(tree),
      listener_(listener),
      history_(options.history),
      may_leap_(!options.catch_up),
      record_(options.memory.record),
      verdicts_{.given_up = record_.values().gaps} {
  if (const Entry* tip = find(options.memory.tip)) {
    tip_hash_ = tip->hash;
    had_tip_ = tip->work >= record_.values().floor;  // A full disk may have kept only the floor.
    record_.raise_floor(tip->work);
    if (!record_.has_begun()) record_ = Deliveries::up_to(tree, *tip, record_.values().floor);
  }
  read_tree();
  count_anew();
}

const Entry* Progress::find(const std::optional<ledger::Hash>& hash) const {
  return hash ? tree_.find(*hash) : nullptr;
}

void Progress::read_tree() {
  const Entry* tip = find(tip_hash_);
  best_ = tip_ = tip != nullptr ? tip : tree_.root();
  first_ = find(first_hash_);
  aim_ = current_ = settled_ = nullptr;
  lost_sides_.clear();
  has_sought_fork_ = false;
}

// An old tip from a relay that lags has promised the user nothing while no block has come of it.
void Progress::on_tree_replaced(const HeaderTree& old) {
  record_.name_all(old);
  if (is_new_ && record_.values().blocks.empty() && find(first_hash_) == nullptr) {
    record_ = Deliveries({.floor = record_.values().floor});
    first_hash_.reset();
  }
  read_tree();
  listener_.on_root(*tree_.root(), *tip_);
  if (const Entry* aim = find(aim_hash_); aim != nullptr && record_.has_begun()) aim_at(*aim);
  count_anew();
}

bool Progress::lacks(const Entry& entry) const {
  const bool is_due =
      record_.owes(tree_, entry) || (entry.work > tip_->work && early_tips_.contains(entry.hash) &&
                                     !record_.was_delivered(tree_, entry));
  if (!is_due) return false;
  if (seeks_fork() && entry.height < record_.values().settled.front().first &&
      !early_tips_.contains(entry.hash))
    return false;
  if (leads_to(entry, aim_)) return !verdicts_.given_up.contains(entry.height);
  // What came before a new client's start does not become its due by being replaced.
  return !lost_sides_.contains(entry.hash) &&
         !(entry.height < chosen_start_ && is_backlog(entry) && entry.work <= tip_->work);
}

bool Progress::seeks(const Entry& entry) const {
  return verdicts_.sought.contains(entry.height) && entry.parent != nullptr &&
         leads_to(entry, aim_);
}

bool Progress::is_backlog(const Entry& entry) const {
  return &entry != first_ && leads_to(entry, first_);
}

// A relay that is cut off or dead may be heard first, with a tip that the client has long passed.
void Progress::begin(const Entry& heard) {
  const ledger::Work& floor = record_.values().floor;
  const Entry* had = tree_.best();
  while (heard.work < floor && had->parent != nullptr && had->work > floor) had = had->parent;
  first_ = heard.work < floor && had->work > heard.work ? had : &heard;
  first_hash_ = first_->hash;
  if (record_.has_begun()) return;
  is_new_ = true;
  chosen_start_ = first_->height - std::min(first_->height, history_);
  record_.owe_from(first_, chosen_start_);
  listener_.on_first_debt();
}

// A smaller block comes sooner, and a client that catches up fetches both sides of each race.
bool Progress::is_loser(const Entry& entry) const {
  return aim_ != nullptr && entry.work <= aim_->work && !leads_to(entry, aim_) &&
         !leads_to(entry, best_) && std::ranges::none_of(heard_, [&](const ledger::Hash& tip) {
           return leads_to(entry, tree_.find(tip));
         });
}

void Progress::note_heard(const Entry& tip) {
  std::erase_if(heard_, [&](const ledger::Hash& hash) {
    const Entry* former = tree_.find(hash);
    return former == nullptr || former->work <= tip_->work || leads_to(*former, &tip);
  });
  heard_.push_back(tip.hash);
}

void Progress::on_tip_heard(const Entry& entry) {
  note_heard(entry);
  if (may_leap_ && is_new_ && entry.height > heard_height_ + wire::kForkWindow &&
      entry.work > best_->work) {
    record_ = Deliveries({.floor = record_.values().floor});
    first_hash_.reset();
    current_ = nullptr;
  }
  heard_height_ = std::max(heard_height_, entry.height);
  if (!first_hash_) begin(entry);
  const Entry& best = has_tip() && tip_->work >= entry.work ? *tip_ : entry;
  if (aim_ == nullptr ? best.work >= record_.values().floor : best.work > aim_->work) aim_at(best);
  if (entry.work > tip_->work && entry.parent != nullptr) {
    if (entry.height < record_.values().start || !record_.owes(tree_, entry))
      early_tips_.insert(entry.hash);
    if (record_.was_delivered(tree_, entry)) take_held(entry, kLongAgo);
  }
  if (entry.work > complete_work_ && record_.was_delivered(tree_, entry))
    follow_whole_branches(entry);
  settle();
}

void Progress::aim_at(const Entry& tip) {
  const Entry* former = std::exchange(aim_, &tip);
  aim_hash_ = tip.hash;
  if (former != nullptr && leads_to(*former, &tip)) return;
  wants_more_ = true;
  const Height unsettled = record_.first_unsettled(tree_, tip);
  const Height fork = former != nullptr ? HeaderTree::fork_point(former, &tip)->height + 1 : 0;
  verdicts_.given_up.remove({former != nullptr ? fork : unsettled, UINT32_MAX});
  if (unsettled <= tip.height) start_no_later(tip, unsettled);
  if (former != nullptr) return;
  for (const auto& [height, hash] : std::views::reverse(record_.values().blocks)) {
    if (const Entry* held = tree_.find(hash)) take_held(*held, kLongAgo);
  }
}

void Progress::take_held(const Entry& entry, Instant jump_at) {
  const Deliveries::Values& record = record_.values();
  if (entry.work <= best_->work || entry.work < record.floor || is_loser(entry)) return;
  if (entry.height < record.start && !early_tips_.contains(entry.hash)) return;
  wants_more_ |= !leads_to(*best_, &entry);
  best_ = &entry;
  jump_at_ = std::min(jump_at_, jump_at);
  start_no_later(entry, record_.first_unsettled(tree_, entry));
}

// The best held block may lack an ancestor for long, and a rival with as much work lack none.
void Progress::follow_whole_branches(const Entry& held) {
  const Height from = record_.first_unsettled(tree_, held);
  if (from <= tree_.root()->height) return;
  for (Height height = from; height < held.height; ++height) {
    if (!record_.was_delivered(tree_, *HeaderTree::ancestor(&held, height))) return;
  }
  for (std::deque<const Entry*> whole{&held}; !whole.empty(); whole.pop_front()) {
    const Entry& entry = *whole.front();
    if (entry.height < record_.values().start || entry.work > best_->work) continue;
    if (!is_loser(entry)) move_tip(entry);
    if (leads_to(entry, tip_)) complete_work_ = std::max(complete_work_, entry.work);
    for (size_t i = 0; const Entry* next = tree_.at_height(entry.height + 1, i); ++i) {
      if (next->parent == &entry && record_.was_delivered(tree_, *next)) whole.push_back(next);
    }
  }
}

void Progress::start_no_later(const Entry& top, Height height) {
  if (height >= record_.values().start || seeks_fork()) return;
  // What another branch comes to owe takes nothing from the tip's.
  const ledger::Work whole = leads_to(*tip_, &top) ? ledger::Work{} : complete_work_;
  is_new_ = false;
  record_.owe_from(&top, height);
  count_anew();
  complete_work_ = std::max(complete_work_, whole);
  listener_.on_first_debt();
}

void Progress::owe_from(Height height) {
  is_new_ = false;
  record_.owe_from(record_.last_settled(tree_), height);
  count_anew();
}

void Progress::on_held(const Entry& entry, Instant now) {
  record_.add(entry);
  if (leads_to(entry, aim_)) verdicts_.given_up.remove({entry.height, entry.height + 1});
  if (!record_.has_begun()) return;
  const bool waits =
      !is_new_ || &entry != first_ || std::min(history_, entry.height) <= kShortHistory;
  take_held(entry, waits ? now + kWaitForAncestors : now);
  follow_whole_branches(entry);
  if (entry.parent == tip_ && entry.height >= record_.values().start && !is_loser(entry))
    move_tip(entry);
  settle();
}

void Progress::on_unavailable(const Entry& entry) {
  if (!lacks(entry) && !seeks(entry)) return;
  if (leads_to(entry, aim_)) {
    verdicts_.given_up.add({entry.height, entry.height + 1});
  } else {
    lost_sides_.insert(entry.hash);
  }
  settle();
}

void Progress::on_no_older_headers() {
  if (!wanted_root()) return;
  verdicts_.given_up.add({0, tree_.root()->height + 1});
  settle();
}

void Progress::end_search_for_fork() {
  has_sought_fork_ = record_.forks_below_all_names(tree_);
  first_ = find(first_hash_);
  if (aim_ != nullptr) start_no_later(*aim_, record_.first_unsettled(tree_, *aim_));
  count_anew();
}

void Progress::withdraw_verdicts(wire::Range heights) {
  const uint32_t before = verdicts_.given_up.bytes();
  verdicts_.given_up.remove(heights);
  if (verdicts_.given_up.bytes() != before) count_anew();
}

void Progress::set_verdicts(const Verdicts& verdicts) {
  if (aim_ == nullptr) return;
  transfer::RangeSet given_up = record_.values().gaps;
  given_up.remove({record_.first_unsettled(tree_, *aim_), UINT32_MAX});
  given_up.remove(verdicts.sought);
  for (const wire::Range& run : verdicts.given_up.ranges()) given_up.add(run);
  if (given_up.ranges() == verdicts_.given_up.ranges()) return;
  verdicts_.given_up = std::move(given_up);
  count_anew();
}

// More may be lacking than was.
void Progress::count_anew() {
  complete_work_ = {};
  current_ = nullptr;
  wants_more_ = true;
  settle();
}

// Brings all that follows from the record and the verdicts up to date.
void Progress::settle() {
  if (!record_.has_begun()) return;
  if (seeks_fork()) {
    verdicts_.sought = {};  // The gaps are of the branch that was replaced.
    return;
  }
  transfer::RangeSet given_up = verdicts_.given_up;
  const Height shared = aim_ != nullptr ? HeaderTree::fork_point(aim_, best_)->height + 1 : 0;
  given_up.remove({shared, UINT32_MAX});
  const Height from = std::min(record_.first_unsettled(tree_, *best_), best_->height);
  transfer::RangeSet former_gaps = record_.values().gaps;
  for (const wire::Range& gap : record_.settle(tree_, *best_, given_up))
    listener_.on_gap(gap.begin, gap.end - 1);
  // If their branch wins again, they are told again only on a new verdict.
  former_gaps.remove(record_.values().gaps);
  const uint32_t verdicts = verdicts_.given_up.bytes();
  verdicts_.given_up.remove(former_gaps);
  wants_more_ |= verdicts_.given_up.bytes() < verdicts;

  const Height unsettled = record_.first_unsettled(tree_, *best_);
  for (Height height = std::max(from, tree_.root()->height + 1); height < unsettled; ++height) {
    const Entry& entry = *HeaderTree::ancestor(best_, height);
    if (record_.was_delivered(tree_, entry)) move_tip(entry);
  }
  while (tip_ != best_ && leads_to(*tip_, best_)) {
    const Entry& next = *HeaderTree::ancestor(best_, tip_->height + 1);
    if (next.height >= record_.values().start && record_.was_delivered(tree_, next)) move_tip(next);
    if (tip_ != &next) break;
  }
  if (tip_->work >= best_->work) jump_at_ = kNever;

  const uint32_t sought = std::exchange(verdicts_.sought, record_.values().gaps).bytes();
  verdicts_.sought.remove(verdicts_.given_up);
  verdicts_.sought.remove(
      {aim_ != nullptr ? record_.first_unsettled(tree_, *aim_) : 0, UINT32_MAX});
  wants_more_ |= verdicts_.sought.bytes() > sought;
  // Late blocks are told together, once no more of them are sought.
  has_late_blocks_ |= !former_gaps.empty();
  if (verdicts_.sought.empty() && std::exchange(has_late_blocks_, false)) settled_ = nullptr;

  if (const Entry* complete = HeaderTree::ancestor(best_, unsettled - 1)) {
    complete_work_ = std::max(complete_work_, complete->work);
    if (std::exchange(settled_, complete) != complete)
      listener_.on_settled(*complete, record_.values().start.value(), record_.values().gaps);
  }
  if (is_new_ && history_ > 0 && first_ != nullptr && first_->parent != nullptr) {
    current_ = HeaderTree::fork_point(current_ != nullptr ? current_ : first_->parent, best_);
    while (current_ != best_) {
      const Entry& next = *HeaderTree::ancestor(best_, current_->height + 1);
      if (lacks(next) && !is_backlog(next)) break;
      current_ = &next;
    }
    complete_work_ = std::max(complete_work_, current_->work);
  }
}

void Progress::move_tip(const Entry& entry) {
  const ledger::Work& floor = record_.values().floor;
  if (entry.work <= tip_->work || entry.work < floor || (entry.work == floor && had_tip_)) return;
  tip_ = &entry;
  if (entry.work == best_->work) best_ = tip_;
  tip_hash_ = entry.hash;
  had_tip_ = true;
  record_.raise_floor(entry.work);
  listener_.on_tip(entry);
}

Instant Progress::advance(Instant now) {
  if (now >= jump_at_) {
    jump_at_ = kNever;
    move_tip(*best_);
  }
  return jump_at_;
}

// A new tip does not lead to all that it makes lacking, if some block between is held already.
std::vector<const Entry*> Progress::take_wanted() {
  std::vector<const Entry*> wanted;
  if (aim_ == nullptr) return wanted;
  const auto add_chain = [&](const Entry* at, Height from) {
    for (; at != nullptr && at->height >= from; at = at->parent) {
      if (lacks(*at) || seeks(*at)) wanted.push_back(at);
    }
  };
  const Height taken_up_to = std::exchange(taken_up_to_, aim_->height);
  if (!std::exchange(wants_more_, false)) {
    add_chain(aim_, taken_up_to + 1);
    return wanted;
  }
  const Height sought = verdicts_.sought.empty() ? UINT32_MAX : verdicts_.sought.ranges()[0].begin;
  for (const Entry* top : {aim_, best_})
    add_chain(top, std::min(record_.first_unsettled(tree_, *top), sought));
  return wanted;
}

std::optional<Height> Progress::wanted_root() const {
  if (aim_ == nullptr) return std::nullopt;
  const Height root = tree_.root()->height;
  if (!verdicts_.sought.empty() && verdicts_.sought.ranges()[0].begin <= root)
    return verdicts_.sought.ranges()[0].begin - 1;
  const Height unsettled = record_.first_unsettled(tree_, *aim_);
  if (unsettled > root || verdicts_.given_up.contains({unsettled, root + 1})) return std::nullopt;
  return record_.wanted_root(tree_);
}

bool Progress::owes_nothing() const {
  return record_.has_begun() && record_.first_unsettled(tree_, *tip_) > tip_->height &&
         verdicts_.sought.empty();
}

ledger::Work Progress::complete_work() const {
  ledger::Work work = record_.has_begun() ? std::min(complete_work_, tip_->work) : tip_->work;
  const Height history_end = is_new_ && history_ > 0 && first_ != nullptr ? first_->height : 0;
  verdicts_.sought.for_each_within({history_end, UINT32_MAX}, [&](wire::Range run) {
    const Entry* below = HeaderTree::ancestor(aim_, run.begin - 1);
    work = std::min(work, below != nullptr ? below->work : ledger::Work{});
  });
  return work;
}

void Progress::save(Memory& memory) const {
  if (has_tip()) memory.tip = tip_->hash;
  memory.record = record_.to_store();
}

void Progress::check() const {
  record_.check();
  for (const Entry* entry : {tip_, best_, aim_, first_, current_})
    assert(entry == nullptr || tree_.find(entry->hash) == entry);
  assert(!has_tip() || tip_->work <= record_.values().floor);
  assert(tip_->work <= best_->work);
  for (const wire::Range& run : verdicts_.sought.ranges())
    assert(record_.values().gaps.contains(run));
}

}  // namespace tessera::client
