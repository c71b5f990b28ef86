// A relay that is behind may be on a branch that has lost. It must not prune the block from which
// the winner forks, or it could never follow.
#pragma once

#include "slowpath/mesh/mesh.h"

namespace tessera::slowpath {

// The highest base that leaves every peer's better chain within reach, also while that peer is not
// heard. A tip without headers holds pruning up only during a resync, since anyone on the roster
// can claim one.
ledger::Height highest_safe_base(const Inventory& inventory, const Mesh& mesh, bool resyncing);

}  // namespace tessera::slowpath
