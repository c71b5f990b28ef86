#include "neighbours/enlister.h"

#include "transfer/tracking/turns.h"
#include "wire/manifest.h"

namespace tessera::neighbours {

// Two renewals in a row may fail, at a review a second.
constexpr uint64_t kReviewsPerRenewal = 32;
static_assert(3 * kReviewsPerRenewal * 1s < wire::kListingLife);

// Anyone on the path may repeat a challenge.
constexpr Duration kLeastAnswerGap = 20ms;

wire::Enlist Enlister::request(uint64_t answer) const {
  wire::Enlist enlist{{.port = port_.port}, mbit_, answer};
  if (const uint8_t percent = budget_.turned_away_percent()) enlist.turned_away_percent = percent;
  return enlist;
}

bool Enlister::asks_by(const wire::Path& path, Instant now) const {
  // A port on [::] takes both families.
  if (is_ipv4(port_) != is_ipv4(path.remote) && (is_ipv4(port_) || !is_wildcard(port_)))
    return false;
  const auto own = std::ranges::find(setup_.locals, host_of(port_), wire::host_of);
  return own == setup_.locals.end() || is_wildcard(port_)
             ? setup_.is_shown(path, setup_.host.relay_paths(now))
             : own - setup_.locals.begin() == path.local;
}

void Enlister::on_challenge(wire::RelayId relay, const wire::Endpoint& from,
                            const wire::Challenge& challenge, Instant now) {
  const auto standing = standings_.find({relay, is_ipv4(from)});
  if (standing == standings_.end() || now < standing->second.challenged + kLeastAnswerGap) return;
  standing->second = {.challenged = now, .owed = false};
  owned_stripe_ = challenge.answer % wire::kCodedStripes;
  for (const auto& [id, source] : setup_.host.relay_paths(now)) {
    const wire::Path& path = source->channel.path;
    if (id == relay && is_ipv4(path.remote) == is_ipv4(from) && asks_by(path, now))
      source->channel.send_twice(request(challenge.answer));
  }
}

void Enlister::review(uint64_t turn, Instant now) {
  for (auto& [key, standing] : standings_) standing.owed |= turn % kReviewsPerRenewal == 0;
  for (const auto& [relay, source] : setup_.host.relay_paths(now)) {
    if (!asks_by(source->channel.path, now)) continue;
    Standing& standing = standings_[{relay, is_ipv4(source->channel.path.remote)}];
    if (standing.owed && transfer::takes_turn(standing.unanswered++, kReviewsPerRenewal))
      source->channel.send(request(0));
  }
}

size_t Enlister::listed_at(Instant now) const {
  uint64_t relays = 0;
  for (const auto& [key, standing] : standings_) {
    if (now < standing.challenged + wire::kListingLife) relays |= uint64_t{1} << key.first;
  }
  return std::popcount(relays);
}

}  // namespace tessera::neighbours
