// Histories whose steps and floors were worked out by hand.
#include "check/verdict.h"
#include "scenario/text.h"

namespace tessera::check {
namespace {

using enum Record::Kind;
using testing::ElementsAre;

// A block of 1,000 full datagrams is 9.824 Mbit of IP packets: 100 ms of a line of 98.24 Mbit/s.
constexpr uint64_t kBytes = 1000 * wire::kPieceBytes;

// Two relays 60 ms apart. Nodes 0 and 1 are `near` both, node 2 reaches only relay 1, and client 3
// mines at 1 s. Relay 0 is given the block 30 ms later and holds it after 50; relay 1 after 70 and
// 120.
class TimeWent : public testing::Test {
 protected:
  TimeWent() {
    history_ = {{.kind = submit, .at = 1s, .block = kBlock, .work = {{1}}, .amount = kBytes},
                {.kind = given, .who = 0, .at = 1030ms, .block = kBlock},
                {.kind = held, .who = 0, .at = 1050ms, .block = kBlock},
                {.kind = given, .who = 1, .at = 1070ms, .block = kBlock},
                {.kind = held, .who = 1, .at = 1120ms, .block = kBlock}};
    deliver(0, 100ms, model::Arrival{0, 40ms, 0ms});
    deliver(1, 300ms, model::Arrival{0, 200ms, 150ms});
    deliver(2, 700ms, model::Arrival{1, 500ms, 90ms});
    deliver(3, 60ms, model::Arrival{0, 60ms, 0ms});
  }

  void deliver(uint32_t client, Duration wait, std::optional<model::Arrival> arrival) {
    forget(client);
    history_.push_back(
        {.kind = have, .who = client, .at = 1s + wait, .block = kBlock, .arrival = arrival});
  }
  void forget(uint32_t client) {
    std::erase_if(history_, [&](const Record& r) { return r.kind == have && r.who == client; });
  }
  Json summary() {
    const scenario::Plan plan = scenario::plan_of(fmt::format(
        R"(relays = 2
           nodes = 3
           pools = 1
           relay_uplink_mbit = {}
           network = {{mesh_rtt_ms = 60}}
           client_class = [{{name = "near", share = 0.67, rtt_ms = 20, known_tx_percent = 100{}}},
                           {{name = "far", share = 0.33, rtt_ms = 100, downlink_mbit = 49.12, {}}}]
           pool_class = [{{name = "pool", count = 1, rtt_ms = 10, relays = [0], uplink_mbit = 98.24, {}}}]
           block = [{{at_s = 1, pool = 0, bytes = {}{}}}{}]
           event = [{}])",
        port_mbit_, near_keys_, far_keys_, pool_keys_, kBytes, block_keys_, more_blocks_, events_));
    tidy(history_);
    return Verdict(plan, history_, measured_).summary;
  }
  Json block() { return summary()["time_went"]["blocks"][0]; }
  // Of the slowest client.
  std::vector<double> steps() {
    const Json client = block()["slowest"][0];
    std::vector<double> all;
    all.reserve(kSteps.size());
    for (const std::string_view step : kSteps) all.push_back(client[key_of_step(step)]);
    return all;
  }

