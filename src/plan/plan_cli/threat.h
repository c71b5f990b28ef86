// Reach: what the worst attacker leaves of a census of nodes, with spare prefixes and neighbours.
#pragma once

#include "plan_cli/output.h"
#include "routing/world.h"

namespace tessera::plan {

struct Threat {
  uint32_t prefixes = 48;  // The attacker's budget.
  uint32_t prefixes_per_relay = 8;
  double serving_percent = 3;

  // Both add a table, and its JSON, to `output`.
  void describe_reach(const routing::Ground& ground, uint64_t seed, Output& output) const;
  void describe_server_gaps(routing::Ground ground, uint64_t seed, Output& output) const;
};

}  // namespace tessera::plan
