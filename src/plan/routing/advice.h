// What would keep a pool connected through a hijack of its own prefix and of every relay's.
//
// An attacker defeats a pool if it leaves it fewer than two relays that work both ways (one, if
// there is only one), so a protected pool also survives the loss of a relay. Ties go to the
// attacker. Every AS attacks in turn, except the hosts and an AS that the pool runs itself. Hosts
// are taken to pin the routes to their neighbours.
//
// The attacker knows who serves, and hijacks a serving node's prefix too. So that node helps only
// from a /24, and it then counts its links to servers in other networks as ways to the relays.
#pragma once

#include "routing/hosting.h"
#include "routing/score.h"

namespace tessera::routing {

struct PoolSite {
  AsId as = 0;
  bool own_network = false;     // The pool runs this AS, and can make it peer.
  bool longest_prefix = false;  // It announces a /24 or /48, so no more-specific spreads.
  bool longest_prefix_for_server = false;  // A node could serve from such a prefix of the AS.
};

struct AdviceRules {
  double tolerance = 0;           // A remedy will do if it leaves at most this exposure.
  bool may_rent = true;           // A pool can get an address in a host's network.
  std::vector<AsId> far_servers;  // The networks of the neighbours that a serving node would know.
};

// In the order tried, which is taken to be cheapest first.
enum class Remedy {
  kNone,           // Protected already.
  kServingNode,    // Run a serving node in a /24 of the same AS. Nothing diverts traffic inside it.
  kOwnPrefix,      // Announce a /24 with a ROA. No credit is taken for others validating it.
  kPeering,        // Peer with `relays`' hosts, with the routes pinned at both ends.
  kSecondAddress,  // Take an unlisted address in the network of `relays`' host.
  kHiddenAddress,  // Be a plain node on a second line in any other network.
};

struct Advice {
  Remedy remedy = Remedy::kNone;
  std::vector<uint32_t> relays;
  // Shares of the attackers that defeat the pool.
  double exposure = 0;
  double exposure_with_server = 0;
  double exposure_with_own_prefix = 0;
};

// Peering and a second address at a host leave no exposure.
// Throws InputError if the hosts peer too little for a second address among them to help.
std::vector<Advice> advise(const AsGraph& graph, const Placement& hosts,
                           std::span<const PoolSite> pools, const AdviceRules& rules,
                           const Progress& progress = {});

// A network for a pool's hidden address.
struct Cover {
  AsId as = 0;
  uint32_t hosts = 0;     // That it neighbours. No hijack diverts their packets to it.
  double node_share = 0;  // The crowd to hide in.
};
// The networks that neighbour enough hosts to spare one, those with most nodes first. Without a
// census: those of them that sell transit, by the number of hosts.
std::vector<Cover> covers(const AsGraph& graph, const Placement& hosts, const Census& census);

// The relays in whose host's network a second address is safe, nearest to `pool` first: those whose
// host has a neighbour among the others.
std::vector<uint32_t> shelters(const AsGraph& graph, const Placement& hosts, AsId pool);

}  // namespace tessera::routing
