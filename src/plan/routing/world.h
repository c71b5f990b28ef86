// Where a rehearsal's relays and clients are.
#pragma once

#include "routing/as_graph.h"
#include "routing/rehearsal.h"

namespace tessera::routing {

// A prefix that holds clients' public addresses.
struct ClientPrefix {
  Asn as = 0;
  uint32_t number = 0;   // Among those of its AS.
  bool longest = false;  // A /24, of which no more-specific spreads.
  uint32_t nodes = 0;
  uint32_t pools = 0;
  double mining_share = 0;
};

struct PlacedClient {
  bool pool = false;
  double mining_share = 0;  // All add up to 1, unless nobody mines.
  uint32_t prefix = 0;      // Of its public address.
  std::vector<Asn> ases;    // By address.
};

struct World {
  // Throws InputError if the topology cannot hold the setup.
  explicit World(const RehearsalSetup& setup);

  uint64_t seed;
  AsGraph graph;
  std::vector<Asn> hosts;  // By relay.
  std::vector<PlacedClient> clients;
  std::vector<ClientPrefix> prefixes;
  std::vector<Asn> pinning;
  std::vector<Asn> trusted;  // Never the attacker: the hosts, and networks that pools run.
};

}  // namespace tessera::routing
