#include "slowpath/mesh/lag.h"

#include <fmt/format.h>

namespace tessera::slowpath {
namespace {

constexpr Duration kPeriod = 100ms;
// With more, the last one grows.
constexpr size_t kMostDebts = 32;
// The credit of so many tips outlasts a day.
constexpr size_t kMostCounted = 4096;
// Honest peers show a new tip long before a branch that has lost gains so many blocks.
constexpr int kSharedCreditBlocks = 5;
// A validator's rule may ease the target at any block. With a shorter period, a liar could show
// tips that cost nothing in the ordinary gaps between blocks.
constexpr int64_t kUnknownPeriodBlocks = 10;

WallTime time_of(const ledger::Header& header) { return WallTime(int64_t{header.time} * 1s); }

}  // namespace

bool Lag::has_real_work(const ledger::Header& header, const ledger::Entry* parent) const {
  const ledger::Header& own = inventory_.tip().header;
  if (ledger::comparable_work(header, own)) return true;
  if (parent != nullptr) return inventory_.tree().allows_bits(parent, header.bits);
  // Once a whole period has passed, the target may have been eased more than once.
  const ledger::ChainParams& chain = context_.roster().chain;
  const int64_t blocks = chain.difficulty == ledger::Difficulty::bitcoin ? chain.retarget_interval
                                                                         : kUnknownPeriodBlocks;
  const int64_t period_s = blocks * chain.block_interval_s;
  return period_s > 0 && context_.wall > WallTime(std::chrono::seconds(own.time + period_s));
}

std::optional<Lag::Tip> Lag::proven_tip(wire::RelayId peer, const wire::Holdings& holdings) const {
  const ledger::Header& header = holdings.tip.header;
  const ledger::Hash hash = header.hash();
  if (const ledger::Entry* entry = inventory_.tree().find(hash)) {
    return Tip{entry->work, entry->height, header, peer};
  }
  const ledger::ChainParams& chain = context_.roster().chain;
  const ledger::Entry* parent = inventory_.tree().find(header.parent);
  if (!ledger::has_claimed_work(header, hash, chain)) return std::nullopt;
  const bool cheap = !has_real_work(header, parent);
  if (cheap && (parent != nullptr || chain.difficulty == ledger::Difficulty::bitcoin))
    return std::nullopt;
  if (parent != nullptr) {
    return Tip{parent->work + ledger::work_of(header.bits), parent->height + 1, header, peer};
  }
  // The headers between may be just what does not get through.
  // One that no retarget could have made so hard is of another chain, and has cost nothing.
  const bool foreign = chain.difficulty == ledger::Difficulty::bitcoin &&
                       !ledger::comparable_work(inventory_.tip().header, header);
  return Tip{holdings.work, holdings.height, header, peer, cheap || foreign};
}

bool Lag::is_rejected(const Tip& tip) const {
  const ledger::Entry* entry = inventory_.tree().find(tip.header.hash());
  if (entry == nullptr) entry = inventory_.tree().find(tip.header.parent);
  return entry != nullptr && rejected_.contain(*entry);
}

bool Lag::is_early(const ledger::Header& header, WallTime clock) const {
  return clock + context_.roster().chain.max_future_s * 1s < time_of(header);
}

bool Lag::is_timely_for(const Peer& peer, const Tip& tip, Instant now) const {
  return peer.heard() && peer.clock.seq != 0 && !is_early(tip.header, peer.clock.at(now));
}

// Whether a time of the relay's own chain is further ahead than miners run by chance.
bool Lag::shows_slow_clock(WallTime time) const {
  return context_.block_clock + context_.roster().chain.max_future_s / 2 * 1s < time;
}

// The relay's own chain may show that its clock is slow. Otherwise it takes most of the clocks.
bool Lag::is_kept_out_by_own_clock(const Tip& tip, Instant now) const {
  const ledger::Entry& own = inventory_.tip();
  const WallTime median(std::chrono::seconds(inventory_.tree().median_time(&own)));
  const auto finds_timely = [&](const Peer& peer) { return is_timely_for(peer, tip, now); };
  const size_t timely = std::ranges::count_if(mesh_.peers() | std::views::values, finds_timely);
  return shows_slow_clock(median) || is_early(own.header, context_.block_clock) ||
         2 * timely > mesh_.peers().size() + 1;
}

// To feign either, a liar would have to outmine the network for a whole fork window.
bool Lag::is_out_of_reach(const Tip& tip) const {
  const ledger::Entry* entry = inventory_.tree().find(tip.header.hash());
  if (entry == nullptr) return false;
  const ledger::Entry* fork = ledger::HeaderTree::fork_point(entry, &inventory_.tip());
  return entry->height > fork->height + wire::kForkWindow || !inventory_.can_build_on(*entry);
}

bool Lag::is_linked(const Tip& tip) const {
  return inventory_.tree().find(tip.header.parent) != nullptr;
}

const Lag::Credit& Lag::credit_for(const Tip& tip, const ledger::Work& own) {
  Credit& credit = credits_[tip.holder];
  const uint32_t too_old = inventory_.tree().median_time(&inventory_.tip());
  credit.counted.erase(credit.counted.begin(), credit.counted.lower_bound({too_old, {}}));
  if (credit.counted.size() == kMostCounted ||
      !credit.counted.emplace(tip.header.time, tip.header.hash()).second)
    return credit;
  // A harder chain's header would otherwise buy any number of blocks.
  const ledger::Header& last = inventory_.tip().header;
  const ledger::Work shown =
      ledger::work_of(ledger::comparable_work(last, tip.header) ? tip.header.bits : last.bits);
  credit.shared_work = credit.work = std::max(credit.work, own) + shown;
  for (int more = 0; more < kSharedCreditBlocks; ++more)
    credit.shared_work = credit.shared_work + shown;
  credit.shown = std::min(time_of(tip.header), context_.block_clock);
  return credit;
}

bool Lag::has_lapsed(const Tip& tip, const ledger::Work& own) {
  return tip.header.time <= inventory_.tree().median_time(&inventory_.tip()) ||
         credit_for(tip, own).shared_work <= own;
}

// A relay that catches up, or whose slow clock lets blocks in late, gains work although the peer is
// right. Only a block that was made since the peer showed its tip speaks against the peer.
void Lag::carry_credits_over(const ledger::Work& before, const ledger::Work& own) {
  const WallTime made = time_of(inventory_.tip().header);
  for (Credit& credit : credits_ | std::views::values) {
    const bool is_news = made >= credit.shown && !shows_slow_clock(made);
    for (ledger::Work* work : {&credit.work, &credit.shared_work}) {
      if (*work > before && !is_news) *work = *work + (own - before);
    }
  }
}

// While most heartbeats are being lost, a few seconds without the holder's do not show its death.
bool Lag::is_faint(const Peer& peer, Instant now) const {
  if (peer.trickle.is_faint(now)) return true;
  if (!behind() || target_.holder != peer.id || peer.heard() || peer.trickle.is_dead(now))
    return false;
  const size_t faint = std::ranges::count_if(
      mesh_.peers(), [&](const auto& each) { return each.second.trickle.is_faint(now); });
  return 2 * faint > mesh_.peers().size();
}

// That the blocks do not come shows no withholding while its own port is in trouble.
bool Lag::cannot_blame(const Tip& tip, Instant now) const {
  return behind() && target_.holder == tip.holder && context_.port.strained(now, 5 * kGrace);
}

std::optional<Lag::Tip> Lag::find_target(const ledger::Work& own, Instant now) {
  wire::List<Tip, wire::kMaxRelays> ahead;
  std::vector<Tip> lapsed;
  size_t heard = 0;
  lapsed_mask_ = 0;
  for (const auto& [id, peer] : mesh_.peers()) {
    const bool faint = is_faint(peer, now);
    if (!peer.heard() && !faint) continue;
    const wire::Holdings& holdings = faint ? peer.trickle.holdings() : peer.holdings;
    auto tip = holdings.work > own ? proven_tip(id, holdings) : std::nullopt;
    if (tip) tip->since = peer.trickle.is_faint(now) ? peer.trickle.seen_without() : now;
    if (tip && tip->work > own && !is_linked(*tip) && has_lapsed(*tip, own)) {
      lapsed.push_back(*tip);
      lapsed_mask_ |= uint64_t{1} << id;
      continue;
    }
    heard += peer.heard() || holdings.work > own;
    if (tip && tip->work > own) ahead.push_back(*tip);
  }
  const size_t rest = std::popcount(mesh_.announced_mask() & ~lapsed_mask_);
  if (2 * rest > mesh_.peers().size() && 2 * ahead.size() + lapsed.size() > heard) {
    lapsed_mask_ = 0;
    heard += lapsed.size();
    std::ranges::copy(lapsed, std::back_inserter(ahead));
  }
  if (ahead.empty()) return std::nullopt;
  std::ranges::sort(ahead, std::greater(), &Tip::work);
  for (const Tip& tip : ahead) note(tip);
  std::optional<Tip> in_doubt;
  for (size_t holders = 0, sound = 0; const Tip& tip : ahead) {
    if (++holders > heard / 2) return tip;
    if (tip.cheap || is_rejected(tip)) continue;
    const bool early = is_early(tip.header, context_.block_clock);
    if (early ? is_kept_out_by_own_clock(tip, now) : is_out_of_reach(tip)) return tip;
    if (early && !is_timely_for(mesh_.peers().at(tip.holder), tip, now)) continue;
    if (++sound == 2) return tip;
    if (early || !is_linked(tip)) {
      if (credit_for(tip, own).work > own) in_doubt = tip;
    } else if (const Peer& holder = mesh_.peers().at(tip.holder);
               (is_faint(holder, now) || cannot_blame(tip, now)) && !holder.trickle.resyncs(now)) {
      return tip;
    }
  }
  if (inventory_.tip().work > own || quarantine_.holds_better_tip()) return ahead.back();
  return in_doubt;
}

// Any peer may be behind a hearsay, so its tip counts as shown by each, and serves none again.
bool Lag::has_credit_with_all(Tip tip, const ledger::Work& own) {
  return std::ranges::all_of(mesh_.peers() | std::views::keys, [&](wire::RelayId id) {
    tip.holder = id;
    return !has_lapsed(tip, own) && credit_for(tip, own).work > own;
  });
}

void Lag::heed_hearsay(std::optional<Tip>& target, const ledger::Work& own, Instant now) {
  const auto told = mesh_.peers() | std::views::values | std::views::transform(&Peer::hearsay);
  for (const auto& [hearsay, arrived] : told | std::views::join | std::views::values) {
    if (now >= arrived + kHearsayLife || !mesh_.peers().contains(hearsay.holder)) continue;
    std::optional<Tip> tip = proven_tip(hearsay.holder, hearsay.holdings);
    if (!tip || tip->work <= (target ? target->work : own) || tip->cheap || is_rejected(*tip) ||
        is_early(tip->header, context_.block_clock) ||
        (!is_linked(*tip) && !has_credit_with_all(*tip, own)))
      continue;
    tip->since = arrived - hearsay.age_ms * 1ms;
    note(*tip);
    // The teller may have come out of a long cut, while this relay saw the block come.
    if (const Instant seen = first_seen(tip->work); seen != kNever) tip->since = seen;
    target = tip;
  }
}

void Lag::note(const Tip& tip) {
  if (is_linked(tip) && sightings_.size() < kMostDebts) sightings_.try_emplace(tip.work, tip.since);
}

void Lag::update(const ledger::Work& own, bool advertising, Instant now) {
  const ledger::Work before = std::exchange(own_, own);
  if (before == own && now < next_look_) return;
  if (own > before) carry_credits_over(before, own);
  sightings_.erase(sightings_.begin(), sightings_.lower_bound(own));
  next_look_ = now + kPeriod;
  std::optional<Tip> target = find_target(own, now);
  heed_hearsay(target, own, now);
  overdue_.reset();
  if (!target) return debts_.clear();
  target_ = *target;
  for (Debt& debt : debts_) debt.work = std::min(debt.work, target->work);
  while (!debts_.empty() && debts_.front().work <= own) debts_.pop_front();
  if (debts_.size() == kMostDebts) {
    debts_.back().work = target->work;
  } else if (debts_.empty() || debts_.back().work < target->work) {
    debts_.push_back({target->work, advertising ? target->since + kGrace : now});
  }
  for (const Debt& debt : debts_) {
    if (debt.due <= now) overdue_ = debt.work;
  }
}

std::optional<wire::Behind> Lag::notice() const {
  if (!overdue_) return std::nullopt;
  return wire::Behind{target_.height, *overdue_};
}

Instant Lag::first_seen(const ledger::Work& work) const {
  Instant first = kNever;
  for (const auto& [seen, when] : sightings_) first = seen >= work ? std::min(first, when) : first;
  return first;
}

std::string Lag::cause() const {
  if (!quarantine_.held_back_because().empty()) return quarantine_.held_back_because();
  const ledger::Hash hash = target_.header.hash();
  for (const ledger::Hash& block : {hash, target_.header.parent}) {
    if (const std::string* verdict = quarantine_.verdict_on(block)) {
      return fmt::format("it rejects their block {}: {}", block.hex(), *verdict);
    }
  }
  if (inventory_.tree().find(hash) == nullptr && is_early(target_.header, context_.block_clock))
    return "their blocks are too early by this server's clock, so either it or theirs is wrong";
  if (const ledger::Entry* entry = inventory_.tree().find(hash);
      entry != nullptr && !inventory_.can_build_on(*entry)) {
    return "their chain forks below the oldest block that it keeps";
  }
  if (quarantine_.validating()) return "it is still validating or storing their blocks";
  const Quarantine::Item* item = quarantine_.find(hash);
  if (item != nullptr && !item->waits_because.empty()) return item->waits_because;
  return inventory_.tree().find(hash) != nullptr ? "their blocks have not arrived"
                                                 : "their headers have not arrived";
}

std::string Lag::reason() const {
  return fmt::format("it is at height {} and relay {} at {}; {}", inventory_.tip().height,
                     target_.holder, target_.height, cause());
}

}  // namespace tessera::slowpath
