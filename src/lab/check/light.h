// The floor under a block's delay: one datagram, which every hop passes on at once.
#pragma once

#include "check/planned.h"

namespace tessera::check {

// How long after it left its miner it would arrive, by the quickest way through a live relay that
// is open at that moment. The way to a relay and the way from one need only that direction. A link
// between neighbours needs both. kForever if there is none.
struct Light {
  std::vector<Duration> relays;
  std::vector<Duration> clients;
};

Light light_times(const PlannedDuties& duties, uint32_t miner, Duration at);

}  // namespace tessera::check
