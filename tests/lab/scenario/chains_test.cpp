#include "scenario/chains.h"

#include <ranges>

#include "routing/campaign.h"
#include "scenario/text.h"

namespace tessera::scenario {
namespace {

using testing::ElementsAre;

// Node 0 has the relay. Nodes 1 to 3 and the pool lose theirs at 2 s.
constexpr std::string_view kLine = R"(relays = 2
    nodes = 4
    client_class = [{name = "near", share = 0.25, serving_percent = 100, rtt_ms = 20},
                    {share = 0.75, relays = [1], serving_percent = 100, rtt_ms = 20}]
    pool_class = [{count = 1, relays = [1], rtt_ms = 20}]
    block = [{at_s = 0}]
    event = [{at_s = 2, do = "kill", relays = [1]}, {at_s = 6, for_s = 1, do = "cut", class = "near"}])";

constexpr Span kRun{0s, 10s};

// Each client knows the one before it.
std::vector<KnownServers> line() {
  std::vector<KnownServers> known(5);
  for (uint32_t client = 1; client < 5; ++client) known[client][client - 1] = kAlways;
  return known;
}

TEST(Chains, LeadOverSeveralHopsWhileEveryLinkWorks) {
  const Plan plan = plan_of(kLine);
  const Chains chains(plan, Reach(plan), line());
  EXPECT_THAT(chains.hops({0s, 1s}), ElementsAre(0, 0, 0, 0, 0));
  EXPECT_THAT(chains.hops({3s, 4s}), ElementsAre(0, 1, 2, 3, 4));
  EXPECT_THAT(chains.hops({3s, 8s}), testing::Each(Chains::kNoChain));
  EXPECT_EQ(~chains.extend(chains.direct())[4] & kRun, Spans(Span{6s, 7s}));
  EXPECT_EQ(chains.delays({0s, kForever, kForever, kForever, kForever}, {3s, 4s})[4], 40ms);
}

TEST(Chains, ARogueIsNoLinkButMayStillBeHeard) {
  Plan plan = plan_of(kLine);
  plan.rogues = {{2, Rogue::Kind::corrupt, {3s, 4s}}, {2, Rogue::Kind::silent, {4s, 5s}}};
  const Chains chains(plan, Reach(plan), line());
  const Spans cut = Span{6s, 7s};
  EXPECT_EQ(~chains.extend(chains.direct())[3] & kRun, cut | Span({3s, 5s}));
  EXPECT_EQ(~chains.extend(chains.direct(), Chains::Through::any)[3] & kRun, cut | Span({4s, 5s}));
}

TEST(Chains, EverySecondBlockOfAHijackGoesToAPoolThatHasOnlyNeighbours) {
  Plan plan = plan_of(R"(relays = 3
      nodes = 300
      pools = 60
      network = {placement = "naive"}
      client_class = [{serving_percent = 30}]
      blocks = {count = 6, interval_s = 3}
      event = [{at_s = 1, do = "hijack", prefixes = 48, cut_mining_percent = 40}])");
  EXPECT_EQ(std::ranges::count(plan.clients, true, &PlannedClient::serves), 90);
  KnownServers all;
  for (uint32_t node = 0; node < 300; ++node) all[node] = kAlways;
  const Reach reach(plan);
  const Chains chains(plan, reach, std::vector(360, all));
  choose_stranded_miners(plan, reach, chains);
  std::vector<bool> stranded;
  for (const PlannedBlock& block : plan.blocks) {
    const uint32_t miner = plan.scenario.client_of_pool(block.pool);
    stranded.push_back(!reach.sends_to_live_relay(miner, block.at));
    EXPECT_TRUE(!stranded.back() || chains.extend(chains.direct())[miner].contains(block.at));
  }
  EXPECT_THAT(stranded, ElementsAre(false, false, true, false, true, false));
}

// Whether a question gets from the client to the relay at that moment, by a plain search.
bool gets_there(const Reach& reach, const std::vector<KnownServers>& known, uint32_t client,
                uint32_t relay, Duration at) {
  std::vector<uint32_t> found{client};
  for (size_t next = 0; next < found.size(); ++next) {
    const Address from{found[next]};
    if (reach.to_relay(from, relay).contains(at)) return true;
    for (const auto& [server, when] : known[from.client]) {
      if (std::ranges::count(found, server) == 0 && reach.to_server(from, server).contains(at))
        found.push_back(server);
    }
  }
  return false;
}

TEST(Chains, SomeWithNoWayAreAnsweredByWayOfServersThatHearNothing) {
  const Plan plan = plan_of(R"(relays = 8
      nodes = 3000
      client_class = [{serving_percent = 10}]
      pool_class = [{count = 350}]
      blocks = {count = 6, interval_s = 3}
      event = [{at_s = 1, do = "hijack", prefixes = 14}])");
  const routing::Adjacency neighbours =
      routing::draw_neighbours(routing::World(rehearsal_setup(plan)));
  std::vector<KnownServers> known(plan.clients.size());
  // Such clients are rare, and rarer with more neighbours than two.
  for (uint32_t client = 0; client < known.size(); ++client) {
    for (const uint32_t server : neighbours[client] | std::views::take(2))
      known[client][server] = kAlways;
  }
  const Reach reach(plan);
  const Chains chains(plan, reach, known);
  const std::vector<Spans> ways = chains.ways();
  int without_a_way = 0;
  for (uint32_t client = 0; client < known.size(); ++client) {
    for (uint32_t relay = 0; relay < 8; ++relay) {
      const bool answered = chains.answered(client)[relay].contains(3s);
      EXPECT_EQ(answered, gets_there(reach, known, client, relay, 3s) &&
                              reach.from_relay({client}, relay).contains(3s));
      without_a_way += answered && !ways[client].contains(3s);
    }
  }
  EXPECT_GT(without_a_way, 0);
}

// With a hijack that never ends, the lab's spans must say what the planner's search says.
TEST(Chains, AgreeWithThePlannerOnOneWayPathsAndHiddenAddresses) {
  Plan plan = plan_of(R"(relays = 4
      nodes = 300
      network = {pools_may_rent = false}
      client_class = [{serving_percent = 10}]
      pool_class = [{count = 60, hidden_addresses = 1}]
      blocks = {count = 6, interval_s = 3}
      event = [{at_s = 1, do = "hijack", prefixes = 14}])");
  const routing::World world(rehearsal_setup(plan));
  routing::Campaign campaign(world, plan.scenario.events[0].as<Hijack>()->order);
  const routing::Ways ways = campaign.ways();
  const routing::Adjacency neighbours = routing::draw_neighbours(world);
  std::vector<KnownServers> known(360);
  HiddenOutcomes hidden;
  for (uint32_t row = 0; row < 420; ++row) {
    KnownServers& servers = row < 360 ? known[row] : hidden[{row - 60, 0}].known;
    for (const uint32_t server : neighbours[row]) servers[server] = kAlways;
    if (row >= 360 && !ways.can_send(row - 60)) hidden[{row - 60, 0}].exposed = 2s;
  }
  const Reach reach(plan);
  const Chains chains(plan, reach, known, hidden);
  const auto own = [&](uint32_t relay) {
    std::vector<Spans> paths;
    for (uint32_t client = 0; client < 360; ++client) {
      paths.push_back(reach.path(client, relay));
      if (client >= 300) paths.back() |= chains.hidden_paths(client)[relay];
    }
    return paths;
  };
  const std::vector<Spans> by_any_means = chains.extend(own, 4, {});
  const std::vector<Spans> two_way = chains.extend(own, 4, {.one_way = false});
  int by_one_way_paths = 0;
  for (uint32_t client = 0; client < 360; ++client) {
    const bool has_way = by_any_means[client].contains(3s);
    EXPECT_EQ(has_way, ways.standing(client) != routing::Standing::kCutOff) << client;
    by_one_way_paths += has_way && !two_way[client].contains(3s);
  }
  EXPECT_GT(by_one_way_paths, 0);

  choose_stranded_miners(plan, reach, chains);
  EXPECT_EQ(ways.has_way(plan.scenario.client_of_pool(plan.blocks[2].pool)), false);
  EXPECT_TRUE(chains.ways()[plan.scenario.client_of_pool(plan.blocks[2].pool)].contains(6s));
}

}  // namespace
}  // namespace tessera::scenario
