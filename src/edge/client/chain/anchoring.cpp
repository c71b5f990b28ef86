#include "client/chain/anchoring.h"

#include "transfer/tracking/header_pages.h"
#include "transfer/tracking/turns.h"

namespace tessera::client {
namespace {

using ledger::Anchor;
using ledger::Entry;
using ledger::HeaderTree;
using ledger::Height;
using transfer::HolderId;
using transfer::Stretch;

// Reading so many headers takes two round trips, and keeps the tree.
constexpr Height kFar = 2 * transfer::kHeadersPerReply;
// A holder that has ignored so many questions, which takes 2 s, may be of release 0.2.0.
constexpr uint32_t kMostIgnored = 3;
// Of a long read. A holder that trickles, or has a long cheap chain, takes no more than its share.
constexpr uint64_t kReviewsPerTurn = 6;
constexpr uint64_t kReviewsPerRenewal = 12;
// Of one relay, that it has blocks of a gap. The client is stale while it seeks them, so a relay
// that never brings them is believed ever more rarely. One that comes and goes can claim every 12
// reviews, and 64 of those are Verdicts::kLongestRest.
constexpr uint64_t kClaimsPerReopening = 64;
// Longer than the 3 s in which a neighbour asks all of its own holders.
constexpr uint64_t kReviewsPerGapQuestion = 6;
// Of a holder that is read for a replaced branch. Seven silent relays then leave time for the
// eighth.
constexpr Duration kHeadStart = 500ms;
// For such a read to end, once it has shown the fork.
constexpr Duration kLongestRead = 2s;

}  // namespace

Anchoring::Anchoring(HeaderTree& tree, const Options& options, transfer::Tracker& tracker,
                     Progress& progress, OnReplaced on_replaced)
    : tree_(tree),
      options_(options),
      tracker_(tracker),
      progress_(progress),
      on_replaced_(std::move(on_replaced)) {}

bool Anchoring::is_far(Height height) const {
  return height > uint64_t{tree_.best()->height} + kFar;
}

bool Anchoring::awaits_checkpoint(HolderId id) const {
  const auto found = claimants_.find(id);
  return found != claimants_.end() && !found->second.failed && found->second.asked <= kMostIgnored;
}

void Anchoring::ask(HolderId id, bool with_headers, Instant now) {
  answers_[id].on_asked();
  tracker_.questions().ask(id, wire::AskCheckpoint{with_headers}, now);
}

void Anchoring::on_unexplained(HolderId id, const wire::Holdings& holdings, bool stranded,
                               Instant now) {
  if (holdings.work <= tree_.best()->work) return;
  Claimant& claimant = claimants_[id];
  claimant.height = holdings.height;
  claimant.work = holdings.work;
  claimant.stranded |= stranded;
  if (!claimant.long_read) claimant.read_below = UINT32_MAX;
  if (claimant.window) return;
  ++claimant.asked;
  ask(id, true, now);
}

void Anchoring::on_votes(HolderId id, const wire::Votes& message, Instant now) {
  tracker_.questions().on_heard(id, now);
  const auto found = answers_.find(id);
  if (found == answers_.end() || !found->second.admit(message)) return;
  wire::CheckpointAnswer& answer = found->second;
  answer.certificate.add(message, *roster_);
  if (answer.certificate.complete(*roster_)) {
    on_certificate(id, answer.certificate, now);
    answers_.erase(found);
  } else if (message.votes.size() < message.votes.capacity() && claimants_.contains(id)) {
    claimants_[id].failed = true;
    tracker_.poke();
  }
}

void Anchoring::on_certificate(HolderId id, const wire::Certificate& certificate, Instant now) {
  const Anchor& anchor = certificate.anchor();
  if (anchor.work > certificate_.anchor().work) certificate_ = certificate;
  const auto found = claimants_.find(id);
  if (found == claimants_.end() || found->second.window) return;
  Claimant& claimant = found->second;
  // Far below the tree's best, reading on is quicker.
  if (anchor.height >= claimant.height ||
      (!claimant.stranded && anchor.work <= tree_.best()->work)) {
    claimant.failed = true;
    return tracker_.poke();
  }
  claimant.window.emplace(tree_.params(), anchor, claimant.height, wire::kCheckpointDepth);
  claimant.window->expect_reply(now);
}

void Anchoring::on_anchor(HolderId id, const wire::ChainAnchor& message, Instant now) {
  tracker_.questions().on_heard(id, now);
  kept_.on_anchor(id, message, now);
  if (!older_.on_anchor(id, message)) return;
  // In answer to a survey, the anchor is the relay's tip.
  const Height end = message.from == UINT32_MAX ? message.anchor.height + 1 : UINT32_MAX;
  if (message.lowest_block >= end) return;
  const wire::Range claimed{message.lowest_block, end};
  bool reopens = false;
  progress_.record().values().gaps.for_each_within(
      claimed, [&](wire::Range run) { reopens |= !progress_.verdicts().sought.contains(run); });
  if (!reopens || transfer::takes_turn(claims_[id]++, kClaimsPerReopening))
    progress_.withdraw_verdicts(claimed);
}

void Anchoring::on_page(HolderId id, const wire::Headers& page) {
  older_.on_page(id, page);
  const auto found = claimants_.find(id);
  if (found == claimants_.end()) return;
  if (found->second.window) found->second.window->on_page(page);
  if (found->second.long_read) found->second.long_read->on_page(page);
}

// What is left to read above a whole reply is left to HeaderSync, which reads one holder only.
Instant Anchoring::advance_stretch(HolderId id, std::optional<Stretch>& stretch, Instant now,
                                   WallTime wall) {
  const Instant next = stretch->advance(id, tracker_.questions(), now, wall);
  const Entry& reached = *stretch->tree().best();
  const bool better = reached.work > tree_.best()->work && reached.parent != nullptr;
  const bool enough = better && reached.height >= stretch->from() + transfer::kHeadersPerReply;
  if (stretch->state() == Stretch::State::running && !enough) return next;
  HeaderTree window = std::move(stretch->tree());
  stretch.reset();
  claimants_.at(id).failed = true;
  tracker_.poke();
  if (better) adopt(std::move(window), now);
  return now;
}

bool Anchoring::start_long_read(Claimant& claimant) {
  std::vector<Anchor> starts{tree_.anchor_at(tree_.root()), Anchor::genesis(tree_.params())};
  if (roster_->snapshot) starts.push_back(roster_->snapshot->anchor);
  std::erase_if(starts, [&](const Anchor& start) {
    return start.height >= std::min(claimant.read_below, claimant.height);
  });
  if (starts.empty()) return false;
  const Anchor& start = *std::ranges::max_element(starts, {}, &Anchor::height);
  claimant.read_below = start.height;
  claimant.long_read.emplace(tree_.params(), start, claimant.height, wire::kCheckpointDepth);
  return true;
}

// The one whose turn it is. Null if there is none, or the link is needed for something else.
Anchoring::Claimant* Anchoring::long_reader(Instant now) {
  if (older_.busy() || tracker_.fetching_tip(now)) return nullptr;
  auto it = claimants_.lower_bound(reader_);
  for (size_t tried = 0; tried < claimants_.size(); ++tried, ++it) {
    if (it == claimants_.end()) it = claimants_.begin();
    auto& [id, claimant] = *it;
    if (!claimant.stranded || awaits_checkpoint(id)) continue;
    if (!claimant.long_read && !start_long_read(claimant)) continue;
    reader_ = id;
    return &claimant;
  }
  return nullptr;
}

Instant Anchoring::advance_older(Instant now, WallTime wall) {
  const Height root = tree_.root()->height;
  const Height tip = progress_.tip().height;
  // A shorter branch has won, and blocks that fork below the root may be owed now.
  if (tip < std::exchange(tip_height_, tip) && progress_.has_tip() &&
      tip < root + wire::kForkWindow)
    reach_back_for_others(tip - std::min(tip, wire::kCheckpointDepth));
  const Height kept = options_.kept_heights > 0 ? options_.kept_heights : kWeekOfHeights;
  Height for_others =
      others_want_ ? std::min({*others_want_, tip - std::min(tip, kept), root}) : root;
  if (for_others == root) others_want_.reset();
  if (others_want_) for_others = std::min(for_others, root - std::min(root, tip - root));
  const Height wanted = progress_.wanted_root().value_or(wants_all_ ? 0 : for_others);
  const bool has_gaps = !progress_.record().values().gaps.empty();
  if (!has_gaps) claims_.clear();
  if (wanted < root || surveys_ || has_gaps) older_.survey(now);
  // On a thin line a read and its repeats would take seconds from a client's first tip.
  if (wanted >= root || (!older_.busy() && tracker_.fetching_tip(now))) return kNever;
  OlderHeaders::Outcome outcome = older_.advance(wanted, now, wall);
  if (outcome.found) {
    replace(transfer::graft(std::move(*outcome.found), tree_), now);
  } else if (outcome.exhausted) {
    wants_all_ = false;
    others_want_.reset();
    progress_.on_no_older_headers();
  }
  return outcome.next;
}

// Earlier reads go on beside a later one, so a silent holder costs only its head start.
Instant Anchoring::seek_fork(Instant now) {
  if (!fork_search_ && progress_.seeks_fork()) fork_search_ = ForkSearch{};
  if (!fork_search_ || (progress_.seeks_fork() && older_.busy())) return kNever;
  auto& [read, last_began] = *fork_search_;
  const auto is_read = [&](HolderId id) { return tracker_.scanning(id); };
  const bool reads = std::ranges::any_of(read, is_read);
  if (!progress_.seeks_fork()) {
    // The rest of the old branch would else pass for new side blocks.
    if (reads && std::ranges::all_of(read, is_read) && now < last_began + kLongestRead)
      return last_began + kLongestRead;
  } else {
    if (reads && now < last_began + kHeadStart) return last_began + kHeadStart;
    bool any_in_reach = false;
    for (const auto& [id, holder] : tracker_.holders()) {
      if (holder.path(now) == nullptr) continue;
      any_in_reach = true;
      if (std::ranges::count(read, id) > 0) continue;
      read.push_back(id);
      tracker_.scan(id, tree_.root()->height + 1);
      return last_began = now;
    }
    if (!any_in_reach) read.clear();
    if (!any_in_reach || progress_.wanted_root() ||
        (reads && now < last_began + transfer::kSilenceLimit))
      return kNever;
  }
  fork_search_.reset();
  progress_.end_search_for_fork();
  return now;
}

// The holders are asked in turn. One interval's grace lets the relays collect their votes first.
void Anchoring::renew_certificate(Instant now) {
  const Entry& tip = progress_.tip();
  if (!options_.serve || tip.height <= kFar) return;
  // A shorter branch has won, and has taken the relays' checkpoint down.
  if (certificate_.complete(*roster_) && certificate_.anchor().height < tree_.root()->height)
    reach_back_for_others(certificate_.anchor().height);
  // One that is ahead of the tip may be of the chain that is being fetched.
  const bool is_passed = progress_.owes_nothing() || certificate_.anchor().work <= tip.work;
  const bool is_deep = certificate_.anchor().height + wire::kForkWindow <= tip.height;
  if (is_passed && (!certificate_.is_on(tip) || (!is_deep && progress_.owes_nothing())))
    certificate_ = {};
  const Height recent = wire::checkpoint_height(tip.height);
  if (certificate_.anchor().height + wire::kCheckpointInterval >= recent) return;
  std::vector<HolderId> ids;
  for (const auto& [id, holder] : tracker_.holders()) {
    if (holder.tip != nullptr && holder.path(now) != nullptr) ids.push_back(id);
  }
  if (!ids.empty()) ask(ids[renewals_++ % ids.size()], false, now);
}

void Anchoring::review(uint64_t turn, Instant now) {
  // An old certificate still serves. Without one, a new client behind this one may get no tip.
  if (!certificate_.is_on(progress_.tip()) || transfer::takes_turn(turn, kReviewsPerRenewal))
    renew_certificate(now);
  older_.review(turn, now);
  kept_.review(now);
  if (surveys_) older_.ask_neighbours(turn, now);
  if (transfer::takes_turn(turn, kReviewsPerGapQuestion))
    tracker_.ask_after(progress_.verdicts().given_up, now);
  if (turn % kReviewsPerTurn == 0) ++reader_;
}

// At a quiet moment, since a new tree ends every request for headers.
void Anchoring::forget_old_headers(Instant now) {
  const Entry& tip = progress_.tip();
  const Height kept = options_.kept_heights;
  if (kept == 0 || tip.height < uint64_t{began_at_} + kept || !progress_.owes_nothing() ||
      tracker_.fetching_tip(now)) {
    return;
  }
  wants_all_ = false;
  replace(transfer::cut_below(tree_, tip, tip.height - kept), now);
}

void Anchoring::adopt(HeaderTree window, Instant now) {
  // A branch of the tree after all, that its holder's ration of side headers kept out.
  for (const Entry* entry = window.best(); entry != nullptr; entry = entry->parent) {
    if (tree_.find(entry->hash) != nullptr) return tracker_.add_branch(*window.best());
  }
  replace(std::move(window), now);
}

void Anchoring::replace(HeaderTree tree, Instant now) {
  const Height root = tree_.root()->height;
  const ledger::Hash best = tracker_.best_tip().hash;
  HeaderTree old = std::exchange(tree_, std::move(tree));
  began_at_ = tree_.best()->height;
  older_.on_tree_replaced();
  claimants_.clear();
  replaced_ = true;
  progress_.on_tree_replaced(old);
  fork_search_ = progress_.seeks_fork() ? std::optional(ForkSearch{}) : std::nullopt;
  on_replaced_(std::move(old), now);
  // What only neighbours have told of is not told again until it changes.
  const Entry* known = tree_.find(best);
  if (known != nullptr && known->height > root) tracker_.on_tip_known(*known, now);
}

Instant Anchoring::advance(Instant now, WallTime wall) {
  if (!options_.follow) return kNever;
  if (roster_ != options_.roster) {
    roster_ = options_.roster;
    answers_.clear();
    certificate_.check_again(*roster_);
    if (!certificate_.complete(*roster_)) certificate_ = {};
  }
  const auto gone = [&](const auto& entry) { return !tracker_.holders().contains(entry.first); };
  std::erase_if(answers_, gone);
  std::erase_if(claimants_, [&](const auto& claimant) {
    return gone(claimant) || claimant.second.work <= tree_.best()->work;
  });
  replaced_ = false;
  forget_old_headers(now);
  if (replaced_) return now;
  Instant next = kNever;
  for (auto& [id, claimant] : claimants_) {
    if (claimant.window) next = std::min(next, advance_stretch(id, claimant.window, now, wall));
    if (replaced_) return now;
  }
  next = std::min(next, advance_older(now, wall));
  if (replaced_) return now;
  next = std::min(next, seek_fork(now));
  Claimant* reader = long_reader(now);
  if (reader == nullptr) return next;
  return std::min(next, advance_stretch(reader_, reader->long_read, now, wall));
}

}  // namespace tessera::client
