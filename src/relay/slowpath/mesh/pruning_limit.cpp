#include "slowpath/mesh/pruning_limit.h"

namespace tessera::slowpath {

ledger::Height highest_safe_base(const Inventory& inventory, const Mesh& mesh, bool resyncing) {
  const ledger::Entry& tip = inventory.tip();
  ledger::Height highest = std::numeric_limits<ledger::Height>::max();
  for (const auto& [id, peer] : mesh.peers()) {
    if (peer.holdings.work <= tip.work) continue;
    const ledger::Entry* theirs = inventory.tree().find(peer.holdings.tip.header.hash());
    if (theirs == nullptr && resyncing) return 0;
    if (theirs == nullptr || theirs->work <= tip.work || !inventory.can_build_on(*theirs)) continue;
    const ledger::Entry* fork = ledger::HeaderTree::fork_point(&tip, theirs);
    if (fork != &tip) highest = std::min(highest, fork->height);
  }
  return highest;
}

}  // namespace tessera::slowpath
