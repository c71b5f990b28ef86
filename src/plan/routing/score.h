// How well a placement stands up to a same-prefix hijack of every relay, by each AS in turn.
// The relays' hosts are assumed not to attack. Clients use all relays.
#pragma once

#include <map>
#include <vector>

#include "routing/sweep.h"

namespace tessera::routing {

// The ASes that host the relays, all different.
using Placement = std::vector<AsId>;

// Where the clients are. Shares are positive and add up to 1.
struct Demand {
  // Weights are in any unit, and at least one is positive.
  explicit Demand(const std::map<AsId, double>& weights);

  std::vector<AsId> ases;
  std::vector<double> shares;
};

// An attack that cuts off this share of the clients is a heavy one.
inline constexpr double kHeavyCut = 0.4;

struct Score {
  // Shares of (attacker, client) pairs. One way: the client's packets reach some relay. Two ways:
  // its prefix is hijacked too, and some relay works in both directions.
  double one_way = 0;
  double two_way = 0;
  // Share of clients in or next to a host: replies to them survive even a more-specific hijack.
  double direct = 0;
  uint32_t attackers = 0;
  uint32_t heavy_attackers = 0;  // Counting one way.
  uint32_t splitters = 0;        // Attackers that disconnect the mesh if its routes are not pinned.
};

// Exact: no attacker is left out. Scoring several placements together shares most of the work.
std::vector<Score> score(const AsGraph& graph, const Demand& demand,
                         std::span<const Placement> placements, Ties ties,
                         const Progress& progress = {});

// Whether a host that pins its neighbours' routes reaches `client` whatever anyone announces.
inline bool is_direct(const AsGraph& graph, AsId host, AsId client) {
  return host == client || graph.are_neighbours(host, client);
}

}  // namespace tessera::routing
