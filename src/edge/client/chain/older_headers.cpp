#include "client/chain/older_headers.h"

#include "client/timers.h"
#include "transfer/tracking/header_pages.h"
#include "transfer/tracking/hearing.h"
#include "transfer/tracking/reprieves.h"

namespace tessera::client {
namespace {

using ledger::Height;
using transfer::Stretch;

// Ten minutes of blocks. Relays prune seldom.
constexpr Height kSurveyPeriod = 20;
// Each takes a lie or kSilenceLimit.
constexpr uint32_t kMostFailures = 3;
constexpr uint64_t kReviewsPerRecheck = 12;
// For a relay out of reach. Reviews are counted, since the clock also runs while the client is
// paused.
constexpr uint64_t kMostReviews = transfer::kSilenceLimit / kReviewPeriod + 1;
// One in reach is asked once in each.
constexpr uint64_t kMostReviewsInReach = transfer::Hearing::kMostIgnored;
// In reviews. It doubles once as many turns have run out as there are neighbours, in case the link
// is slow. So one that trickles holds up no other for long.
constexpr uint64_t kLeastTurn = 6;
// A node fetches no block at all from a bridge that says it has fewer (BIP 159).
constexpr Height kLeastByHearsay = 288;
// Word ages by up to a survey's period at each server.
constexpr Height kOutdated = 5 * kSurveyPeriod;

}  // namespace

// One that cannot go back all the way must go far enough to be worth a new tree. But the relays'
// own headers may end there, so each neighbour may make one short step.
void OlderHeaders::on_neighbours_anchor(const wire::ChainAnchor& message) {
  if (message.from != stretch_->from() + 1) return;
  if (message.anchor.height == stretch_->from()) return stretch_->on_anchor(message);
  const Height root = tree_.root()->height;
  const bool helps = message.anchor.height > stretch_->from() && message.anchor.height < root &&
                     (uint64_t{message.anchor.height} + transfer::kHeadersPerReply <= root ||
                      !stepped_short_.contains(reading_));
  stretch_.reset();
  if (helps) stretch_.emplace(tree_.params(), message.anchor.height, root);
}

// One that does not know names its tip.
void OlderHeaders::on_hearsay(const wire::ChainAnchor& message) {
  if (hearsay_.asked == 0 || message.lowest_block >= message.anchor.height) return;
  const Height said_at = std::min(message.anchor.height, tree_.best()->height);
  said_at_ = std::min(said_at_, tree_.best()->height);
  if (said_at + kOutdated < said_at_) return;
  const bool is_first = !std::exchange(hearsay_.answered, true);
  if (!is_first && message.lowest_block > hearsay_.lowest_block && said_at <= said_at_ + kOutdated)
    return;
  const bool is_same =
      std::exchange(hearsay_.lowest_block, message.lowest_block) == message.lowest_block;
  said_at_ = is_same ? std::max(said_at_, said_at) : said_at;
}

bool OlderHeaders::on_anchor(transfer::HolderId id, const wire::ChainAnchor& message) {
  if (!transfer::is_relay(id)) {
    if (stretch_ && id == reading_) on_neighbours_anchor(message);
    if (message.from == UINT32_MAX) on_hearsay(message);
    return false;
  }
  const bool first = !relays_.contains(id) || !relays_[id].answered;
  hearsay_ = {};
  said_at_ = std::max(tree_.best()->height, message.anchor.height);
  Relay& relay = relays_[id];
  relay = {message.root_height, message.lowest_block, relay.failures};
  if (stretch_ && id == reading_) stretch_->on_anchor(message);
  return first;
}

void OlderHeaders::on_page(transfer::HolderId id, const wire::Headers& page) {
  if (stretch_ && id == reading_) stretch_->on_page(page);
}

void OlderHeaders::ask_relays(Instant now) {
  for (const auto& [id, holder] : holders_) {
    if (!transfer::is_relay(id)) break;
    if (!relays_.contains(id) || !relays_[id].answered)
      questions_.ask(id, wire::GetChain{UINT32_MAX, true}, now);
  }
}

bool OlderHeaders::any_in_reach(Instant now) const {
  return std::ranges::any_of(holders_, [&](const auto& holder) {
    return transfer::is_relay(holder.first) && holder.second.path(now) != nullptr;
  });
}

void OlderHeaders::survey(Instant now) {
  // A burst of blocks must not start it again before a silent relay has had its time.
  if (surveyed_at_ && (tree_.best()->height < *surveyed_at_ + kSurveyPeriod ||
                       now < survey_began_ + 2 * transfer::kSilenceLimit)) {
    return;
  }
  surveyed_at_ = tree_.best()->height;
  survey_began_ = now;
  reviews_waited_ = 0;
  hearsay_ = {hearsay_.lowest_block};
  for (auto& [id, relay] : relays_) relay = {relay.root_height, relay.lowest_block, 0, false};
  ask_relays(now);
}

void OlderHeaders::review(uint64_t turn, Instant now) {
  turn_due_ = true;
  if (stretch_ && !transfer::is_relay(reading_) && --reviews_left_ == 0) {
    stretch_.reset();
    ++turns_ran_out_;
  }
  reviews_waited_ = any_in_reach(now) || all_have_signed_denials() ? reviews_waited_ + 1 : 0;
  for (auto& [id, relay] : relays_) {
    if (!holders_.contains(id) || holders_.at(id).path(now) == nullptr) relay.answered = false;
  }
  if (reviews_waited_ == 0) search_ = {};
  if (search_.turns > 0) ++search_.reviews;
  const bool young = relays_.empty() || reviews_waited_ < kMostReviewsInReach;
  if (surveyed_at_ && (young || turn % kReviewsPerRecheck == 0)) ask_relays(now);
}

void OlderHeaders::ask_neighbours(uint64_t turn, Instant now) {
  const bool is_due = hearsay_.asked < kReviewsPerRecheck || turn % kReviewsPerRecheck == 0;
  if (!is_due || hearsay_.answered || any_in_reach(now)) return;
  bool has_asked = false;
  for (const auto& [id, holder] : holders_) {
    if (holder.path(now) == nullptr) continue;
    questions_.ask(id, wire::GetChain{UINT32_MAX, true}, now);
    has_asked = true;
  }
  if (has_asked) ++hearsay_.asked;
}

std::optional<Height> OlderHeaders::lowest_block() const {
  if (hearsay_.lowest_block) {
    const Height most = std::max(tree_.best()->height, kLeastByHearsay + 1) + 1 - kLeastByHearsay;
    return std::min(*hearsay_.lowest_block, most);
  }
  std::optional<Height> lowest;
  for (const auto& [id, relay] : relays_) {
    lowest = std::min(lowest.value_or(UINT32_MAX), relay.lowest_block);
  }
  return lowest;
}

// Of those that claim older headers.
std::optional<transfer::HolderId> OlderHeaders::best_relay(Height wanted, Instant now) const {
  std::optional<std::tuple<uint32_t, Height, Duration, transfer::HolderId>> best;
  for (const auto& [id, relay] : relays_) {
    if (!holders_.contains(id) || denies(id) || relay.failures >= kMostFailures) continue;
    const std::tuple rank(relay.failures, std::max(relay.root_height, wanted),
                          holders_.at(id).timeout(now), id);
    best = std::min(best.value_or(rank), rank);
  }
  return best ? std::optional(std::get<3>(*best)) : std::nullopt;
}

bool OlderHeaders::denies(transfer::HolderId relay) const {
  return relays_.contains(relay) && relays_.at(relay).root_height >= tree_.root()->height;
}

bool OlderHeaders::all_deny() const {
  const auto may_have_some = [&](const auto& holder) {
    return transfer::is_relay(holder.first) && !denies(holder.first);
  };
  return !relays_.empty() && std::ranges::none_of(holders_, may_have_some);
}

bool OlderHeaders::has_had_its_time(transfer::HolderId relay, Instant now) const {
  const bool in_reach = holders_.at(relay).path(now) != nullptr;
  return (relays_.contains(relay) && relays_.at(relay).answered) ||
         reviews_waited_ >= (in_reach ? kMostReviewsInReach : kMostReviews);
}

// While no relay is left that claims older headers.
bool OlderHeaders::is_exhausted(Instant now) const {
  size_t neighbours = 0;
  for (const auto& [id, holder] : holders_) {
    if (!transfer::is_relay(id)) {
      neighbours += holder.path(now) != nullptr ? 1 : 0;
      continue;
    }
    if (!has_had_its_time(id, now)) return false;
  }
  if (neighbours == 0) return any_in_reach(now);
  return all_deny() ||
         (!stretch_ && search_.reviews >= kMostReviews && search_.turns >= 2 * neighbours);
}

bool OlderHeaders::awaits_a_relay(Instant now) {
  const Height root = tree_.root()->height;
  const auto may_return_with_them = [&](const auto& each) {
    const auto& [id, holder] = each;
    if (!transfer::is_relay(id) || holder.path(now) != nullptr || denies(id)) return false;
    const transfer::Extents::Word* word = extents_.last_of(id);
    return word == nullptr || word->extent.root_height < root;
  };
  if (std::ranges::none_of(holders_, may_return_with_them)) return false;
  if (!awaited_ || awaited_->first != root) awaited_ = {root, now};
  return now < awaited_->second + transfer::Reprieves::kLength;
}

bool OlderHeaders::start_with_neighbour(Height wanted, Instant now) {
  std::optional<std::tuple<uint32_t, Duration, transfer::HolderId>> best;
  for (const auto& [id, holder] : holders_) {
    if (!turn_due_ || transfer::is_relay(id) || holder.path(now) == nullptr) continue;
    // One that has passed on nothing may only have had nothing new to tell.
    const std::tuple rank(2 * turns_[id] + (holder.announced ? 0 : 1), holder.timeout(now), id);
    best = std::min(best.value_or(rank), rank);
  }
  if (!best) return false;
  reading_ = std::get<2>(*best);
  ++turns_[reading_];
  ++search_.turns;
  ++fruitless_turns_;
  turn_due_ = false;
  reviews_left_ = kLeastTurn << std::min<uint64_t>(turns_ran_out_ / turns_.size(), 10);
  stretch_.emplace(tree_.params(), wanted, tree_.root()->height);
  return true;
}

OlderHeaders::Outcome OlderHeaders::advance(Height wanted, Instant now, WallTime wall) {
  const bool direct = any_in_reach(now);
  const auto relay = direct ? best_relay(wanted, now) : std::nullopt;
  if (!holders_.contains(reading_) || (transfer::is_relay(reading_) ? !direct : relay.has_value()))
    stretch_.reset();
  if (!stretch_ && relay) {
    reading_ = *relay;
    stretch_.emplace(tree_.params(), std::max(relays_.at(*relay).root_height, wanted),
                     tree_.root()->height);
  }
  const bool signed_denials = all_have_signed_denials();
  if ((direct || signed_denials) && (!stretch_ || !transfer::is_relay(reading_))) {
    // If all have only failed, the fault is probably this side's.
    if (!signed_denials &&
        std::ranges::none_of(relays_, [&](const auto& each) { return denies(each.first); })) {
      for (auto& [id, each] : relays_) each.failures = 0;
      if (!stretch_) return {};
    } else if (is_exhausted(now) && !awaits_a_relay(now)) {
      stretch_.reset();
      search_ = {};
      return {.exhausted = true};
    }
  }
  return stretch_ || start_with_neighbour(wanted, now) ? read(wanted, now, wall) : Outcome{};
}

OlderHeaders::Outcome OlderHeaders::read(Height wanted, Instant now, WallTime wall) {
  const Instant next = stretch_->advance(reading_, questions_, now, wall);
  if (stretch_->state() == Stretch::State::running) return {.next = next};
  Outcome outcome{.next = now + 1ms};
  if (stretch_->state() == Stretch::State::done) {
    ledger::HeaderTree& older = stretch_->tree();
    // A relay could otherwise have the tree rebuilt for each header.
    const bool as_promised = older.root()->height == stretch_->from();
    if (as_promised && older.anchor_at(older.best()) == tree_.anchor_at(tree_.root())) {
      outcome.found = std::move(older);
    }
  }
  if (outcome.found) {
    if (outcome.found->size() <= transfer::kHeadersPerReply) stepped_short_.insert(reading_);
    turns_ran_out_ = fruitless_turns_ = 0;
    search_ = {};
  }
  if (transfer::is_relay(reading_) && (!outcome.found || outcome.found->root()->height > wanted))
    ++relays_[reading_].failures;
  stretch_.reset();
  return outcome;
}

}  // namespace tessera::client
