#include "routing/rehearsal.h"

#include "routing/campaign.h"
#include "routing/world.h"

namespace tessera::routing {

Rehearsal::Rehearsal(const RehearsalSetup& setup) : world_(std::make_shared<World>(setup)) {}

std::vector<Asn> Rehearsal::relay_ases() const { return world_->hosts; }

uint32_t Rehearsal::address_count(uint32_t client) const {
  return static_cast<uint32_t>(world_->clients[client].ases.size());
}

Asn Rehearsal::client_as(uint32_t client, uint32_t address) const {
  return world_->clients[client].ases[address];
}

Hijack Rehearsal::hijack(const HijackOrder& order) const {
  const Campaign campaign(*world_, order);
  const AsId attacker = campaign.worst_attacker();
  const Captures taken = campaign.captures(attacker);

  Hijack hijack;
  hijack.relays_ = static_cast<uint32_t>(world_->hosts.size());
  hijack.mesh_ = taken.mesh;
  hijack.report_ = campaign.report(attacker, taken);
  for (size_t client = 0; client < world_->clients.size(); ++client) {
    hijack.first_address_.push_back(static_cast<uint32_t>(hijack.fates_.size() / hijack.relays_));
    for (const size_t site : campaign.sites_of(client)) {
      for (size_t path = site * hijack.relays_; path < (site + 1) * hijack.relays_; ++path) {
        hijack.fates_.push_back((taken.to_relay[path] ? Hijack::kToRelay : 0) |
                                (taken.to_client[path] ? Hijack::kToClient : 0));
      }
    }
  }
  return hijack;
}

Comparison compare_placements(RehearsalSetup setup, const HijackOrder& order) {
  const auto attack = [&](PlacementMode placement, bool follow_advice) {
    setup.placement = placement;
    setup.follow_advice = follow_advice;
    return Rehearsal(setup).hijack(order).report();
  };
  return {attack(PlacementMode::kNaive, false), attack(PlacementMode::kSafe, false),
          attack(PlacementMode::kSafe, true)};
}

}  // namespace tessera::routing
