// A made-up Internet, shaped like the real one, and the statistics that show how nearly.
#pragma once

#include <string_view>
#include <vector>

#include "routing/as_graph.h"

namespace tessera::routing {

// A quarter of the real graph, so that a rehearsal starts at once.
inline constexpr uint32_t kSyntheticAses = 20000;
inline constexpr uint32_t kFewestSyntheticAses = 1000;
// Its largest exchange always has this many members without customers, which all peer.
inline constexpr uint32_t kSyntheticMesh = 64;

// Every AS can reach every other. Numbers are from the private range, so they name nobody.
AsGraph synthetic_internet(uint64_t seed, uint32_t ases = kSyntheticAses);

struct Statistic {
  std::string_view key;
  std::string_view label;
  double value = 0;
};
std::vector<Statistic> statistics(const AsGraph& graph);

}  // namespace tessera::routing
