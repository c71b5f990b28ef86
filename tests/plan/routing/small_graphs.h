// Graphs small enough for slow, obvious models.
#pragma once

#include <algorithm>
#include <numeric>
#include <random>

#include "routing/as_graph.h"

namespace tessera::routing {

inline Link sells(Asn provider, Asn customer) {
  return {provider, customer, Relation::kProviderOf};
}
inline Link peers(Asn a, Asn b) { return {a, b, Relation::kPeer}; }
inline AsGraph graph_of(const std::vector<Link>& links) { return AsGraph(links); }

// From sparse and disconnected to dense. AS numbers say nothing about who is whose provider.
inline AsGraph random_graph(std::mt19937_64& random, uint32_t most_ases) {
  std::vector<Asn> asns(std::uniform_int_distribution(4U, most_ases)(random));
  std::iota(asns.begin(), asns.end(), 1);
  std::ranges::shuffle(asns, random);
  const auto chance = [&](double links_per_as) {
    const double mean = std::uniform_real_distribution(0.5, links_per_as)(random);
    return std::bernoulli_distribution(std::min(0.6, 2 * mean / static_cast<double>(asns.size())));
  };
  auto transit = chance(2.5);
  auto peering = chance(4);
  std::vector<Link> links;
  for (size_t low = 0; low < asns.size(); ++low) {
    for (size_t high = 0; high < low; ++high) {
      if (transit(random)) {
        links.push_back(sells(asns[high], asns[low]));
      } else if (peering(random)) {
        links.push_back(peers(asns[high], asns[low]));
      }
    }
  }
  return AsGraph(links, asns);
}

inline std::vector<AsId> random_ases(const AsGraph& graph, std::mt19937_64& random, size_t count) {
  std::vector<AsId> ases(graph.size());
  std::iota(ases.begin(), ases.end(), 0);
  std::ranges::shuffle(ases, random);
  ases.resize(count);
  return ases;
}

}  // namespace tessera::routing
