// Chooses the ASes that host the relays.
//
// Hosts peer with each other, and have no customers or pin their routes, so nobody can offer one of
// them a better route to another. Among such meshes the search looks for the one that keeps most
// clients, one way and both ways, with ties to the attacker. It grows a mesh greedily from each of
// many first hosts, and then swaps hosts while that helps. The result is good, not proven best. It
// depends on the seed and not on the number of cores.
#pragma once

#include "routing/coverage.h"
#include "routing/mesh.h"

namespace tessera::routing {

struct SearchEffort {
  SampleSize sample;
  size_t estimates = 0;  // No new start is made after this many meshes were weighed.
  size_t finalists = 0;  // Scored exactly, if more than one.
};

// Two million sampled pairs. Meshes too close for them to tell apart meet again as finalists.
inline constexpr SearchEffort kThorough{{SIZE_MAX, 32768}, 400'000, 24};
// One round of starts: a fraction of a second.
inline constexpr SearchEffort kQuick{{2048, 2048}, 1, 1};

// The hosts in ascending order of AS number. Throws InputError if it finds no mesh.
Placement place(const AsGraph& graph, const Demand& demand, const MeshRules& rules,
                const SearchEffort& effort, uint64_t seed, const Progress& progress = {});

}  // namespace tessera::routing
