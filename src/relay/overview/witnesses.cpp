#include "overview/witnesses.h"

namespace tessera::overview {
namespace {

// A watch breaks when over a fifth of about the last twenty news are lost. Below that, under 1% of
// the clients that have no other witness lose three reports in a row.
constexpr double kFading = 0.95;
constexpr double kMostLost = 4;

}  // namespace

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
  if (!same_run || relay.lost > kMostLost) {
    relay.watching_since = kNever;
    relay.lost = 0;
  }
  const bool serves = news.vitals.advertising && !news.vitals.behind;
  relay.watching_since = serves ? std::min(relay.watching_since, now) : kNever;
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
    } else {
      ++heard;
    }
  }
  hearing_since_ = 2 * heard > relays_.size() ? std::min(hearing_since_, now) : kNever;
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
  return hearing_since_ <= known && std::ranges::any_of(client.witnesses, [&](wire::RelayId relay) {
           return watching_since(relay) <= known;
         });
}

}  // namespace tessera::overview
