#include "client/relays/relay_clocks.h"

#include <algorithm>

#include "wire/nonce_tree.h"

namespace tessera::client {
namespace {

using std::chrono::milliseconds;

// Any time may be signed, and must not overflow.
milliseconds lead_of(const wire::Announcement& announcement, Instant at) {
  return milliseconds(std::min<uint64_t>(announcement.time_ms, INT64_MAX / 2)) -
         std::chrono::floor<milliseconds>(at.time_since_epoch());
}

// Each time is rounded to a millisecond.
constexpr milliseconds kRounding{2};
// An Instant holds three times as much.
constexpr std::chrono::years kFarthest{90};

}  // namespace

void RelayClocks::on_announcement(const wire::Announcement& announcement, Instant now) {
  leads_.try_emplace(announcement.relay, kKept).first->second.push_back(lead_of(announcement, now));
}

std::optional<Instant> RelayClocks::signed_at(const wire::Announcement& announcement) const {
  const auto leads = leads_.find(announcement.relay);
  if (leads == leads_.end()) return std::nullopt;
  const milliseconds at = lead_of(announcement, {}) - std::ranges::max(leads->second);
  return Instant(std::clamp<milliseconds>(at, -kFarthest, kFarthest));
}

bool RelayClocks::is_older(const wire::Announcement& announcement, Instant then) const {
  const milliseconds lead = lead_of(announcement, then);
  size_t others = 0;
  for (const auto& [relay, leads] : leads_) {
    const milliseconds most = std::ranges::max(leads);
    if (relay == announcement.relay && lead + kRounding < most) return true;
    // Their clocks differ a little.
    others += lead + std::chrono::floor<milliseconds>(wire::kWordLife) < most;
  }
  return others >= 2;
}

}  // namespace tessera::client
