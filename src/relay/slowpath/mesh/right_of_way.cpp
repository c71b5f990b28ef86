#include "slowpath/mesh/right_of_way.h"

#include "slowpath/mesh/lag.h"

namespace tessera::slowpath {
namespace {

// The longest round trip, and the wait for a heartbeat.
constexpr Duration kPatience = 500ms;
// The port is taken for this long at a time, so it is soon free again.
constexpr Duration kSlice = 100ms;

}  // namespace

bool RightOfWay::most_peers_starve(Instant now) const {
  size_t heard = 0;
  size_t starving = 0;
  for (const auto& [id, peer] : mesh_.peers()) {
    if (!peer.heard()) continue;
    ++heard;
    const Instant told = since_ + kPatience / 2;
    // If it still hears nothing once the port has been quiet, the port is not at fault.
    const bool deaf =
        peer.echoed < since_ && peer.stamp_arrived >= told && now < since_ + 2 * kPatience;
    starving +=
        peer.holdings.work < work_ && (now < since_ + kPatience || deaf || peer.requested >= told);
  }
  return starving > std::max<size_t>(heard / 2, 1);
}

Instant RightOfWay::advance(const ledger::Work& own, Instant now) {
  if (now >= since_ + Lag::kGrace || !most_peers_starve(now)) {
    if (std::exchange(work_, own) == own) return kNever;
    since_ = now;
  }
  if (now < since_ + kPatience || port_.served_at() < since_) return kNever;
  port_.set_rate(std::min(port_.rate(), port_.least_rate()));
  port_.reserve_until(now + kSlice);
  return now + kSlice / 2;
}

}  // namespace tessera::slowpath
