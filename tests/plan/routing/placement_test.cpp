#include "routing/placement.h"

#include <gmock/gmock.h>

#include <bit>

#include "base/error.h"
#include "routing/small_graphs.h"
#include "routing/synthetic.h"

namespace tessera::routing {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;
using testing::ThrowsMessage;

std::vector<AsId> subset(std::span<const AsId> ases, uint32_t mask) {
  std::vector<AsId> result;
  for (size_t i = 0; i < ases.size(); ++i) {
    if ((mask >> i & 1) != 0) result.push_back(ases[i]);
  }
  return result;
}

bool peering_is_connected(const AsGraph& graph, std::vector<AsId> rest) {
  std::vector<AsId> reached{rest.back()};
  rest.pop_back();
  while (!reached.empty()) {
    const AsId from = reached.back();
    reached.pop_back();
    const auto next =
        std::ranges::partition(rest, [&](AsId to) { return !graph.are_peers(from, to); });
    reached.insert(reached.end(), next.begin(), next.end());
    rest.erase(next.begin(), next.end());
  }
  return rest.empty();
}

TEST(Connectivity, IsTheFewestHostsWhoseLossDisconnectsTheRest) {
  for (uint64_t seed = 0; seed < 500; ++seed) {
    std::mt19937_64 random(seed);
    std::vector<Link> links;
    const std::vector<Asn> asns{1, 2, 3, 4, 5, 6, 7};
    for (const Asn a : asns) {
      for (Asn b = 1; b < a; ++b) {
        if (random() % 10 <= seed % 10) links.push_back(peers(a, b));
      }
    }
    const AsGraph graph(links, asns);
    int fewest = 6;
    for (uint32_t left = 1; left < 1 << 7; ++left) {
      if (peering_is_connected(graph, subset(every_as(graph), left))) continue;
      fewest = std::min(fewest, 7 - std::popcount(left));
    }
    ASSERT_EQ(peering_connectivity(graph, every_as(graph)), fewest) << seed;
  }
}

Demand random_demand(const AsGraph& graph, std::mt19937_64& random, size_t ases) {
  std::map<AsId, double> weights;
  for (const AsId as : random_ases(graph, random, ases))
    weights[as] = 1.0 / static_cast<double>(weights.size() + 1);
  return Demand(weights);
}

TEST(Place, FindsAMeshWheneverThereIsOneAndNearlyAlwaysTheBest) {
  int feasible = 0;
  int best_found = 0;
  for (uint64_t seed = 0; seed < 600; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const AsGraph graph = random_graph(random, 16);
    const Demand demand = random_demand(graph, random, 4);
    const MeshRules rules{.relays = 3, .connectivity = seed % 3};
    std::vector<AsId> stubs = every_as(graph);
    std::erase_if(stubs, [&](AsId as) { return !graph.customers(as).empty(); });
    std::vector<Placement> meshes;
    for (uint32_t mask = 0; mask < 1U << stubs.size(); ++mask) {
      if (std::popcount(mask) == 3 &&
          peering_connectivity(graph, subset(stubs, mask)) >= seed % 3) {
        meshes.push_back(subset(stubs, mask));
      }
    }
    if (meshes.empty()) {
      EXPECT_THROW(place(graph, demand, rules, kThorough, seed), InputError);
      continue;
    }
    Placement chosen = place(graph, demand, rules, kThorough, seed);
    std::ranges::sort(chosen);
    ASSERT_THAT(meshes, Contains(chosen));
    std::vector<double> merits;
    for (const Score& one : score(graph, demand, meshes, Ties::kToAttacker)) {
      merits.push_back(merit(one.one_way, one.two_way));
    }
    ++feasible;
    if (merits[std::ranges::find(meshes, chosen) - meshes.begin()] >
        std::ranges::max(merits) - 1e-9) {
      ++best_found;
    }
  }
  EXPECT_GT(feasible, 100);
  EXPECT_GE(best_found, feasible * 95 / 100);
}

class PlaceOnSynthetic : public testing::Test {
 protected:
  Placement run(const MeshRules& rules) const { return place(graph_, demand_, rules, kQuick, 1); }

  std::mt19937_64 random_{1};
  AsGraph graph_ = synthetic_internet(1, 2000);
  Demand demand_ = random_demand(graph_, random_, 100);
};

TEST_F(PlaceOnSynthetic, GivesAFullMeshWithoutCustomers) {
  for (const uint32_t relays : {1U, 2U, 8U, kSyntheticMesh}) {
    const Placement hosts = run({.relays = relays});
    ASSERT_EQ(hosts.size(), relays);
    for (const AsId a : hosts) {
      EXPECT_THAT(graph_.customers(a), testing::IsEmpty());
      EXPECT_EQ(std::ranges::count_if(hosts, [&](AsId b) { return graph_.are_peers(a, b); }),
                relays - 1);
    }
  }
}

TEST_F(PlaceOnSynthetic, ObeysRequiredExcludedAndAllowedHosts) {
  const Placement best = run({.relays = 4});
  const Placement others = run({.relays = 6, .excluded = best});
  for (const AsId host : best) EXPECT_THAT(others, Not(Contains(host)));
  EXPECT_THAT(run({.relays = 4, .required = {others[0], others[5]}}),
              testing::IsSupersetOf({others[0], others[5]}));
  EXPECT_THAT(run({.relays = 4, .allowed = others}), testing::IsSubsetOf(others));
  EXPECT_EQ(run({.relays = 6, .required = others}), others);
}

TEST_F(PlaceOnSynthetic, NamesRulesThatCannotBeMet) {
  const auto fails = [&](const MeshRules& rules, const char* cause) {
    EXPECT_THAT([&] { run(rules); }, ThrowsMessage<InputError>(HasSubstr(cause)));
  };
  const Placement hosts = run({.relays = 2});
  fails({.relays = 2, .required = {0}}, "has customers");
  fails({.relays = 2, .required = hosts, .excluded = hosts}, "both required and excluded");
  fails({.relays = 1, .required = hosts}, "more hosts are required");
  fails({.relays = 2, .connectivity = 2}, "cannot be 2-connected");
  fails({.relays = 3, .allowed = hosts}, "found no 3 ASes");
}

}  // namespace
}  // namespace tessera::routing
