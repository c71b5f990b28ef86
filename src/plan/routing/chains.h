// Who gets blocks during a hijack: straight from a relay, or down a chain of serving neighbours.
//
// A link is used only by the client that knows the server, joins their first addresses, and needs
// both directions. Only serving clients pass blocks on.
#pragma once

#include "routing/diversions.h"

namespace tessera::routing {

// By client: the servers that it knows, drawn as the relays' directory draws them.
Adjacency draw_neighbours(const World& world);

// What an attacker announces.
struct Targets {
  Relays relays = 0;               // Every prefix of these.
  std::vector<uint32_t> prefixes;  // Clients' prefixes, by their place in the world's list.
};

// The site of a prefix that is announced.
Site hijacked_site(const World& world, const Diversions& diversions, uint32_t prefix);
// By prefix.
std::vector<Site> sites_under(const Targets& targets, const World& world,
                              const Diversions& diversions);

inline constexpr uint32_t kNoChain = UINT32_MAX;

// By client: the fewest neighbours between it and a relay, or kNoChain. `sites` is by prefix.
std::vector<uint32_t> chain_lengths(const World& world, const Adjacency& neighbours,
                                    Attacker& attacker, Relays hijacked,
                                    std::span<const Site> sites);

}  // namespace tessera::routing
