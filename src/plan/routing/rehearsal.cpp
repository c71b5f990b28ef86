#include "routing/rehearsal.h"

#include "routing/campaign.h"
#include "routing/world.h"

namespace tessera::routing {

Rehearsal::Rehearsal(const RehearsalSetup& setup) : world_(std::make_shared<World>(setup)) {}

std::vector<Asn> Rehearsal::relay_ases() const { return world_->hosts; }

uint32_t Rehearsal::address_count(uint32_t client) const {
  return static_cast<uint32_t>(world_->clients[client].prefixes.size());
}

Asn Rehearsal::client_as(uint32_t client, uint32_t address) const {
  return world_->as_of(client, address);
}

uint32_t Rehearsal::client_prefix(uint32_t client, uint32_t address) const {
  return world_->prefix_of(client, address);
}

uint32_t Rehearsal::prefix_count() const { return static_cast<uint32_t>(world_->prefixes.size()); }

uint32_t Rehearsal::hidden_count(uint32_t client) const {
  return static_cast<uint32_t>(world_->clients[client].hidden.size());
}

Hijack Rehearsal::hijack(const HijackOrder& order) const {
  Campaign campaign(*world_, order);
  return {campaign.fates(), campaign.report()};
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