  const ledger::Hash kBlock = ledger::sha256(bytes_of(1));
  History history_;
  Measurements measured_;
  double port_mbit_ = 10'000;
  std::string near_keys_;
  std::string far_keys_ = "relays = [1], known_tx_percent = 0";
  std::string pool_keys_ = "known_tx_percent = 100";
  std::string block_keys_;
  std::string more_blocks_;
  std::string events_;
};

TEST_F(TimeWent, TheStepsOfAClientAreThoseOfItsOwnRelay) {
  EXPECT_THAT(steps(), ElementsAre(30, 40, 50, 80, 410, 90));
  deliver(2, 700ms, model::Arrival{0, 500ms, 90ms});
  EXPECT_THAT(steps(), ElementsAre(30, 0, 20, 150, 410, 90));
}

TEST_F(TimeWent, WithNoRelayNamedItIsTheFirstToHoldTheBlock) {
  for (const std::optional<uint32_t> relay : {std::optional<uint32_t>(), std::optional(77U)}) {
    deliver(2, 700ms, model::Arrival{relay, 500ms, 0ms});
    EXPECT_THAT(steps(), ElementsAre(30, 0, 20, 150, 500, 0));
  }
}

TEST_F(TimeWent, TheStepsAddUpWhenAClientKnewTheHeaderBeforeAnyRelay) {
  deliver(2, 700ms, model::Arrival{1, 690ms, 650ms});
  EXPECT_THAT(steps(), ElementsAre(30, 40, 50, 0, 0, 580));
}

TEST_F(TimeWent, EachClassHasItsMedianLastAndMean) {
  const Json went = summary()["time_went"];
  EXPECT_EQ(went["all"]["count"], 4);
  EXPECT_EQ(went["all"]["total_ms"],
            Json({{"p50", 100}, {"p90", 700}, {"p99", 700}, {"max", 700}, {"mean", 290}}));
  EXPECT_EQ(went["slowest_percent"]["count"], 1);
  EXPECT_EQ(went["slowest_percent"]["data_ms"]["p50"], 410);
  const Json& near = went["classes"][0];
  EXPECT_EQ(near["class"], "near");
  EXPECT_EQ(near["count"], 2);
  EXPECT_EQ(near["notice_ms"],
            Json({{"p50", 10}, {"p90", 50}, {"p99", 50}, {"max", 50}, {"mean", 30}}));
  EXPECT_EQ(near["repair_ms"]["mean"], 75);
  EXPECT_EQ(went["classes"], went["blocks"][0]["classes"]);
  double means = 0;
  for (const std::string_view step : kSteps)
    means += went["all"][key_of_step(step)]["mean"].get<double>();
  EXPECT_EQ(means, 290);
}

TEST_F(TimeWent, StepsEndInTurnAndADownlinkIsBusyOnlyDuringTheData) {
  deliver(2, 700ms, model::Arrival{1, 500ms, 90ms, 614'000});
  const Json went = block();
  EXPECT_EQ(went["ends"]["validation_ms"]["max"], 120);
  EXPECT_EQ(went["ends"]["data_ms"]["max"], 610);
  EXPECT_EQ(went["slowest_percent"]["receiving_ms"]["max"], 100);
  deliver(2, 700ms, model::Arrival{1, 500ms, 90ms, 61'400'000});
  EXPECT_EQ(block()["slowest_percent"]["receiving_ms"]["max"], 500);
}

TEST_F(TimeWent, AHostsCoresCountOnlyBeforeTheTail) {
  // Of four clients the last is not yet the tail, so it is from 1 s to 1.7 s.
  measured_.hosts = {{{0s, {}},
                      {1s, {0, 0, 0, 0, 100}},
                      {1600ms, {42, 14, 0, 0, 104}},
                      {1800ms, {42, 14, 0, 14, 110}},
                      {2s, {42, 14, 20, 14, 110}}}};
  EXPECT_EQ(summary()["time_went"]["hosts"][0],
            Json({{"computing", 60}, {"kernel", 20}, {"disk", 0}, {"withheld", 10}, {"idle", 10}}));
}

TEST_F(TimeWent, AProcessCountsOnlyInTheTotal) {
  history_.push_back({.kind = process, .who = 2});
  deliver(2, 700ms, std::nullopt);
  const Json went = block();
  EXPECT_EQ(went["all"]["total_ms"]["max"], 700);
  EXPECT_EQ(went["all"]["data_ms"]["max"], 50);
  EXPECT_TRUE(went["classes"][1]["data_ms"].is_null());
  EXPECT_EQ(went["slowest"][0]["client"], 1);
}

TEST_F(TimeWent, AClientThatNeverGetsTheBlockIsTheSlowestWithItsEventsOfThatWait) {
  forget(1);
  measured_.exchanges = [](uint32_t client) {
    return std::vector<model::Exchange>{{900ms, 999ms, true, "before", "", 1},
                                        {1200ms, 1250ms, true, "during", "relay 0", client},
                                        {1h, 1h, true, "after", "", 1}};
  };
  const Json all = summary();
  const Json& slowest = all["time_went"]["blocks"][0]["slowest"][0];
  EXPECT_EQ(slowest["client"], 1);
  EXPECT_EQ(slowest["total_ms"], all["time_to_all_ms"]);
  EXPECT_TRUE(slowest["data_ms"].is_null());
  EXPECT_EQ(slowest["events"], Json::parse(R"([{"first_ms": 200, "last_ms": 250, "sent": true,
      "what": "during", "datagrams": 1, "peer": "relay 0"}])"));
}

TEST_F(TimeWent, TheFloorIsLightAndTheLastLink) {
  const Json went = block();
  EXPECT_EQ(went["way_up_floor_ms"], 5);
  EXPECT_EQ(went["classes"][0]["floor_ms"]["max"], 5 + 10);
  EXPECT_EQ(went["floor_ms"], 5 + 30 + 50 + 200);
  EXPECT_EQ(went["forecast_floor_ms"], 5 + 30 + 50);
  EXPECT_EQ(summary()["floor_ms"], went["floor_ms"]);
}

TEST_F(TimeWent, PrivateTransactionsGoUpAndComeDownWhateverTheForecast) {
  block_keys_ = ", unseen_tx_percent = 25";
  const Json went = block();
  EXPECT_EQ(went["way_up_floor_ms"], 25 + 5);
  EXPECT_EQ(went["floor_ms"], 25 + 85 + 200);
  EXPECT_EQ(went["forecast_floor_ms"], 25 + 85 + 50);
}

TEST_F(TimeWent, SoDoThoseThatNoPoolSentAhead) {
  pool_keys_ = "known_tx_percent = 60";
  EXPECT_EQ(block()["forecast_floor_ms"], 40 + 85 + 80);
}

TEST_F(TimeWent, ARivalCostsOnlyWhatItDoesNotShare) {
  more_blocks_ = ", {at_s = 2, pool = 0, parent = -1, shared_tx_percent = 75}";
  const ledger::Hash rival = ledger::sha256(bytes_of(2));
  history_.push_back({.kind = submit, .at = 2s, .block = rival, .work = {{1}}, .amount = kBytes});
  history_.push_back({.kind = given, .who = 0, .at = 2030ms, .block = rival});
  const Json blocks = summary()["time_went"]["blocks"];
  EXPECT_EQ(blocks[0]["floor_ms"], 85 + 200);
  EXPECT_EQ(blocks[1]["floor_ms"], 85 + 50);
}

TEST_F(TimeWent, SlowPortsSetTheFloorUnlessServersCanHelp) {
  // Node 2 lacks 1,000 frames of 1,266 bytes, which two such ports send in a second.
  port_mbit_ = 5.064;
  EXPECT_EQ(block()["floor_ms"], 5 + 1000);
  near_keys_ = ", serving_percent = 100, uplink_mbit = 4.912";
  EXPECT_EQ(block()["floor_ms"], 5 + 500);
}

TEST_F(TimeWent, AStrandedClientsFloorLeadsThroughANeighbourThatItKnows) {
  near_keys_ = ", serving_percent = 100";
  far_keys_ = "relays = [1], known_tx_percent = 100";
  events_ = R"({at_s = 0, do = "kill", relays = [1]})";
  history_.push_back({.kind = neighbours, .who = 2, .servers = {0}});
  const Json far = block()["classes"][1];
  EXPECT_EQ(far["stranded"], true);
  // Two clients are the mean of their round trips apart.
  EXPECT_EQ(far["floor_ms"]["max"], 5 + 10 + 30);
}

TEST_F(TimeWent, SendsAreGivenForEachClientAndBlockByType) {
  for (const auto& [type, count] : {std::pair{"have", 6U}, {"poll", 10U}, {"have", 8U}})
    history_.push_back({.kind = sends, .amount = count, .reason = type});
  const Json all = summary();
  EXPECT_EQ(all["sends_per_client"], 6);
  EXPECT_EQ(all["sends_per_client_by_type"].dump(), R"({"have":3.5,"poll":2.5})");
}

TEST_F(TimeWent, ItSurvivesTheHistoryFile) {
  deliver(0, 100ms, model::Arrival{std::nullopt, 40ms, 0ms});
  deliver(1, 300ms, std::nullopt);
  history_.push_back({.kind = sends, .amount = 4, .reason = "poll"});
  const Json before = summary();
  const Scratch scratch;
  const std::filesystem::path file = scratch.write("history.jsonl", "");
  write_history(file, std::exchange(history_, {}));
  read_history(file, history_);
  EXPECT_EQ(summary(), before);
}

}  // namespace
}  // namespace tessera::check
