// Small scenarios in virtual time. Each key and event must have its effect there.
#include "lab_cli/results.h"
#include "lab_cli/run.h"
#include "model/costs.h"

namespace tessera::lab {
namespace {

using testing::IsEmpty;
using testing::Not;

class VirtualLab : public ResultsTest {
 protected:
  int play(std::string_view text, unsigned threads = 1, RelayOptions relays = {}) {
    return run_scenario(
        scenario::read_scenario(folder_.write("test.toml", text)),
        {.out = folder_ / "out", .relays = relays, .swarm_threads = threads, .virtual_time = true});
  }
  double metric(size_t relay, const std::string& name) const {
    return summary()["relay_metrics"][relay].value("tessera_relay_" + name, 0.0);
  }
};

TEST_F(VirtualLab, ABlockTakesTheTimeOfItsLinks) {
  ASSERT_EQ(play(R"(relays = 2
      nodes = 20
      pools = 1
      network = {mesh_rtt_ms = 300}
      client_class = [{relays = [1], rtt_ms = 100}]
      pool_class = [{count = 1, relays = [0], rtt_ms = 20}]
      block = [{at_s = 0, bytes = 0}])"),
            0);
  EXPECT_EQ(summary()["clock"], "virtual");
  EXPECT_NEAR(summary()["mesh_ms"], 155, 5);
  EXPECT_NEAR(summary()["time_to_all_ms"], 10 + 150 + 50 + 5, 5);
  EXPECT_EQ(records({{"event", "have"}}).size(), 21U);
  EXPECT_EQ(records({{"event", "saved"}}).at(0)["relays"], Json({0, 1}));
  EXPECT_THAT(files(), testing::ElementsAre("history.jsonl", "report.html", "summary.json"));
}

TEST_F(VirtualLab, ASeedGivesTheSameHistoryOnAnyNumberOfThreads) {
  const auto history = [&](int seed, unsigned threads) {
    play(fmt::format("seed = {}\n{}", seed, R"(relays = 3
        nodes = 100
        client_class = [{serving_percent = 10, rtt_ms = [20, 90], loss_percent = 1, known_tx_percent = 90}]
        pool_class = [{count = 2, rtt_ms = 30, known_tx_percent = 99}]
        network = {mesh_rtt_ms = 50}
        block = [{at_s = 0, bytes = 30000}, {at_s = 1, bytes = 30000}]
        event = [{at_s = 0.5, do = "hijack", prefixes = 10, cut_mining_percent = 40, mode = "tamper"},
                 {at_s = 0, for_s = 1, do = "flood", kind = "replay", packets_per_s = 20000},
                 {at_s = 0, do = "poison", kind = "mutant"},
                 {at_s = 0, do = "rogue", share = 0.3}])"),
         threads);
    return read_text(folder_ / "out/history.jsonl");
  };
  const std::string alone = history(1, 1);
  EXPECT_TRUE(history(1, 3) == alone);
  EXPECT_FALSE(history(2, 1) == alone);
}

// Four nodes need 1,020 datagrams, which the relay believes that it can send in 10 ms.
TEST_F(VirtualLab, APortCarriesWhatItCanWhateverTheRelayBelieves) {
  for (const char* limit : {"relay_port_mbit = 8", "relay_port_packets_per_s = 700"}) {
    play(
        fmt::format("relays = 1\nnodes = 4\npools = 1\nrelay_uplink_mbit = 1000\n{}\n"
                    "block = [{{at_s = 0, bytes = 300000}}]",
                    limit));
    EXPECT_GE(summary()["announce_to_all_ms"], 1000) << limit;
    EXPECT_THAT(records({{"event", "have"}}), Not(IsEmpty())) << limit;
  }
}

TEST_F(VirtualLab, APortThatIsTooSmallBreaksAPromise) {
  EXPECT_EQ(play("relays = 1\nnodes = 8\npools = 1\nrelay_uplink_mbit = 2\n"
                 "block = [{at_s = 0, bytes = 300000}]"),
            1);
  EXPECT_EQ(summary()["promises"]["P2"], "BROKEN");
}

// The second relay pays too, though the host checks each signature only once.
TEST_F(VirtualLab, ValidationTakesTheTimeOfItsSignatures) {
  const auto held_ms = [&](unsigned threads) {
    play("relays = 2\nnodes = 1\npools = 1\nblock = [{at_s = 0, bytes = 400000}]", 1,
         {.validation = threads});
    return summary()["blocks"][0]["held_ms"]["min"].get<double>();
  };
  // A transaction has under 500 bytes on average.
  const double signatures_ms = 800 * to_seconds(model::cost::kSignatures) * 1000;
  EXPECT_GE(held_ms(1), signatures_ms);
  EXPECT_LE(held_ms(16), signatures_ms / 2);
}

TEST_F(VirtualLab, EachFaultOfARelayOrAClientHappens) {
  ASSERT_EQ(play(R"(relays = 4
      nodes = 4
      pools = 1
      client_class = [{name = "cut", share = 0.25}, {name = "rest", share = 0.75}]
      block = [{at_s = 0, bytes = 9000}, {at_s = 2, bytes = 9000}]
      event = [
        {at_s = 1, for_s = 2, do = "kill", relays = [0], disk = "empty"},
        {at_s = 1, for_s = 2, do = "pause", relays = [1], part = "slow"},
        {at_s = 1, for_s = 3, do = "partition", sides = [[2], [0, 1, 3]]},
        {at_s = 1, do = "clock", relays = [3], skew_s = 1000},
        {at_s = 1, for_s = 5.5, do = "cut", class = "cut", mode = "replay"},
        {at_s = 1, do = "rebind", share = 1},
        {at_s = 0, for_s = 3, do = "poison", kind = "mixed", per_s = 5},
        {at_s = 5, do = "fork", depth = 4}])"),
            0);
  const Json first = records({{"event", "submit"}}).at(0)["block"];
  const Json second = records({{"event", "submit"}}).at(1)["block"];
  EXPECT_EQ(records({{"event", "given"}, {"relay", 0}, {"block", first}}).size(), 2U);
  EXPECT_GE(first_s({{"event", "held"}, {"relay", 1}, {"block", second}}), 3);
  EXPECT_GE(first_s({{"event", "have"}, {"client", 0}, {"block", second}}), 6.5);
  const auto last_time_ms = [&](int relay) {
    return records({{"event", "announce"}, {"relay", relay}}).back()["time_ms"].get<double>();
  };
  EXPECT_NEAR(last_time_ms(3) - last_time_ms(2), 1'000'000, 20'000);
  EXPECT_EQ(summary()["blocks"].size(), 6U);
  EXPECT_EQ(summary()["poison_blocks"], 15);
  EXPECT_GT(metric(3, R"(events_total{event="unproven_polls",part="fast"})"), 0);
}

TEST_F(VirtualLab, APartitionAndAKilledPartKeepABlockAway) {
  ASSERT_EQ(play(R"(relays = 3
      nodes = 1
      pools = 1
      client_class = [{relays = [2]}]
      pool_class = [{count = 1, relays = [0]}]
      block = [{at_s = 0.5, bytes = 9000}]
      event = [{at_s = 0, for_s = 2, do = "partition", sides = [[0, 2], [1]], one_way = true},
               {at_s = 0, for_s = 3, do = "kill", relays = [2], part = "slow", disk = "old"}])"),
            0);
  EXPECT_GE(first_s({{"event", "held"}, {"relay", 1}}), 2);
  EXPECT_GE(first_s({{"event", "have"}, {"client", 0}}), 3);
}

TEST_F(VirtualLab, ClientsCarryOnThroughNeighboursPastRoguesAndSilentServers) {
  ASSERT_EQ(play(R"(relays = 3
      nodes = 24
      network = {prefixes_per_relay = 2, silent_servers = 3}
      client_class = [{name = "near", share = 0.5, serving_percent = 100, rtt_ms = 20, uplink_mbit = 50},
                      {name = "far", share = 0.5, relays = [2], rtt_ms = 400}]
      pool_class = [{count = 1, relays = [2], rtt_ms = 20}]
      block = [{at_s = 2, bytes = 100000}]
      event = [{at_s = 0, do = "kill", relays = [2]}, {at_s = 0, do = "rogue", share = 0.2, kind = "corrupt"}])"),
            0);
  EXPECT_EQ(summary()["blocks"][0]["reached_by_hops"], Json({10, 13}));
  EXPECT_EQ(metric(0, "listed_servers"), 12 + 3);
}

TEST_F(VirtualLab, LateInADayServersKeepTheirReserveAndTellOfAShortage) {
  const auto late = [&](double interval_s) {
    return play(fmt::format(R"(relays = 2
        nodes = 60
        client_class = [{{name = "servers", share = 0.1, serving_percent = 100, budget_spent_percent = 95}},
                        {{name = "stranded", share = 0.9, relays = [1]}}]
        pool_class = [{{count = 1}}]
        blocks = {{count = 1, bytes = 100000, interval_s = {}}}
        event = [{{at_s = -1, do = "kill", relays = [1]}}])",
                            interval_s));
  };
  ASSERT_EQ(late(30), 0);
  EXPECT_EQ(metric(0, "volunteers_turn_away_ratio"), 0);
  ASSERT_EQ(late(2), 0);
  EXPECT_GT(metric(0, "volunteers_turn_away_ratio"), 0.9);
  EXPECT_EQ(summary()["reach_percent"], 100);
}

TEST_F(VirtualLab, TheGateMeetsEachDatagramOfAFloodAndACrowdIsServed) {
  ASSERT_EQ(play(R"(relays = 2
      nodes = 4
      pools = 1
      block = [{at_s = 1, bytes = 20000}]
      event = [{at_s = 0, for_s = 2, do = "flood", relays = [0], kind = "hello", packets_per_s = 150000},
               {at_s = 1, for_s = 0.3, do = "greedy", relays = [1], clients = 3}])"),
            0);
  EXPECT_NEAR(summary()["flood_packets_per_s"], 150'000, 150);
  // Its budget is 100,000 a second, after a burst of 4,096.
  EXPECT_NEAR(metric(0, R"(drops_total{part="gate",reason="over_budget"})"), 96'000, 500);
  const Json busy = summary()["virtual"]["relay_busy_s"];
  EXPECT_GE(busy[0]["fast hellos"], 200'000 * to_seconds(model::cost::kRelaySend));
  EXPECT_EQ(busy[1]["fast hellos"], 0);
  EXPECT_EQ(summary()["attacks"][1]["admitted"], 3);
  EXPECT_GE(summary()["attacks"][1]["received_bytes"], 1'000'000);
}

// The nodes need 2.3 s of the port, as in scenarios/flood/calm.toml.
TEST_F(VirtualLab, NewcomersWhoPoseAsServersMakeNoAdmittedNodeLate) {
  EXPECT_EQ(play(R"(relays = 1
      relay_uplink_mbit = 100
      nodes = 17
      pools = 1
      client_class = [{rtt_ms = [20, 120]}]
      block = [{at_s = 0, bytes = 1500000}, {at_s = 5, bytes = 1500000}]
      event = [{at_s = -2, do = "greedy", clients = 50, lanes = true, modest = true}])"),
            0);
  EXPECT_LE(summary()["time_to_all_ms"], 4000);
  EXPECT_GE(summary()["attacks"][0]["received_bytes"], 10'000'000);
}

// The nodes need 2.3 s of the port. The fast path has too little time both to fill that and to
// answer the crowd.
TEST_F(VirtualLab, NewcomersDoNotTakeTheProcessorTimeThatAdmittedNodesNeed) {
  EXPECT_EQ(play(R"(relays = 1
      relay_uplink_mbit = 200
      nodes = 34
      pools = 1
      client_class = [{rtt_ms = [20, 120]}]
      block = [{at_s = 0, bytes = 1500000}]
      event = [{at_s = -2, do = "greedy", clients = 4000, quiet_s = 2, modest = true}])",
                 1, {.fast_cores = 0.05}),
            0);
  EXPECT_EQ(summary()["attacks"][0]["admitted"], 4000);
}

TEST_F(VirtualLab, ARevocationReachesRelaysThatWereNotReloadedAndEveryClient) {
  ASSERT_EQ(play(R"(relays = 3
      nodes = 4
      pools = 1
      block = [{at_s = 0, bytes = 9000}, {at_s = 3, bytes = 9000}]
      event = [{at_s = 1, do = "revoke", relays = [0]}])"),
            0);
  EXPECT_EQ(metric(2, "roster_serial"), 2);
  EXPECT_EQ(records({{"event", "roster"}, {"seq", 2}}).size(), 5U);
}

TEST_F(VirtualLab, RefusesAFlagThatItCannotHonour) {
  EXPECT_EQ(play("relays = 1\nnodes = 1\npools = 1\nblock = [{at_s = 0}]", 1, {.xdp = true}),
            kExitBadInput);
  EXPECT_THAT(files(), IsEmpty());
}

}  // namespace
}  // namespace tessera::lab
