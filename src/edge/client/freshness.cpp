#include "client/freshness.h"

#include "client/timers.h"
#include "transfer/tracking/proven_work.h"
#include "wire/nonce_tree.h"

namespace tessera::client {
namespace {

using wire::kWordLife;

// What a client is given to find a chain in, before its own proof runs out.
constexpr Duration kSearchTime = 1500ms;
constexpr size_t kMostTips = 16;
// A regular poll and its repeats show within this whether a relay has a block.
constexpr Duration kTimeToAgree = 1500ms;
// P8 allows 6 s from any one relay's announcement, and a timer may be a little late.
constexpr Duration kLongestUnheard = 5800ms;
// A relay that has been silent for this long was out of reach when any block that counts came.
constexpr Duration kLongestPollGap = 2 * kLongestUnheard;
// Until a relay has seen that a peer has a new block.
constexpr Duration kMeshDelay = 1s;
// Until every relay holds it, by P1.
constexpr Duration kTimeToSpread = 2s;

}  // namespace

void Freshness::Until::extend(const Until& other) {
  *this = {std::max(any, other.any), std::max(well, other.well)};
}

void Freshness::Until::limit(const Until& other) {
  *this = {std::min(any, other.any), std::min(well, other.well)};
}

ledger::Work Freshness::Tip::work_below() const { return work - ledger::work_of(header.bits); }

Instant Freshness::Tip::due_with(const ledger::Work& held) const {
  return untold_due < due && held < work_below() ? untold_due : due;
}

void Freshness::Relay::prove(const ledger::Work& work, const Until& until) {
  const auto tip = std::ranges::lower_bound(tips, work, {}, &Tip::work);
  if (tip != tips.end()) tip->proven.extend(until);
}

Freshness::Until Freshness::Relay::current(const ledger::Work& held) const {
  if (tips.empty()) return {kNever, kNever};
  return tips.front().work <= held ? tips.front().proven : Until{};
}

Instant Freshness::Relay::last_word() const {
  return std::max(answered.any - kProofLife, attested.any - kWordLife);
}

Instant Freshness::Relay::silence_due() const {
  return missed ? last_word() + kLongestUnheard : kNever;
}

void Freshness::on_announced(size_t relay, const ledger::Header& tip, const ledger::Work& work,
                             Instant now) {
  if (twin_) twin_->on_announced(relay, tip, work, now);
  std::vector<Tip>& tips = relays_[relay].tips;
  if (const auto next = std::ranges::lower_bound(tips, work, {}, &Tip::work); next != tips.end()) {
    // It was overtaken on its way, or the other is a lie. It may be the only one whose header
    // connects, or that the client holds.
    if (held_ < next->work && work < next->work && tips.size() < kMostTips)
      tips.insert(next, {tip,
                         work,
                         next->heard,
                         next->born_after,
                         {},
                         std::min(next->due, next->untold_due),
                         next->dated});
    return;
  }
  const Instant asked = relays_[relay].answered.any - kProofLife;
  const Instant born_after = now < asked + kLongestPollGap ? asked : kNever;
  if (tips.size() < kMostTips)
    return tips.push_back({tip, work, now, born_after, {}, relays_[relay].silence_due()});
  tips.back().header = tip;
  tips.back().work = work;
}

void Freshness::on_forwarded(size_t relay, const wire::Announcement& announcement, Instant now) {
  if (twin_) twin_->on_forwarded(relay, announcement, now);
  on_announced(relay, announcement.holdings.tip.header, announcement.holdings.work, now);
  Tip& tip = relays_[relay].tips.back();
  const std::optional<Instant> signed_at = clocks_.signed_at(announcement);
  // One from the future shows that the relay's clock has been set since.
  if (tip.born == kLongAgo && tip.work == announcement.holdings.work && signed_at &&
      *signed_at <= now)
    tip.born = *signed_at - announcement.tip_age();
}

void Freshness::on_told(size_t relay, const wire::Announcement& announcement, Instant signed_after,
                        Instant now) {
  if (twin_) twin_->on_told(relay, announcement, signed_after, now);
  const wire::Holdings& holdings = announcement.holdings;
  Relay& its = relays_[relay];
  const size_t known = its.tips.size();
  clocks_.on_announcement(announcement, signed_after);
  on_announced(relay, holdings.tip.header, holdings.work, now);
  Tip& tip = its.tips.back();
  if (its.tips.size() == known || tip.work != holdings.work) return;
  tip.dated = true;
  tip.born = clocks_.signed_at(announcement).value() - announcement.tip_age();
  tip.due = std::max(its.last_word(), tip.born) + kLongestUnheard;
  if (known == 0 || its.tips[known - 1].work < tip.work_below())
    tip.untold_due = its.last_word() + kLongestUnheard;
}

void Freshness::on_dated(size_t relay, const wire::Announcement& announcement,
                         Instant signed_after) {
  if (twin_) twin_->on_dated(relay, announcement, signed_after);
  std::vector<Tip>& tips = relays_[relay].tips;
  if (tips.size() < 2 || tips.back().header != announcement.holdings.tip.header) return;
  Tip& before = tips[tips.size() - 2];
  if (before.work != tips.back().work_below()) return;
  const Instant born = signed_after - announcement.tip_age();
  Until until = Until::of(born + kWordLife, announcement.hears_half());
  // Where a poll between has proved nothing, the relay may have been behind.
  const Until polled = before.undated.emplace(before.undated.value_or(before.proven));
  until.limit({polled.any + kPollPeriod, polled.well + kPollPeriod});
  before.proven.extend(until);
}

void Freshness::on_polled(size_t relay, const Proof& proof, bool hears_half, Instant answer_due) {
  if (twin_) twin_->on_polled(relay, proof, hears_half, answer_due);
  if (proof.answered() == kLongAgo) return;
  relays_[relay].missed = proof.missed();
  relays_[relay].answered = Until::of(proof.answered_until(), hears_half);
  relays_[relay].prove(proof.work(), Until::of(proof.answered() + kWordLife, hears_half));
  confirmed_.extend(Until::of(proof.confirmed_until(), hears_half));
  if (hears_half)
    answer_due_ = std::max(answer_due_, std::min(answer_due, proof.answered_until() - kSearchTime));
}

void Freshness::on_attested(size_t relay, const wire::Attestation& attestation, Instant asked,
                            Instant now) {
  if (twin_) twin_->on_attested(relay, attestation, asked, now);
  on_announced(relay, attestation.tip, attestation.work, now);
  if (attestation.peers_work > held_) return;
  const Until until = Until::of(asked + kWordLife, attestation.hears_half());
  relays_[relay].attested.extend(until);
  relays_[relay].prove(attestation.work, until);
}

void Freshness::set_unsurpassed(Instant as_of) {
  if (twin_) twin_->set_unsurpassed(as_of);
  unsurpassed_ = as_of;
}

Instant Freshness::disowned_until() const {
  return disowned_before_ != kLongAgo ? disowned_before_ + kWordLife : kNever;
}

void Freshness::reset(size_t relay) {
  if (twin_) twin_->reset(relay);
  relays_.resize(std::max(relays_.size(), relay + 1));
  relays_[relay] = {};
}

void Freshness::drop_claims(size_t relay) {
  if (twin_) twin_->drop_claims(relay);
  std::vector<Tip>& tips = relays_[relay].tips;
  std::erase_if(tips, [&](const Tip& tip) { return tip.work > held_; });
  if (tips.empty()) relays_[relay] = {};
}

bool Freshness::doubts_a_tip(const ledger::Work& work) const {
  return std::ranges::any_of(relays_, [&](const Relay& relay) {
    return !relay.tips.empty() && relay.tips.back().work > work &&
           tree_.find(relay.tips.back().header.parent) == nullptr;
  });
}

bool Freshness::is_lone(const Relay& claimant, const Tip& tip, Instant now) const {
  const Instant born_by = tip.dated ? std::min(tip.born + wire::kRefreshDue, tip.heard) : tip.heard;
  const Instant overdue = std::max(tip.heard, born_by + kTimeToSpread);
  bool passed_over = false;
  for (const Relay& other : relays_) {
    if (&other == &claimant || other.tips.empty()) continue;
    if (other.tips.back().work >= tip.work) return false;
    passed_over |= other.is_heard(now) && other.last_word() > overdue;
  }
  return passed_over;
}

std::optional<Freshness::Overdue> Freshness::overdue_tip(Instant now) const {
  const bool counts_against_all = behind_ && std::ranges::any_of(relays_, [&](const Relay& each) {
                                    return each.is_heard(now);
                                  });
  for (const Relay& relay : relays_) {
    const auto lacking = std::ranges::upper_bound(relay.tips, held_, {}, &Tip::work);
    if (lacking == relay.tips.end()) continue;
    if (counts_against_all || (relay.is_heard(now) && now >= relay.current(held_).any))
      return Overdue{lacking->header, is_lone(relay, *lacking, now)};
  }
  return std::nullopt;
}

std::optional<Freshness::Tip> Freshness::first_proven_lacking() const {
  std::optional<Tip> first;
  for (const Relay& relay : relays_) {
    for (const Tip& tip : relay.tips) {
      if (tip.work > held_ && tip.heard >= disowned_before_ &&
          (!first || tip.heard < first->heard) && transfer::proven_work(tree_, tip.header) > held_)
        first = tip;
    }
  }
  return first;
}

std::optional<Diagnosis> Freshness::proven_with(const ledger::Work& held, Instant now) {
  if (!twin_) twin_ = std::make_shared<Freshness>(*this);
  twin_->update(std::max(held, held_), now);
  const Status status = twin_->status_.value_or(Status::stale);
  if (status == Status::stale) return std::nullopt;
  if (status == Status::fresh) return Diagnosis{status, Reason::none, {}, twin_->proven_until_};
  return Diagnosis{status, Reason::relay_isolated, std::string(explain(Reason::relay_isolated)),
                   twin_->proven_until_};
}

Instant Freshness::first_heard_of_more() const {
  const std::optional<Tip> first = first_proven_lacking();
  return first ? first->heard : kNever;
}

// Until when this relay's answers count, by rule 2.
Instant Freshness::ignorance_ends(const Relay& relay, const std::optional<Tip>& lacking) const {
  if (!lacking || lacking->born_after == kNever) return kNever;
  const Instant agreed_by = lacking->heard + kTimeToAgree;
  const auto its = std::ranges::upper_bound(relay.tips, held_, {}, &Tip::work);
  if (its != relay.tips.end() && its->heard <= agreed_by) return kNever;
  return std::max(lacking->born_after + kWordLife, agreed_by);
}

// Of the first block that the client lacks. kLongAgo if no announcement dates it.
Instant Freshness::earliest_birth() const {
  Instant born = kNever;
  for (const Relay& relay : relays_) {
    for (const Tip& tip : relay.tips) {
      if (tip.born != kLongAgo && tip.work > held_ && tip.work_below() <= held_)
        born = std::min(born, tip.born);
    }
  }
  return born != kNever ? born : kLongAgo;
}

// When that block may be too old, by rule 3. Word of a later block does not say when a relay got
// this one.
Instant Freshness::silence_counts_at(const Tip& lacking, Instant now) const {
  const bool direct =
      std::ranges::any_of(relays_, [&](const Relay& relay) { return now < relay.answered.any; });
  const Instant least_due = earliest_birth() + kLongestUnheard - kMeshDelay;
  Instant first = kNever;
  for (const Relay& relay : relays_) {
    bool has_told = false;
    Instant due = kNever;
    for (const Tip& tip : relay.tips) {
      if (tip.work <= held_) continue;
      has_told |= tip.work <= lacking.work;
      if (tip.work <= lacking.work && tip.dated) first = std::min(first, tip.due_with(held_));
      due = std::min(due, tip.due_with(held_));
    }
    if (has_told || !direct) continue;
    if (lacking.heard - (kLongestPollGap - kLongestUnheard) < std::min(due, relay.silence_due()))
      first = std::min({first, due, std::max(relay.silence_due(), least_due)});
  }
  return first;
}

Instant Freshness::update(const ledger::Work& held, Instant now) {
  held_ = held;
  if (const Instant due = std::exchange(answer_due_, kLongAgo); due > kLongAgo)
    direct_until_ = std::max(direct_until_, std::min(due, confirmed_.well - kSearchTime));

  disowned_before_ = kLongAgo;
  if (now < unsurpassed_ + kWordLife && first_heard_of_more() < unsurpassed_)
    disowned_before_ = unsurpassed_;

  Until until;
  bool answered = false;
  const std::optional<Tip> lacking = first_proven_lacking();
  for (Relay& relay : relays_) {
    while (relay.tips.size() > 1 && relay.tips[1].work <= held) {
      relay.tips[1].proven.extend(relay.tips[0].proven);
      relay.tips.erase(relay.tips.begin());
    }
    Until its = relay.answered;
    its.limit(confirmed_);
    const Instant trusted = ignorance_ends(relay, lacking);
    its.limit({trusted, trusted});
    // An attestation was signed after it was asked for, so it needs no confirmation.
    its.extend(relay.attested);
    answered |= now < its.any;
    its.limit(relay.current(held));
    until.extend(its);
  }
  const Instant heard = lacking ? lacking->heard : kNever;
  const bool was_stale = status_.value_or(Status::stale) == Status::stale;
  const Instant behind_at = !lacking ? kNever
                            : was_stale
                                ? now
                                : std::min(heard + kWordLife, silence_counts_at(*lacking, now));
  behind_ = behind_at <= now || (lacking && now >= std::max(heard + kTimeToAgree, until.any));
  until.limit({behind_at, behind_at});
  until.limit({disowned_until(), disowned_until()});

  if ((status_ == Status::stale ? now + kPollPeriod : now) < until.any) {
    status_ = now < until.well ? Status::fresh : Status::isolated;
    return proven_until_ = now < until.well ? until.well : until.any;
  }
  // A client that has just started is given the time to fetch what it lacks.
  const Instant known_at = started_ + (answered ? kWordLife : kProofLife);
  if (!status_ && now < known_at) return known_at;
  status_ = Status::stale;
  return proven_until_ = kNever;
}

}  // namespace tessera::client
