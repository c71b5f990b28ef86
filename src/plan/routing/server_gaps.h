// The networks in which a few more serving nodes would keep most nodes connected.
#pragma once

#include "routing/world.h"

namespace tessera::routing {

inline constexpr uint32_t kFewServers = 3;

// Shares are of all clients, and are means over the sampled attackers.
struct ServerGap {
  Asn as = 0;
  uint32_t servers = 0;  // That it has now.
  double cut_off = 0;    // Its clients that have no chain to a relay.
  double regained = 0;   // Those that get one.
};

// Adds kFewServers to each of the `networks` that lose most clients, and returns those that gain,
// best first. Each attacker aims its `prefixes` at nodes, and chooses again once they are added.
std::vector<ServerGap> server_gaps(World world, uint32_t prefixes, size_t networks);

}  // namespace tessera::routing
