// Who can both learn and spread blocks during a hijack.
//
// An address has a way to a relay if
// - packets pass in both directions between the two;
// - they do so between it and a server that it knows, which has a way to that relay; or
// - its packets reach such a server, and the relay's reach it: a pair of one-way paths.
// Only serving clients pass anything on, and a client speaks to them from its first address.
//
// A hidden address is a node with neighbours of its own. A pool that has a way only there stays
// hidden while its public packets reach a relay, or a server with a way. Otherwise its blocks leave
// from the hidden address, whose prefix the attacker then takes, beyond its budget.
#pragma once

#include "routing/diversions.h"

namespace tessera::routing {

// By client, then by hidden address: the servers that it knows, drawn as the relays' directory
// draws them.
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

// Best first.
enum class Standing : uint8_t {
  kRelay,       // A path of its own.
  kNeighbours,  // A chain, or a pair of one-way paths.
  kHidden,      // It learns at a hidden address, and spreads from its public one.
  kExposed,     // It spreads from a hidden address too, which keeps a way although it is taken.
  kCutOff,
};

class Ways {
 public:
  // All but `targets` must outlive it.
  Ways(const World& world, const Diversions& diversions, const Adjacency& neighbours,
       Attacker& attacker, const Targets& targets);

  // These three do not depend on where the hidden addresses are, so an attacker may plan by them.
  bool has_relay(uint32_t client) const { return direct_[client] != 0; }
  bool has_way(uint32_t client) const { return relays_[client] != 0; }
  bool can_send(uint32_t client) const;

  Standing standing(uint32_t client) const;

 private:
  Site site_of(uint32_t client) const { return sites_[world_.clients[client].prefixes[0]]; }
  Relays through(Site here, uint32_t server, Relays wanted) const;
  void join_servers();

  const World& world_;
  const Diversions& diversions_;
  const Adjacency& neighbours_;
  Attacker& attacker_;
  Relays hijacked_;
  std::vector<Site> sites_;  // By prefix.
  // By client. A server's `relays_` are all to which it has a way; another's are some of those.
  std::vector<Relays> direct_;
  std::vector<Relays> relays_;
};

}  // namespace tessera::routing
