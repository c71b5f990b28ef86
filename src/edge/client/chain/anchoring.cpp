#include "client/chain/anchoring.h"

#include <cmath>

#include "transfer/tracking/header_pages.h"

namespace tessera::client {
namespace {

using ledger::Entry;
using ledger::HeaderTree;
using ledger::Height;
using transfer::HolderId;

// A replaced tree may stay in memory, and on a cheap chain a liar could bring new ones without end.
constexpr uint32_t kMostReplacements = 8;

// The work of the newest headers. Anyone can copy old work, so it counts for less, by the local
// clock; but for something, or a cheap chain with new times would beat one that has paused.
double recent_work(const Entry* entry, WallTime wall) {
  constexpr Duration kHalfLife = 2h;
  constexpr double kLeastWeight = 1.0 / 16;
  double sum = 0;
  for (Height depth = 0; depth < Anchoring::kWindow && entry->parent != nullptr; ++depth) {
    const auto age = wall - WallTime(std::chrono::seconds(entry->header.time));
    const double halvings = std::max(std::chrono::duration<double>(age) / kHalfLife, 0.0);
    sum +=
        ledger::work_of(entry->header.bits).approximate() * (kLeastWeight + std::exp2(-halvings));
    entry = entry->parent;
  }
  return sum;
}

bool holds(const HeaderTree& tree, const ledger::Anchor& anchor) {
  const Entry* entry = tree.find(anchor.header.hash());
  return entry != nullptr && tree.anchor_at(entry) == anchor;
}

}  // namespace

Anchoring::Anchoring(HeaderTree& tree, const Options& options, transfer::Tracker& tracker,
                     Progress& progress, OnReplaced on_replaced)
    : tree_(tree),
      options_(options),
      tracker_(tracker),
      progress_(progress),
      on_replaced_(std::move(on_replaced)) {}

// A window is taken only when more has been checked below it than the confirmed tip has.
bool Anchoring::is_far(Height height) const {
  const Height confirmed = provisional() || !progress_.has_tip() ? 0 : progress_.tip().height;
  return height >
         uint64_t{tree_.best()->height} + std::max(2 * transfer::kHeadersPerReply, confirmed);
}

Height Anchoring::snapshot_height() const {
  return options_.roster->snapshot ? options_.roster->snapshot->anchor.height : 0;
}

bool Anchoring::is_trusted(const HeaderTree& stretch) const {
  const wire::Roster& roster = *options_.roster;
  return holds(stretch, ledger::Anchor::genesis(roster.chain)) ||
         (roster.snapshot && holds(stretch, roster.snapshot->anchor)) ||
         (!provisional() && holds(tree_, stretch.anchor_at(stretch.root())));
}

// Of a provisional tree.
ledger::Work Anchoring::checked_work() const {
  ledger::Work below;
  for (const auto& [id, claimant] : claimants_) {
    if (!claimant.check || claimant.rival) continue;
    below = std::max(below, claimant.check->top().work - claimant.check->lowest().work);
  }
  return tree_.best()->work - tree_.root()->work + below;
}

std::optional<Height> Anchoring::fork_height(const HeaderTree& stretch) const {
  for (const Entry* entry = stretch.best(); entry != nullptr; entry = entry->parent) {
    if (tree_.find(entry->hash) != nullptr) return entry->height;
  }
  // It has passed the root by. How far below that it forks cannot be told.
  const Height root = tree_.root()->height;
  const bool passes = root > 0 && HeaderTree::ancestor(stretch.best(), root) != nullptr;
  return passes && !provisional() ? std::optional(root - 1) : std::nullopt;
}

void Anchoring::on_unexplained(HolderId id, const wire::Holdings& holdings, Instant now) {
  const ledger::Hash tip = holdings.tip.header.hash();
  const auto& snapshot = options_.roster->snapshot;
  if (holdings.work <= progress_.confirmed_work() ||
      (!provisional() && tree_.find(tip) != nullptr) ||
      (snapshot && holdings.work < snapshot->anchor.work)) {
    return;
  }
  Claimant& claimant = claimants_[id];
  if (claimant.probe || (claimant.rival && claimant.rival->best()->hash == tip)) return;
  claimant.claimed = holdings.work;
  claimant.probe.emplace(tree_.params(), holdings.height - std::min(holdings.height, kWindow), tip,
                         holdings.height, now);
}

void Anchoring::on_anchor(HolderId id, const wire::ChainAnchor& message, Instant now) {
  older_.on_anchor(id, message, now);
  const auto found = claimants_.find(id);
  if (found == claimants_.end()) return;
  if (found->second.probe) found->second.probe->on_anchor(message, now);
  if (found->second.check) found->second.check->on_anchor(message, now);
}

void Anchoring::on_page(HolderId id, const wire::Headers& page) {
  older_.on_page(id, page);
  const auto found = claimants_.find(id);
  if (found == claimants_.end()) return;
  if (found->second.probe) found->second.probe->on_page(page);
  if (found->second.check) found->second.check->on_page(page);
}

Instant Anchoring::advance_probe(HolderId id, Claimant& claimant, Instant now, WallTime wall) {
  using State = transfer::Stretch::State;
  const Instant next = claimant.probe->advance(tracker_.holders().at(id), now, wall);
  if (claimant.probe->state() == State::running) return next;
  std::optional<transfer::Stretch> probe = std::exchange(claimant.probe, std::nullopt);
  if (probe->state() == State::done && probe->tree().best()->work == claimant.claimed) {
    on_window(id, claimant, std::move(probe->tree()), now, wall);
  }
  return kNever;
}

void Anchoring::on_window(HolderId id, Claimant& claimant, HeaderTree window, Instant now,
                          WallTime wall) {
  const Entry& tip = *window.best();
  if (holds(tree_, window.anchor_at(window.root()))) {
    // A branch of the tree after all, that its holder's ration of side headers kept out.
    if (tip.work > tree_.best()->work) tracker_.add_branch(tip);
    return;
  }
  const bool trusted = is_trusted(window);
  const ledger::Work checked = trusted ? tip.work : tip.work - window.root()->work;
  uint32_t& replacements = replacements_[std::min<HolderId>(id, wire::kMaxRelays)];
  const bool more_recent =
      provisional() && replacements < kMostReplacements &&
      std::pair(recent_work(&tip, wall), tip.header.time) >
          std::pair(recent_work(tree_.best(), wall), tree_.best()->header.time);
  if (checked > progress_.confirmed_work() &&
      (!provisional() || more_recent || (trusted && checked > checked_work()))) {
    replacements += provisional() ? 1 : 0;
    const std::optional<Height> fork = fork_height(window);
    adopt(std::move(window), !trusted, fork, now);
  } else if (!trusted && !claimant.rival) {
    claimant.check.emplace(tree_.params(), window.anchor_at(window.root()), true);
    claimant.fork = fork_height(window);
    claimant.rival = std::move(window);
  }
}

// The one that has failed least, and among those one that agrees with the tree.
std::optional<HolderId> Anchoring::choose_checker(Instant now) {
  std::optional<std::tuple<uint32_t, bool, bool, Duration, HolderId>> best;
  for (const auto& [id, holder] : tracker_.holders()) {
    const auto claimant = claimants_.find(id);
    const bool known = claimant != claimants_.end();
    const bool rival = known && claimant->second.rival;
    if (holder.path(now) == nullptr || !(rival || (provisional() && holder.tip != nullptr)))
      continue;
    const std::tuple rank(known ? claimant->second.failures : 0, !transfer::is_relay(id), rival,
                          holder.timeout(now), id);
    best = std::min(best.value_or(rank), rank);
  }
  return best ? std::optional(std::get<4>(*best)) : std::nullopt;
}

Instant Anchoring::advance_check(Instant now, WallTime wall) {
  if (!checker_) {
    if (now < check_at_) return check_at_;
    checker_ = choose_checker(now);
    if (!checker_) return provisional() ? now + transfer::kRetryLimit : kNever;
  }
  Claimant& claimant = claimants_[*checker_];
  if (!claimant.check) claimant.check.emplace(tree_.params(), tree_.anchor_at(tree_.root()), false);
  if (older_.busy() || tracker_.fetching_tip(now)) {
    claimant.check->pause(now);
    return now + transfer::kRetryLimit;
  }
  const ChainCheck::Outcome outcome =
      claimant.check->advance(tracker_.holders().at(*checker_), snapshot_height(), now, wall);
  if (outcome.passed) {
    on_checked(claimant, *outcome.passed, now);
    return now;
  }
  if (!outcome.failed) return outcome.next;
  checker_.reset();
  // Where nobody has the older headers, it stays provisional and asks ever more rarely.
  const Duration rest = transfer::kRetryLimit * std::min(claimant.failures++, 100U);
  return check_at_ = now + rest;
}

void Anchoring::on_checked(Claimant& claimant, const HeaderTree& stretch, Instant now) {
  const bool trusted = is_trusted(stretch);
  const ChainCheck& check = *claimant.check;
  if (!claimant.rival) {
    if (!trusted) return;
    if (holds(tree_, check.top())) return confirm();
    return rebuild_on(HeaderTree(tree_.params(), check.top()), false, now);
  }
  if (!claimant.fork) claimant.fork = fork_height(stretch);
  const ledger::Work& work = claimant.rival->best()->work;
  const ledger::Work checked = trusted ? work : work - check.lowest().work;
  const bool consistent = holds(*claimant.rival, check.top());
  if (consistent && checked > progress_.confirmed_work() &&
      (!provisional() || (trusted && checked > checked_work()))) {
    return adopt(std::move(*claimant.rival), !trusted, claimant.fork, now);
  }
  if (consistent && !trusted) return;
  claimant = {.failures = claimant.failures + 1};
  checker_.reset();
}

Instant Anchoring::advance_older(Instant now, WallTime wall) {
  const Height root = tree_.root()->height;
  const Height wanted = wants_all_ ? 0 : progress_.owed_below_root().value_or(root + 1) - 1;
  if (wanted >= root) return surveys_ ? older_.survey(now) : kNever;
  OlderHeaders::Outcome outcome = older_.advance(wanted, !provisional(), now, wall);
  if (outcome.found) {
    const bool unchecked = provisional() && !is_trusted(*outcome.found);
    rebuild_on(std::move(*outcome.found), unchecked, now);
  } else if (outcome.exhausted) {
    wants_all_ = false;
    progress_.on_no_older_headers();
  }
  return outcome.next;
}

// At a quiet moment, since a new tree ends every request for headers and every check.
void Anchoring::forget_old_headers(Instant now) {
  const Entry& tip = progress_.tip();
  const Height kept = options_.kept_heights;
  if (kept == 0 || tip.height < uint64_t{began_at_} + kept || !progress_.owes_nothing() ||
      provisional() || tracker_.fetching_tip(now)) {
    return;
  }
  wants_all_ = false;
  const Entry* root = HeaderTree::ancestor(&tip, tip.height - kept);
  rebuild_on(HeaderTree(tree_.params(), tree_.anchor_at(root)), false, now);
}

void Anchoring::adopt(HeaderTree window, bool unchecked, std::optional<Height> fork, Instant now) {
  const bool disputed = provisional() && now < disputed_until_;
  // A client that holds nothing yet owes nothing that a better window could not replace.
  if (!provisional() && !progress_.has_tip()) disputed_until_ = now + transfer::kSilenceLimit;
  replace(std::move(window), {.provisional = unchecked, .fork = fork, .void_debts = disputed}, now);
}

// Keeps every header of the tree that descends from the base.
void Anchoring::rebuild_on(HeaderTree base, bool unchecked, Instant now) {
  for (const Entry* entry : tree_.entries_from(tree_.root()->height + 1)) {
    base.add(entry->header, entry->hash, WallTime::max());
  }
  replace(std::move(base), {.provisional = unchecked}, now);
}

void Anchoring::replace(HeaderTree tree, Progress::Restart restart, Instant now) {
  HeaderTree old = std::exchange(tree_, std::move(tree));
  began_at_ = tree_.best()->height;
  older_.on_tree_replaced();
  claimants_.clear();
  checker_.reset();
  check_at_ = kLongAgo;
  replaced_ = true;
  progress_.restart(restart);
  on_replaced_(std::move(old), now);
}

void Anchoring::confirm() {
  claimants_.clear();
  checker_.reset();
  progress_.confirm();
}

Instant Anchoring::advance(Instant now, WallTime wall) {
  if (!options_.follow) return kNever;
  const auto gone = [&](HolderId id) { return !tracker_.holders().contains(id); };
  std::erase_if(claimants_, [&](const auto& claimant) { return gone(claimant.first); });
  if (checker_ && (gone(*checker_) || tracker_.holders().at(*checker_).path(now) == nullptr)) {
    checker_.reset();
  }
  replaced_ = false;
  forget_old_headers(now);
  if (replaced_) return now;
  Instant next = kNever;
  for (auto& [id, claimant] : claimants_) {
    if (claimant.probe) next = std::min(next, advance_probe(id, claimant, now, wall));
    if (replaced_) return now;
  }
  next = std::min(next, advance_older(now, wall));
  if (replaced_) return now;
  if (!provisional() && claimants_.empty()) return next;
  return std::min(next, advance_check(now, wall));
}

}  // namespace tessera::client
