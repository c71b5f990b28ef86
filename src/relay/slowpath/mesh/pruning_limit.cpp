#include "slowpath/mesh/pruning_limit.h"

namespace tessera::slowpath {
namespace {

using ledger::Entry;
using ledger::Height;

constexpr Height kNoLimit = std::numeric_limits<Height>::max();
// A peer that lacks something asks sooner: after 0.6 s for headers, and again within kRetryLimit.
constexpr Duration kContentAfter = 2s;
// Two round trips, and a few heartbeats.
constexpr Duration kTimeToHear = 1s;
constexpr Duration kPrunePeriod = 50ms;
// More than are in transit when a peer that keeps up is stopped.
constexpr Height kCatchingUp = 16;

}  // namespace

PruningLimit::PruningLimit(Context& context, const Inventory& inventory, const Mesh& mesh)
    : context_(context),
      inventory_(inventory),
      mesh_(mesh),
      retained_(context.chain.retained_blocks()) {
  context.chain.spare_above(0);
}

PruningLimit::Progress& PruningLimit::progress_of(wire::RelayId peer, Instant now) {
  const Progress at_start{.echoed = now, .catching_up = laggards_.contain(peer)};
  return progress_.try_emplace(peer, at_start).first->second;
}

void PruningLimit::on_inquiry(const Peer& peer, Instant now) {
  if (peer.heard()) return;
  Progress& progress = progress_of(peer.id, now);
  progress.shared = 0;
  progress.catching_up = true;
  progress.inquired = now;
}

Height PruningLimit::below_better_forks(bool resyncing) const {
  const Entry& tip = inventory_.tip();
  Height highest = kNoLimit;
  for (const auto& [id, peer] : mesh_.peers()) {
    if (peer.holdings.work <= tip.work) continue;
    const Entry* theirs = inventory_.tree().find(peer.holdings.tip.header.hash());
    if (theirs == nullptr && resyncing) return 0;
    if (theirs == nullptr || theirs->work <= tip.work || !inventory_.can_build_on(*theirs))
      continue;
    const Entry* fork = ledger::HeaderTree::fork_point(&tip, theirs);
    if (fork != &tip) highest = std::min(highest, fork->height);
  }
  return highest;
}

// A tip says nothing of the side blocks below it, and inventories may differ for good.
void PruningLimit::update(Progress& progress, const Peer& peer, Instant now) const {
  for (; progress.rivals < inventory_.rivals().size(); ++progress.rivals) {
    const Height height = inventory_.rivals()[progress.rivals];
    if (height > inventory_.base().height)
      progress.lowest_rival = std::min(progress.lowest_rival, height);
    progress.last_rival = now;
  }
  if (!peer.heard()) return;
  const Entry& tip = inventory_.tip();
  const Entry* theirs = inventory_.tree().find(peer.holdings.tip.header.hash());
  progress.shared = theirs != nullptr ? ledger::HeaderTree::fork_point(&tip, theirs)->height
                                      : std::min(progress.shared, peer.holdings.height);
  if (std::exchange(progress.echoed, peer.echoed) != peer.echoed)
    progress.catching_up = progress.shared + kCatchingUp < tip.height;
  const bool content = theirs != nullptr && theirs->work >= tip.work &&
                       peer.echoed > std::max(peer.fetched, progress.last_rival) + kContentAfter;
  if (content || peer.holdings.inventory == inventory_.holdings().inventory)
    progress.lowest_rival = kNoLimit;
}

// After this relay's own start or stall, a peer's silence means nothing yet.
Height PruningLimit::held_by_live_peers(Instant now) {
  if (std::exchange(last_advance_, now) + kTimeToHear < now) awake_since_ = now;
  Height lowest = kNoLimit;
  uint64_t laggards = 0;
  for (const auto& [id, peer] : mesh_.peers()) {
    Progress& progress = progress_of(id, now);
    update(progress, peer, now);
    const Instant alive = std::max(progress.echoed, progress.inquired);
    const bool lags = progress.catching_up && now < alive + transfer::kSilenceLimit;
    laggards |= uint64_t{lags} << id;
    if (peer.heard() || now < awake_since_ + kTimeToHear || lags)
      lowest = std::min({lowest, progress.shared, progress.lowest_rival - 1});
  }
  laggards_.set(laggards, now);
  return lowest;
}

// What the retention alone would have let go kLongestDelay ago.
Height PruningLimit::overdue(Instant now) {
  if (tips_.empty() || now >= tips_.back().first + 1min) tips_.emplace_back(now, 0);
  tips_.back().second = inventory_.tip().height;
  while (tips_.size() > 1 && now >= tips_[1].first + kLongestDelay) tips_.pop_front();
  const auto [since, height] = tips_.front();
  return now >= since + kLongestDelay ? height - std::min(height, retained_) : 0;
}

// The store prunes after each block, but none may come once the peers have caught up.
void PruningLimit::prune(Instant now) {
  if (now < prune_at_) return;
  prune_at_ = kNever;
  context_.host.run(
      Host::Worker::validation, [&chain = context_.chain] { chain.prune(); },
      [this](Instant done) { prune_at_ = done + kPrunePeriod; });
}

void PruningLimit::advance(bool resyncing, Instant now) {
  if (retained_ == 0) return;
  const Height spared_above = std::max(held_by_live_peers(now), overdue(now));
  const Height highest = below_better_forks(resyncing);
  context_.chain.limit_base(highest);
  context_.chain.spare_above(spared_above);
  const Height base = inventory_.base().height;
  if (inventory_.tip().height > base + uint64_t{2} * retained_ &&
      std::min(highest, spared_above) > base)
    prune(now);
}

}  // namespace tessera::slowpath
