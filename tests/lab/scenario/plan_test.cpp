#include <random>

#include "scenario/reach.h"
#include "scenario/text.h"

namespace tessera::scenario {
namespace {

using testing::ElementsAre;

std::vector<Span> listed(const Spans& spans) { return {spans.begin(), spans.end()}; }

Plan with_events(std::string_view events) {
  return plan_of(fmt::format(
      "relays = 4\nnodes = 2\npools = 1\nblock = [{{at_s = 0}}]\nevent = [{}]", events));
}

TEST(Spans, AgreeWithASetOfMoments) {
  std::mt19937 random(1);
  const auto draw = [&](uint32_t& bits) {
    bits = random();
    Spans spans;
    for (int i = 0; i < 32; ++i) {
      if (bits >> i & 1) spans |= Span{i * 1s, (i + 1) * 1s};
    }
    return spans;
  };
  for (int round = 0; round < 200; ++round) {
    uint32_t a_bits = 0;
    uint32_t b_bits = 0;
    const Spans a = draw(a_bits);
    const Spans b = draw(b_bits);
    for (int i = 0; i < 32; ++i) {
      EXPECT_EQ((a | b).contains(i * 1s), ((a_bits | b_bits) >> i & 1) != 0);
      EXPECT_EQ((a & ~b).contains(i * 1s), ((a_bits & ~b_bits) >> i & 1) != 0);
      EXPECT_EQ(a.settled(1s).contains(i * 1s), ((a_bits & a_bits << 1) >> i & 1) != 0);
    }
  }
}

TEST(Plan, LinksFollowTheSeedAndNotTheEvents) {
  const auto rtts = [](int seed, std::string_view more) {
    return plan_of(
               fmt::format("seed = {}\nrelays = 2\nnodes = 2\npools = 1\nblock = [{{at_s = 0}}]\n"
                           "client_class = [{{rtt_ms = [10, 20]}}]\n{}",
                           seed, more))
        .clients[0]
        .rtt;
  };
  const std::vector<Duration> drawn = rtts(1, "");
  EXPECT_THAT(drawn, testing::Each(testing::AllOf(testing::Ge(10ms), testing::Le(20ms))));
  EXPECT_NE(drawn[0], drawn[1]);
  EXPECT_EQ(drawn, rtts(1, R"(event = [{at_s = 1, do = "rebind"}])"));
  EXPECT_NE(drawn, rtts(2, ""));
}

TEST(Plan, MinersAreDrawnByZipfHashPower) {
  const Plan plan =
      plan_of("relays = 1\nnodes = 0\npools = 2\nblocks = {count = 3000, interval_s = 1}");
  EXPECT_NEAR(plan.clients[0].hash_percent, 66.67, 0.01);
  EXPECT_NEAR(std::ranges::count(plan.blocks, 0U, &PlannedBlock::pool), 2000, 100);
}

TEST(Plan, APoolThatCannotSendIsReplacedByTheNext) {
  const Plan plan = plan_of(R"(relays = 1
      nodes = 1
      pool_class = [{name = "a", count = 1}, {name = "b", count = 1}]
      block = [{at_s = 0, pool = 1}, {at_s = 2, pool = 1}]
      event = [{at_s = 1, do = "cut", class = "b"}])");
  EXPECT_EQ(plan.blocks[0].pool, 1U);
  EXPECT_EQ(plan.blocks[1].pool, 0U);
}

TEST(Plan, AForkOvertakesByOneAndIsBuiltOn) {
  const Plan plan = plan_of(R"(relays = 1
      nodes = 1
      pools = 1
      blocks = {count = 3, interval_s = 2}
      event = [{at_s = 3, do = "fork", depth = 4}])");
  ASSERT_EQ(plan.blocks.size(), 7U);
  EXPECT_EQ(plan.blocks[2].parent, -2);
  EXPECT_EQ(plan.blocks[5].height, plan.blocks[1].height + 1);
  EXPECT_EQ(plan.blocks[6].parent, 5);
}

TEST(Plan, DescendantsOfAnInvalidBlockAreInvalid) {
  const Plan plan = plan_of(R"(relays = 1
      nodes = 1
      pools = 1
      block = [{at_s = 0}, {at_s = 1, invalid = "overpay"}, {at_s = 2}, {at_s = 3, parent = 0}])");
  EXPECT_FALSE(plan.blocks[2].valid);
  EXPECT_EQ(plan.tip_at(3s), 3);
}

TEST(Plan, TheRunOutlastsEveryDeadline) {
  EXPECT_GT(with_events("").run.end, 7s);
  EXPECT_GT(with_events(R"({at_s = 1, for_s = 9, do = "kill"})").run.end, 18s);
}

TEST(Reach, ARelayIsLiveThreeSecondsAfterItResumes) {
  const Plan plan =
      with_events(R"({at_s = 1, for_s = 2, do = "pause", relays = [1], part = "fast"})");
  EXPECT_THAT(listed(Reach(plan).live(1)), ElementsAre(testing::Field(&Span::end, 1s), Span{6s}));
}

TEST(Reach, AnEmptyDiskWaitsForEveryPeerAndAKeptOneDoesNot) {
  const auto back = [](std::string_view disk) {
    const Plan plan =
        with_events(fmt::format(R"({{at_s = 1, for_s = 1, do = "kill", relays = [0], disk = "{}"}},
        {{at_s = 1, for_s = 9, do = "kill", relays = [1]}})",
                                disk));
    return listed(Reach(plan).live(0)).back().begin;
  };
  EXPECT_EQ(back("kept"), 5s);
  EXPECT_EQ(back("empty"), 11s);
}

TEST(Reach, ALoneSurvivorOfARestartIsNotLive) {
  const Plan plan = with_events(
      R"({at_s = 1, for_s = 1, do = "kill"}, {at_s = 1, do = "kill", relays = [1, 2, 3]})");
  EXPECT_FALSE(Reach(plan).live(0).contains(100s));
}

TEST(Reach, RelaysAreConnectedThroughLiveRelaysOnly) {
  const Plan plan =
      with_events(R"({at_s = 1, for_s = 9, do = "partition", sides = [[0], [1, 2]], one_way = true},
      {at_s = 4, do = "kill", relays = [3]})");
  EXPECT_THAT(listed(Reach(plan).connected(1, 0)),
              ElementsAre(testing::Field(&Span::end, 4s), Span{11s}));
  EXPECT_TRUE(plan.scenario.events[0].as<Partition>()->loses(0, 1));
  EXPECT_FALSE(plan.scenario.events[0].as<Partition>()->loses(1, 0));
}

TEST(Reach, PathsFollowTheRoutingModel) {
  const Plan plan = plan_of(R"(relays = 4
      nodes = 300
      pools = 10
      block = [{at_s = 0}]
      event = [{at_s = 1, do = "hijack", prefixes = 20, cut_mining_percent = 40}])");
  const Reach reach(plan);
  size_t cut_off = 0;
  for (uint32_t client = 0; client < plan.scenario.clients(); ++client) {
    Spans any;
    for (uint32_t relay = 0; relay < 4; ++relay) any |= reach.path(client, relay);
    EXPECT_TRUE(any.contains(0s));
    cut_off += !any.contains(1s);
  }
  EXPECT_GT(cut_off, 0U);
  EXPECT_EQ(cut_off, plan.hijacks.at(0).report().cut_off.size());
}

TEST(Series, SteadyTransactionsAreMinedOnceInOrderAndNeverBeforeTheyAppear) {
  const Plan plan = plan_of(R"(relays = 1
      nodes = 1
      pools = 9
      blocks = {count = 200, bytes = 100000, interval_s = 10, arrival = "poisson", tx_arrival = "steady", rival_percent = 25, shared_tx_percent = 90})");
  EXPECT_NEAR(plan.blocks.size(), 250, 20);
  Duration taken_until = -15s;
  const PlannedBlock* before = nullptr;
  for (const PlannedBlock& block : plan.blocks) {
    EXPECT_LE(block.arrivals.end, block.at);
    EXPECT_NEAR(block.bytes, 10'000 * to_seconds(block.arrivals.length()), 1);
    if (before && before->height == block.height) {
      EXPECT_EQ(block.parent, before->parent);
      EXPECT_NE(block.pool, before->pool);
      EXPECT_EQ(block.transactions.shared_percent, 90);
    } else {
      EXPECT_EQ(block.arrivals.begin, std::exchange(taken_until, block.arrivals.end));
    }
    before = &block;
  }
  EXPECT_EQ(plan.blocks.back().height, 200);
  EXPECT_EQ(plan.largest_block(), 100'000);
  EXPECT_NE(plan.clients[1].tx_lag, plan.clients[2].tx_lag);
}

TEST(Series, WithMixedFeesEachBlockIsFullAndMayTakeAllThatHasAppeared) {
  const Plan plan = plan_of(R"(relays = 1
      nodes = 1
      pools = 9
      blocks = {count = 20, bytes = 100000, interval_s = 10, arrival = "poisson", tx_arrival = "steady", fees = "mixed"})");
  Duration before = -15s;
  for (const PlannedBlock& block : plan.blocks) {
    EXPECT_TRUE(block.transactions.mixed_fees);
    EXPECT_EQ(block.bytes, 100'000);
    EXPECT_EQ(block.arrivals, (Span{std::exchange(before, block.at), block.at}));
    EXPECT_DOUBLE_EQ(block.transactions.intervals, to_seconds(block.arrivals.length()) / 10);
  }
}

}  // namespace
}  // namespace tessera::scenario
