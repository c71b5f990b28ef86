#include "routing/rehearsal.h"

#include <gmock/gmock.h>

#include <set>

#include "routing/attack.h"
#include "routing/caida.h"
#include "routing/synthetic.h"
#include "routing/world.h"
#include "support/scratch.h"

namespace tessera::routing {
namespace {

constexpr HijackOrder kOrder{.prefixes = 48, .cut_mining_percent = 40};

class Rehearsing : public testing::Test {
 protected:
  // Five large pools and many small ones, on a small graph.
  RehearsalSetup setup(uint64_t seed, uint32_t nodes, uint32_t pool_addresses) const {
    RehearsalSetup result{
        .seed = seed,
        .topology = folder_.write("graph", to_caida(synthetic_internet(seed, 1500))),
        .relays = 8,
        .clients = std::vector<RehearsalClient>(nodes)};
    for (int pool = 0; pool < 55; ++pool)
      result.clients.push_back({true, pool < 5 ? 15 : 0.5, pool_addresses});
    return result;
  }

  Scratch folder_;
};

uint32_t working_relays(const Rehearsal& rehearsal, const Hijack& hijack, uint32_t client) {
  std::set<uint32_t> relays;
  for (uint32_t address = 0; address < rehearsal.address_count(client); ++address) {
    for (uint32_t relay = 0; relay < rehearsal.relay_ases().size(); ++relay) {
      if (!hijack.takes_to_relay(client, address, relay) &&
          !hijack.takes_to_client(client, address, relay)) {
        relays.insert(relay);
      }
    }
  }
  return relays.size();
}

// The rehearsal works on a part of the graph, groups its clients and traces usual paths once. This
// asks the plain simulator, on the whole graph, about every path.
void expect_fates_of_whole_graph(const RehearsalSetup& setup, const HijackOrder& order) {
  const World world(setup);
  const Hijack hijack = Rehearsal(setup).hijack(order);
  const AsGraph& graph = world.graph;
  const Asn attacker = hijack.report().attacker;
  std::map<std::string, AttackKind> announced;
  for (const HijackedPrefix& prefix : hijack.report().prefixes) {
    announced[prefix.name] =
        prefix.more_specific ? AttackKind::kMoreSpecific : AttackKind::kSamePrefix;
  }
  const auto taken = [&](Asn from, Asn to, const std::string& prefix) {
    if (from == attacker || to == attacker) return true;
    const auto kind = announced.contains(prefix) ? announced[prefix] : AttackKind::kOnPath;
    const Forwarding forwarding(graph, {kind, graph.at(to), graph.at(attacker)}, Ties::kToAttacker,
                                {.pinning = graph.at(world.pinning)});
    return forwarding.outcome(graph.at(from)) == Outcome::kAttacker;
  };
  for (uint32_t relay = 0; relay < setup.relays; ++relay) {
    const Asn host = world.hosts[relay];
    const std::string its_prefix = fmt::format("relay {}", relay);
    for (uint32_t from = 0; from < setup.relays; ++from) {
      ASSERT_EQ(hijack.takes_mesh(from, relay), taken(world.hosts[from], host, its_prefix));
    }
    for (uint32_t client = 0; client < world.clients.size(); ++client) {
      const ClientPrefix& prefix = world.prefixes[world.clients[client].prefix];
      for (uint32_t address = 0; address < world.clients[client].ases.size(); ++address) {
        const Asn as = world.clients[client].ases[address];
        const auto name =
            address == 0 ? fmt::format("AS{} prefix {}", as, prefix.number) : "unlisted";
        ASSERT_EQ(hijack.takes_to_relay(client, address, relay), taken(as, host, its_prefix));
        ASSERT_EQ(hijack.takes_to_client(client, address, relay), taken(host, as, name));
      }
    }
  }
}

TEST_F(Rehearsing, EveryFateIsThePlainSimulators) {
  RehearsalSetup safe = setup(1, 60, 1);
  safe.clients[0].addresses = 3;
  expect_fates_of_whole_graph(safe, kOrder);
  expect_fates_of_whole_graph(safe, {.prefixes = 3});
  safe.follow_advice = true;
  expect_fates_of_whole_graph(safe, kOrder);
  RehearsalSetup naive = setup(2, 60, 2);
  naive.placement = PlacementMode::kNaive;
  expect_fates_of_whole_graph(naive, kOrder);
}

TEST_F(Rehearsing, SpendsTheBudgetOnRelaysThenPoolsThenNodes) {
  const HijackReport report = Rehearsal(setup(3, 3000, 1)).hijack(kOrder).report();
  ASSERT_EQ(report.prefixes.size(), 48);
  auto prefix = report.prefixes.begin();
  for (; prefix < report.prefixes.begin() + 8; ++prefix) EXPECT_FALSE(prefix->more_specific);
  double percent = 0;
  while (percent < 40) {
    ASSERT_GE(prefix->mining_percent, 15);
    percent += (prefix++)->mining_percent;
  }
  EXPECT_TRUE(std::ranges::is_sorted(prefix, report.prefixes.end(), std::greater{},
                                     &HijackedPrefix::nodes));
  EXPECT_GT(report.prefixes.back().nodes, 1);
}

TEST_F(Rehearsing, ReportsExactlyTheClientsWithoutAPathAndHowTheyLostIt) {
  const RehearsalSetup plan = setup(4, 500, 1);
  const Rehearsal rehearsal(plan);
  const Hijack hijack = rehearsal.hijack(kOrder);
  std::vector<uint32_t> reported;
  for (const CutOffClient& cut : hijack.report().cut_off) {
    reported.push_back(cut.client);
    ASSERT_FALSE(cut.path.empty());
    EXPECT_EQ(cut.path.front(), cut.replies_diverted ? rehearsal.relay_ases()[cut.relay] : cut.as);
    EXPECT_EQ(cut.path.back(), hijack.report().attacker);
  }
  std::vector<uint32_t> pathless;
  for (uint32_t client = 0; client < plan.clients.size(); ++client) {
    if (working_relays(rehearsal, hijack, client) == 0) pathless.push_back(client);
  }
  EXPECT_FALSE(pathless.empty());
  EXPECT_EQ(reported, pathless);
}

TEST_F(Rehearsing, PoolsThatTookTheAdviceKeepASpareRelay) {
  for (uint64_t seed = 10; seed < 20; ++seed) {
    RehearsalSetup plan = setup(seed, 0, 1 + seed % 2);
    plan.follow_advice = seed % 2 == 0;
    const Rehearsal rehearsal(plan);
    const Hijack hijack = rehearsal.hijack(kOrder);
    EXPECT_EQ(hijack.report().diverted_mesh_paths, 0) << seed;
    for (uint32_t pool = 0; pool < plan.clients.size(); ++pool) {
      ASSERT_GE(working_relays(rehearsal, hijack, pool), 2) << seed;
    }
  }
}

TEST_F(Rehearsing, OnlySafePlacementKeepsTheMeshAndOnlyAdviceKeepsThePools) {
  const Comparison three = compare_placements(setup(5, 1000, 1), kOrder);
  EXPECT_GE(three.safe.cut_off_mining_percent_without_relays, 40);
  EXPECT_GT(three.naive.mesh_parts, 1);
  EXPECT_EQ(three.safe.mesh_parts, 1);
  EXPECT_GT(three.safe.cut_off_mining_percent, 0);
  EXPECT_EQ(three.advised.cut_off_mining_percent, 0);
}

TEST_F(Rehearsing, NatGroupsShareAnAsAndFurtherAddressesDoNot) {
  RehearsalSetup plan = setup(6, 40, 3);
  for (uint32_t node = 0; node < 40; ++node)
    plan.clients[node] = {.addresses = 2, .nat_group = node % 2};
  const Rehearsal rehearsal(plan);
  for (uint32_t client = 0; client < plan.clients.size(); ++client) {
    std::set<Asn> ases;
    for (uint32_t address = 0; address < rehearsal.address_count(client); ++address) {
      ases.insert(rehearsal.client_as(client, address));
    }
    EXPECT_EQ(ases.size(), plan.clients[client].addresses);
    EXPECT_TRUE(client >= 40 || rehearsal.client_as(client) == rehearsal.client_as(client % 2));
  }
}

TEST(Rehearsal, HandlesTinyRuns) {
  for (const uint32_t relays : {1, 16}) {
    for (const size_t clients : {0, 3}) {
      const Comparison three = compare_placements(
          {.relays = relays, .clients = std::vector<RehearsalClient>(clients, {true, 1})}, kOrder);
      EXPECT_EQ(three.advised.prefixes.size() > relays, clients > 0);
      EXPECT_EQ(three.advised.cut_off_mining_percent, 0);
    }
  }
}

}  // namespace
}  // namespace tessera::routing
