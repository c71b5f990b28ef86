// The blocks that a [blocks] table stands for.
#pragma once

#include "scenario/scenario.h"

namespace tessera::scenario {

// The scenario's [[block]] tables; or its series as such a list, drawn from the seed.
std::vector<ListedBlock> listed_blocks(const Scenario& scenario);

}  // namespace tessera::scenario
