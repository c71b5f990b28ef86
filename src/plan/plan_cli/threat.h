// Reach: what the worst attacker leaves of a census of nodes, and of made-up pools among them.
#pragma once

#include "plan_cli/output.h"
#include "routing/world.h"

namespace tessera::plan {

struct Threat {
  uint32_t prefixes = 48;  // The attacker's budget.
  uint32_t prefixes_per_relay = 8;
  double serving_percent = 3;

  // Both add tables, and their JSON, to `output`.
  void describe_reach(const routing::Ground& ground, uint64_t seed, Output& output) const;
  void describe_own_servers(routing::Ground ground, uint64_t seed, uint32_t servers,
                            Output& output) const;
};

}  // namespace tessera::plan
