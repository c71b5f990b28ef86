// The floor under a block's delay: one datagram, which every hop passes on at once.
#pragma once

#include "check/planned.h"

namespace tessera::check {

// By client: how long after `at` such a datagram from `miner` would arrive, by the
// quickest way through a live relay. kForever if there is none.
std::vector<Duration> light_times(const PlannedDuties& duties, uint32_t miner, Duration at);

}  // namespace tessera::check
