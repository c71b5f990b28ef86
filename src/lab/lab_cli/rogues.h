// The `rogue` events: which clients turn bad when, and the invalid blocks that they push.
#pragma once

#include "adversary/rogue.h"
#include "lab_cli/blocks.h"
#include "lab_cli/timeline.h"

namespace tessera::lab {

class Rogues {
 public:
  // The clock must outlive it, and it must outlive the swarm.
  Rogues(const scenario::Plan& plan, Blocks& blocks, const RunClock& clock,
         const wire::Roster& roster);

  // Empty for a client that stays honest.
  swarm::MakeMiddleman middleman(uint32_t client, uint16_t serving_local) const;

 private:
  const RunClock& clock_;
  std::map<uint32_t, std::vector<scenario::PlannedRogue>> turns_;  // By client.
  std::map<Duration, adversary::Forgery> forgeries_;               // Each races a true block.
};

}  // namespace tessera::lab
