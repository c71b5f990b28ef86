// Where an operator's own serving nodes would keep most nodes connected.
#pragma once

#include "routing/world.h"

namespace tessera::routing {

// Shares are of all clients, and are means over the sampled attackers.
struct ServerGap {
  Asn as = 0;
  uint32_t servers = 0;  // That it had.
  uint32_t added = 0;
  double cut_off = 0;   // Its clients that had no way to a relay.
  double regained = 0;  // Those that have one with all the new servers, its own and others.
};

// Makes up to `count` more of the world's nodes serve, and returns their networks, those that
// regain most first. A few go next to the hosts, and the rest to the networks that lose most
// clients. Each attacker aims its `prefixes` at nodes, and chooses again once the servers are
// added.
std::vector<ServerGap> add_own_servers(World& world, uint32_t prefixes, uint32_t count);

}  // namespace tessera::routing
