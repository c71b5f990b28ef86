// Where a rehearsal's relays and clients are.
#pragma once

#include "routing/hosting.h"
#include "routing/rehearsal.h"

namespace tessera::routing {

// The counts are of public addresses. Each AS has at most one prefix of unlisted ones, with none.
struct ClientPrefix {
  Asn as = 0;
  uint32_t number = 0;   // Among those of its AS.
  bool longest = false;  // A /24, of which no more-specific spreads.
  uint32_t nodes = 0;
  uint32_t servers = 0;
  uint32_t pools = 0;
  double mining_share = 0;
};

struct PlacedClient {
  bool pool = false;
  bool serves = false;
  double mining_share = 0;         // All add up to 1, unless nobody mines.
  std::vector<uint32_t> prefixes;  // By address.
  std::vector<uint32_t> hidden;    // Places in World::hidden_prefixes.
};

// What a world is built on.
struct Ground {
  AsGraph graph;
  Census census;           // Default: made up.
  std::vector<Asn> hosts;  // Default: as the setup's `placement` says.
};

struct World {
  // Both throw InputError if the topology cannot hold the setup. The second reads no files.
  explicit World(const RehearsalSetup& setup);
  World(const RehearsalSetup& setup, Ground ground);

  // Hidden addresses are numbered after the others.
  uint32_t prefix_of(uint32_t client, uint32_t address = 0) const;
  Asn as_of(uint32_t client, uint32_t address = 0) const {
    return prefixes[prefix_of(client, address)].as;
  }
  void start_serving(uint32_t client);
  // Makes one more node of the AS serve, if one is left: in a prefix without a server, a /24 if
  // there is one, and otherwise one that is not worth hijacking.
  bool add_server_in(Asn as);
  void forget_hidden_addresses();

  uint64_t seed;
  AsGraph graph;
  std::vector<Asn> hosts;  // By relay.
  uint32_t prefixes_per_relay;
  KeptNeighbours kept;
  bool one_way_paths;
  std::vector<PlacedClient> clients;
  std::vector<ClientPrefix> prefixes;
  std::vector<uint32_t> hidden_prefixes;  // By hidden address. The prefixes' counts leave them out.
  std::vector<Asn> pinning;
  std::vector<Asn> trusted;  // Never the attacker: the hosts, and networks that pools run.
};

}  // namespace tessera::routing
