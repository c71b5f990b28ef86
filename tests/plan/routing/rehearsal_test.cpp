#include "routing/rehearsal.h"

#include <gmock/gmock.h>

#include <set>

#include "routing/attack.h"
#include "routing/caida.h"
#include "routing/campaign.h"
#include "routing/naive_bgp.h"
#include "routing/small_graphs.h"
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
// asks a plain model, on the whole graph, about every path.
using Captures = std::function<std::vector<bool>(const AsGraph&, const Attack&, const Defences&)>;

std::vector<bool> by_simulator(const AsGraph& graph, const Attack& attack,
                               const Defences& defences) {
  const Forwarding forwarding(graph, attack, Ties::kToAttacker, defences);
  std::vector<bool> taken(graph.size());
  for (AsId as = 0; as < graph.size(); ++as)
    taken[as] = forwarding.outcome(as) == Outcome::kAttacker;
  return taken;
}

std::vector<bool> by_naive_bgp(const AsGraph& graph, const Attack& attack,
                               const Defences& defences) {
  std::mt19937_64 random(attack.victim);
  const NaiveBgp bgp(graph, attack, Ties::kToAttacker, defences, random);
  std::vector<bool> taken(graph.size());
  for (AsId as = 0; as < graph.size(); ++as)
    taken[as] = bgp.send_from(as).second == Outcome::kAttacker;
  return taken;
}

uint32_t all_addresses(const World& world, uint32_t client) {
  return world.clients[client].prefixes.size() + 2 * world.clients[client].hidden.size();
}

void expect_fates(const World& world, const Hijack& hijack, const Captures& model) {
  const AsGraph& graph = world.graph;
  const Asn attacker = hijack.report().attacker;
  std::map<std::string, AttackKind> announced;
  for (const HijackedPrefix& prefix : hijack.report().prefixes) {
    announced[prefix.name] =
        prefix.more_specific ? AttackKind::kMoreSpecific : AttackKind::kSamePrefix;
  }
  std::map<std::pair<Asn, AttackKind>, std::vector<bool>> known;
  const auto taken = [&](Asn from, Asn to, const std::string& prefix) -> bool {
    if (from == attacker || to == attacker) return true;
    const auto kind = announced.contains(prefix) ? announced[prefix] : AttackKind::kOnPath;
    std::vector<bool>& senders = known[{to, kind}];
    if (senders.empty()) {
      senders = model(graph, {kind, graph.at(to), graph.at(attacker)},
                      {.pinning = graph.at(world.pinning)});
    }
    return senders[graph.at(from)];
  };
  const auto relay_prefix = [&](uint32_t relay, uint32_t prefix) {
    return world.prefixes_per_relay == 1 ? fmt::format("relay {}", relay)
                                         : fmt::format("relay {} prefix {}", relay, prefix);
  };
  // The last of a pool's addresses are its hidden ones, each with its own prefix taken.
  const auto prefix_of = [&](uint32_t client, uint32_t address) {
    const PlacedClient& placed = world.clients[client];
    const bool exposed = address >= placed.prefixes.size() + placed.hidden.size();
    const ClientPrefix& prefix =
        world.prefixes[world.prefix_of(client, address - (exposed ? placed.hidden.size() : 0))];
    std::string name = fmt::format("AS{} prefix {}", prefix.as, prefix.number);
    if (exposed) {
      name += ", exposed";
      announced[name] = prefix.longest ? AttackKind::kSamePrefix : AttackKind::kMoreSpecific;
    }
    return std::pair(prefix.as, name);
  };
  for (uint32_t relay = 0; relay < world.hosts.size(); ++relay) {
    const Asn host = world.hosts[relay];
    for (uint32_t from = 0; from < world.hosts.size(); ++from) {
      ASSERT_EQ(hijack.takes_mesh(from, relay),
                taken(world.hosts[from], host, relay_prefix(relay, 0)));
    }
    for (uint32_t client = 0; client < world.clients.size(); ++client) {
      for (uint32_t address = 0; address < all_addresses(world, client); ++address) {
        const auto [as, name] = prefix_of(client, address);
        for (uint32_t prefix = 0; prefix < world.prefixes_per_relay; ++prefix) {
          ASSERT_EQ(hijack.takes_to_relay(client, address, relay, prefix),
                    taken(as, host, relay_prefix(relay, prefix)));
          ASSERT_EQ(hijack.takes_to_client(client, address, relay, prefix), taken(host, as, name));
        }
      }
    }
  }
  for (uint32_t to = 0; to < world.clients.size(); ++to) {
    for (uint32_t address = 0; address < all_addresses(world, to); ++address) {
      const auto [as, name] = prefix_of(to, address);
      for (uint32_t other = 0; other < world.clients.size(); ++other) {
        const auto [other_as, other_name] = prefix_of(other, 0);
        ASSERT_EQ(hijack.takes_between(other, to, 0, address), taken(other_as, as, name));
        ASSERT_EQ(hijack.takes_between(to, other, address), taken(as, other_as, other_name));
      }
    }
  }
}

