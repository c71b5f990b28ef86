// What each relay lacked of the blocks that its peers held, which sets how long it may take to
// advertise after a start (see scenario/liveness.h).
#pragma once

#include "check/facts.h"

namespace tessera::check {

// Fills in `lacks` and `yet_to_advertise`.
void find_backlogs(std::vector<RelayConditions>& relays, const Facts& facts);

}  // namespace tessera::check
