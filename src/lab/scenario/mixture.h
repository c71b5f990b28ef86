// Random mixtures of faults.
#pragma once

#include "scenario/scenario.h"

namespace tessera::scenario {

// `count` [[event]] tables, as text, drawn from the scenario's seed and spread over the time in
// which its blocks are mined. Kills and pauses spare half of the relays, rounded down, so that the
// ports that are left can carry the load. Floods need root, so they come only if asked for.
std::string draw_mixture(const Scenario& scenario, uint32_t count, bool floods);

}  // namespace tessera::scenario