void expect_fates_of_whole_graph(const RehearsalSetup& setup, const HijackOrder& order) {
  expect_fates(World(setup), Rehearsal(setup).hijack(order), by_simulator);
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

// Who has a way, by following the rules in words: one relay at a time, one address at a time, and
// asking the hijack about every path.
class ObviousWays {
 public:
  ObviousWays(const World& world, const Hijack& hijack)
      : world_(world), hijack_(hijack), neighbours_(draw_neighbours(world)) {
    for (;; ++rounds_) {
      auto found = ways_;
      for (uint32_t client = 0; client < world.clients.size(); ++client) {
        for (uint32_t relay = 0; relay < world.hosts.size(); ++relay) {
          if (direct(client, relay) || helped(client, 0, client, relay))
            found.emplace(client, relay);
        }
      }
      if (std::exchange(ways_, found) == found) return;
    }
  }

  // In servers. The first round finds the direct ways, and each later one adds a server.
  int longest_chain() const { return rounds_ - 1; }
  Standing standing(uint32_t client) const {
    const PlacedClient& placed = world_.clients[client];
    if (any_relay([&](uint32_t relay) { return direct(client, relay); })) return Standing::kRelay;
    if (has_way(client)) return Standing::kNeighbours;
    bool sends = false;
    for (uint32_t address = 0; address < placed.prefixes.size(); ++address)
      sends |= any_relay([&](uint32_t relay) { return out(client, address, relay); });
    for (const uint32_t server : neighbours_[client])
      sends |= world_.one_way_paths && has_way(server) && !hijack_.takes_between(client, server);
    for (uint32_t i = 0; i < placed.hidden.size(); ++i) {
      const uint32_t address = placed.prefixes.size() + i + (sends ? 0 : placed.hidden.size());
      const size_t row = world_.clients.size() + placed.hidden[i];
      const auto works = [&](uint32_t relay) {
        return (out(client, address, relay) && back(client, address, relay)) ||
               helped(client, address, row, relay);
      };
      if (any_relay(works)) return sends ? Standing::kHidden : Standing::kExposed;
    }
    return Standing::kCutOff;
  }

 private:
  bool any_relay(const std::function<bool(uint32_t)>& holds) const {
    for (uint32_t relay = 0; relay < world_.hosts.size(); ++relay) {
      if (holds(relay)) return true;
    }
    return false;
  }
  bool has_way(uint32_t client) const {
    return any_relay([&](uint32_t relay) { return ways_.contains({client, relay}); });
  }
  bool out(uint32_t client, uint32_t address, uint32_t relay) const {
    for (uint32_t prefix = 0; prefix < world_.prefixes_per_relay; ++prefix) {
      if (!hijack_.takes_to_relay(client, address, relay, prefix)) return true;
    }
    return false;
  }
  bool back(uint32_t client, uint32_t address, uint32_t relay) const {
    return !hijack_.takes_to_client(client, address, relay);
  }
  bool direct(uint32_t client, uint32_t relay) const {
    for (uint32_t address = 0; address < world_.clients[client].prefixes.size(); ++address) {
      if (out(client, address, relay) && back(client, address, relay)) return true;
    }
    return false;
  }
  bool helped(uint32_t client, uint32_t address, size_t row, uint32_t relay) const {
    return std::ranges::any_of(neighbours_[row], [&](uint32_t server) {
      EXPECT_TRUE(world_.clients[server].serves && server != client);
      const bool answered = !hijack_.takes_between(server, client, 0, address) ||
                            (world_.one_way_paths && back(client, address, relay));
      return ways_.contains({server, relay}) && !hijack_.takes_between(client, server, address) &&
             answered;
    });
  }

  const World& world_;
  const Hijack& hijack_;
  Adjacency neighbours_;
  std::set<std::pair<uint32_t, uint32_t>> ways_;  // A client and a relay.
  int rounds_ = 0;
};

TEST(Rehearsal, OnSmallGraphsEveryFateIsPlainBgpsAndEveryWayTheObviousOne) {
  std::mt19937_64 random(7);
  std::map<Standing, int> seen;
  int by_one_way_paths = 0;
  int longest_chain = 0;
  for (uint64_t seed = 0; seed < 150; ++seed) {
    Ground ground{random_graph(random, 24)};
    ground.hosts = ground.graph.asns(random_ases(ground.graph, random, 1 + seed % 3));
    for (const AsId as : random_ases(ground.graph, random, ground.graph.size() * 3 / 4)) {
      for (int i = 0; i < 2; ++i)
        ground.census.push_back({ground.graph.asn(as), random() % 3 == 0, 1});
    }
    RehearsalSetup setup{.seed = seed,
                         .placement = seed % 5 == 0 ? PlacementMode::kNaive : PlacementMode::kSafe,
                         .prefixes_per_relay = seed % 2 == 0 ? 1U : 3U,
                         .kept = {2, 2}};
    for (uint32_t i = 0; i < 40; ++i) {
      setup.clients.push_back({i < 2, i < 2 ? 1.0 : 0, i % 9 == 0 ? 2U : 1U, {}, i % 3 == 0});
    }
    // Pools of a few kinds, as far as the census has networks for them.
    const auto hidden = static_cast<uint32_t>(std::min<size_t>(2, ground.census.size() / 2 - 1));
    for (uint32_t i = 0; i < 8; ++i)
      setup.clients.push_back({.pool = true, .hash_share = 1, .hidden_addresses = 1 + i % hidden});
    const HijackOrder order{static_cast<uint32_t>(random() % 40), 40,
                            static_cast<Aim>(random() % 3)};
    World world(setup, ground);
    Campaign campaign(world, order);
    const Hijack hijack(campaign.fates(), campaign.report());
    SCOPED_TRACE(seed);
    ASSERT_LE(hijack.report().prefixes.size(), order.prefixes);
    ASSERT_NO_FATAL_FAILURE(expect_fates(world, hijack, by_naive_bgp));
    std::vector<Standing> with_one_way_paths;
    for (const bool one_way : {true, false}) {
      world.one_way_paths = one_way;
      const Ways ways = campaign.ways();
      const ObviousWays obvious(world, hijack);
      longest_chain = std::max(longest_chain, obvious.longest_chain());
      for (uint32_t client = 0; client < world.clients.size(); ++client) {
        const Standing standing = ways.standing(client);
        ASSERT_EQ(standing, obvious.standing(client)) << client;
        ++seen[standing];
        if (one_way) with_one_way_paths.push_back(standing);
        by_one_way_paths += with_one_way_paths[client] != standing;
      }
    }
  }
  EXPECT_EQ(seen.size(), 5);
  EXPECT_GE(by_one_way_paths, 20);
  EXPECT_GE(longest_chain, 3);
}

TEST_F(Rehearsing, TheAttackerCannotAimAtHiddenAddresses) {
  RehearsalSetup plan = setup(11, 600, 1);
  for (RehearsalClient& client : plan.clients) client.hidden_addresses = client.pool ? 1 : 0;
  for (uint32_t node = 0; node < 600; node += 10) plan.clients[node].serves = true;
  const World world(plan);
  // The same world, but the largest pools hide beside their public addresses, in the line of fire.
  World unlucky = world;
  for (uint32_t pool = 0; pool < 5; ++pool)
    unlucky.hidden_prefixes[pool] = world.prefix_of(600 + pool);
  const auto announced = [](const HijackReport& report) {
    std::vector<std::string> names{std::to_string(report.attacker)};
    for (const HijackedPrefix& prefix : report.prefixes) names.push_back(prefix.name);
    return names;
  };
  for (const Aim aim : {Aim::kMining, Aim::kNodes, Aim::kPoolNetworks}) {
    const HijackReport usual = Campaign(world, {48, 40, aim}).report();
    const HijackReport worse = Campaign(unlucky, {48, 40, aim}).report();
    EXPECT_EQ(announced(usual), announced(worse));
    if (aim != Aim::kPoolNetworks) continue;
    EXPECT_GE(worse.reach.cut_off_mining_percent, 15);
    EXPECT_LT(usual.reach.cut_off_mining_percent, usual.reach.publicly_cut_off_mining_percent);
  }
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

TEST_F(Rehearsing, AnAimedAttackerDoesMoreHarmToItsAimAndNeighboursUndoMost) {
  RehearsalSetup plan = setup(7, 1500, 1);
  const double alone = Rehearsal(plan).hijack(kOrder).report().reach.reach_percent;
  for (uint32_t node = 0; node < 1500; node += 3) plan.clients[node].serves = true;
  const Rehearsal rehearsal(plan);
  const auto left_by = [&](Aim aim) { return rehearsal.hijack({48, 40, aim}).report().reach; };
  const ReachReport usual = left_by(Aim::kMining);
  EXPECT_LT(alone, 70);
  EXPECT_GT(usual.reach_percent, 90);
  EXPECT_GT(left_by(Aim::kNodes).cut_off_nodes, usual.cut_off_nodes);
  EXPECT_GT(left_by(Aim::kPoolNetworks).cut_off_mining_percent, usual.cut_off_mining_percent);
}

TEST_F(Rehearsing, AdviceLeavesNoMiningPowerWithoutARelayUnderAnyAim) {
  for (const uint32_t prefixes_per_relay : {1, 8}) {
    RehearsalSetup plan = setup(20 + prefixes_per_relay, 300, 1);
    plan.prefixes_per_relay = prefixes_per_relay;
    plan.follow_advice = true;
    const Rehearsal rehearsal(plan);
    for (const Aim aim : {Aim::kMining, Aim::kNodes, Aim::kPoolNetworks}) {
      EXPECT_EQ(rehearsal.hijack({48, 40, aim}).report().cut_off_mining_percent, 0);
    }
  }
}

// AS20 has most nodes, in three prefixes, and peers with relay 10's host alone. Its customer AS21
// has a server too. AS66 ties with that host at AS20.
TEST(Rehearsal, TheAttackerBuysJustTheRelaysAndServersThatKeepALargeNetworkConnected) {
  const Ground ground{
      graph_of({sells(1, 10), sells(1, 11), sells(1, 20), sells(1, 30), sells(1, 66), peers(10, 11),
                peers(10, 20), peers(20, 66), sells(20, 21), peers(11, 21), peers(10, 30),
                peers(11, 30)}),
      {{20, false, 25}, {20, false, 25}, {20, false, 25}, {21, false, 5}, {30, false, 20}},
      {10, 11}};
  World world({.clients = std::vector<RehearsalClient>(200, {.serves = true}),
               .prefixes_per_relay = 4,
               .one_way_paths = false},
              ground);
  const auto left_by = [&](uint32_t prefixes) {
    return Campaign(world, {prefixes, 0, Aim::kNodes}).report().reach.reach_percent;
  };
  EXPECT_EQ(left_by(7), 100);
  EXPECT_LT(left_by(12), 35);
  world.trusted = {1, 10, 11, 20, 21, 30};
  EXPECT_LT(left_by(8), 35);
  // AS20 still hears relay 10, and its packets reach AS30, until that prefix is bought as well.
  world.one_way_paths = true;
  EXPECT_EQ(left_by(8), 100);
  EXPECT_LT(left_by(9), 35);
}

TEST_F(Rehearsing, PoolsThatMayNotRentHaveNoAddressInAHost) {
  RehearsalSetup plan = setup(8, 200, 3);
  plan.pools_may_rent = false;
  for (RehearsalClient& client : plan.clients) client.hidden_addresses = client.pool ? 2 : 0;
  for (const PlacementMode placement : {PlacementMode::kNaive, PlacementMode::kSafe}) {
    plan.placement = placement;
    plan.follow_advice = placement == PlacementMode::kSafe;
    const Rehearsal rehearsal(plan);
    for (uint32_t pool = 200; pool < plan.clients.size(); ++pool) {
      for (uint32_t address = 0; address < 3 + 2; ++address) {
        EXPECT_THAT(rehearsal.relay_ases(),
                    testing::Not(testing::Contains(rehearsal.client_as(pool, address))));
      }
    }
  }
}

TEST_F(Rehearsing, DrawsClientsOverCountedPrefixesByWeight) {
  RehearsalSetup plan = setup(9, 2000, 1);
  plan.nodes_by_prefix = folder_.write("nodes.csv",
                                       "asn,family,length,nodes\n4200001400,4,24,60\n"
                                       "4200001400,6,32,30\n4200001401,4,16,10\n7,4,16,500\n");
  const Rehearsal rehearsal(plan);
  ASSERT_EQ(rehearsal.prefix_count(), 3);
  std::vector<int> counts(3);
  for (uint32_t node = 0; node < 2000; ++node) ++counts[rehearsal.client_prefix(node)];
  std::ranges::sort(counts);
  EXPECT_NEAR(counts[0], 200, 60);
  EXPECT_NEAR(counts[2], 1200, 90);
  for (const HijackedPrefix& prefix : std::vector(rehearsal.hijack(kOrder).report().prefixes)) {
    if (prefix.nodes == 0) continue;
    EXPECT_EQ(prefix.more_specific, prefix.name != "AS4200001400 prefix 0");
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
