#include "overview/witnesses.h"

namespace tessera::overview {
namespace {

// A watch breaks when over a fifth of about the last twenty news are lost. Below that, under 1% of
// the clients that have no other witness lose three reports in a row.
constexpr double kFading = 0.95;
constexpr double kMostLost = 4;

}  // namespace

void Witnesses::Span::extend(Instant now) {
  if (now > until + kPause) since = now;
  until = std::max(until, now);
}

void Witnesses::resume(Instant until) {
  const auto lead_in = [&](Span& span) {
    if (span.since == kNever || span.since <= until + kPause)
      span = {kLongAgo, std::max(span.until, until)};
  };
  lead_in(hearing_);
  for (auto& [id, relay] : relays_) lead_in(relay.watch);
}

void Witnesses::set_roster(const wire::Roster& roster) {
  std::erase_if(relays_, [&](const auto& entry) { return roster.find(entry.first) == nullptr; });
  for (const wire::RosterRelay& relay : roster.relays) relays_.try_emplace(relay.id);
}

bool Witnesses::on_news(wire::RelayId from, const News& news, Instant now) {
  const auto found = relays_.find(from);
  if (found == relays_.end()) return false;
  Relay& relay = found->second;
  const bool same_run = news.run == relay.run;
  if (same_run && news.serial <= relay.serial) return false;
  review(now);
  relay.lost = relay.lost * kFading + (news.serial - relay.serial - 1);
  if (same_run && relay.lost > kMostLost) relay.watch = {};
  if (!same_run || relay.lost > kMostLost) {
    relay.watching_since = kNever;
    relay.lost = 0;
  }
  const bool serves = news.vitals.advertising && !news.vitals.behind;
  relay.watching_since = serves ? std::min(relay.watching_since, now) : kNever;
  if (serves) relay.watch.extend(now);
  relay.vitals = news.vitals;
  relay.heard = now;
  relay.run = news.run;
  relay.serial = news.serial;
  review(now);
  return true;
}

void Witnesses::on_fronts(wire::RelayId from, const FrontsNews& news, Instant now) {
  const auto found = relays_.find(from);
  if (found == relays_.end()) return;
  using State = FrontsNews::Front::State;
  Relay& relay = found->second;
  for (size_t i = 0; i < news.fronts.size(); ++i) {
    if (news.fronts[i].state == State::draining) relay.drained = now;
    if (news.fronts[i].state != State::lost) continue;
    if (now > relay.lacked_front + kBreak || i >= relay.site.fronts.size() ||
        relay.site.fronts[i].state != State::lost)
      relay.lost_front = now;
    relay.lacked_front = now;
  }
  relay.site = news;
  relay.site_heard = now;
}

void Witnesses::review(Instant now) {
  size_t heard = 0;
  for (auto& [id, relay] : relays_) {
    if (now > relay.heard + kBreak) {
      relay.watching_since = kNever;
      if (relay.heard != kLongAgo) relay.watch = {};
    } else {
      ++heard;
    }
  }
  if (hearing_since_ != kNever && 2 * heard <= relays_.size()) hearing_ = {};
  hearing_since_ = 2 * heard > relays_.size() ? std::min(hearing_since_, now) : kNever;
  if (hearing_since_ != kNever) hearing_.extend(now);
  reviewed_ = now;
}

Instant Witnesses::watching_since(wire::RelayId relay) const {
  const auto found = relays_.find(relay);
  return found != relays_.end() ? found->second.watching_since : kNever;
}

std::optional<wire::RelayId> Witnesses::draining_peer(wire::RelayId own, Instant now) const {
  for (const auto& [id, relay] : relays_) {
    if (id != own && now < relay.site_heard + kBreak && !relay.site.fronts.empty() &&
        relay.site.fronts.front().state == FrontsNews::Front::State::draining)
      return id;
  }
  return std::nullopt;
}

bool Witnesses::watch(const Client& client) const {
  const Instant known = std::max(client.heard, client.local.vouched);
  return hearing_.covers(known, reviewed_) &&
         std::ranges::any_of(client.witnesses, [&](wire::RelayId id) {
           const auto found = relays_.find(id);
           return found != relays_.end() && found->second.watch.covers(known, reviewed_);
         });
}

}  // namespace tessera::overview
