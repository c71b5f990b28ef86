// Crowds on ports that are near their capacity or beyond it. To see why one fails, give its options
// to `tessera-sim --crowd --sends`.
#include <gmock/gmock.h>

#include <numeric>

#include "sim/crowd.h"
#include "support/known_bug.h"

namespace tessera::sim {
namespace {

using enum PortKind;

// Whatever the load, only a deadline may give way.
CrowdResult run_and_print(const CrowdOptions& options) {
  const CrowdResult result = run_crowd(options);
  fmt::print("{}\n", summary(result));
  for (const Violation& violation : result.outcome.violations) {
    EXPECT_THAT(violation.promise, testing::AnyOf("P1", "P2", "P3", "P8")) << violation;
  }
  return result;
}

void expect_no_wrong_answer(const CrowdResult& result) {
  for (const Violation& violation : result.outcome.violations)
    EXPECT_NE(violation.severity, Severity::wrong_answer) << violation;
}

CrowdResult run_safely(const CrowdOptions& options) {
  const CrowdResult result = run_and_print(options);
  expect_no_wrong_answer(result);
  return result;
}

void expect_relays_and_statuses_unharmed(const CrowdResult& result) {
  EXPECT_EQ(result.broken("P1"), 0U);
  EXPECT_EQ(result.broken("P8"), 0U) << testing::PrintToString(result.outcome.violations);
}

void expect_goodput_and_recovery(const CrowdResult& result, double least_goodput) {
  EXPECT_GE(result.goodput, least_goodput);
  EXPECT_TRUE(result.recovery.has_value());
}

void expect_no_collapse(const CrowdResult& result, double least_goodput) {
  expect_relays_and_statuses_unharmed(result);
  expect_goodput_and_recovery(result, least_goodput);
}

CrowdResult run_overload(uint64_t seed, PortKind port, double load) {
  return run_safely(
      {.seed = seed, .port = port, .load = load, .patience_s = load > 2 ? 110.0 : 50.0});
}

double least_goodput(PortKind port, double load) {
  return (port == smoothed ? 0.5 : 0.6) * std::min(load, 1.0);
}

// Returns the reach.
double overload(uint64_t seed, PortKind port, double load) {
  const CrowdResult result = run_overload(seed, port, load);
  expect_no_collapse(result, least_goodput(port, load));
  return result.reach;
}

// The ports lose so much to repeats that goodput is too low.
void wasteful_overload(uint64_t seed, PortKind port, double load) {
  const CrowdResult result = run_overload(seed, port, load);
  known_bug(
      "deadline-7", [&] { EXPECT_GE(result.goodput, least_goodput(port, load)); },
      [&] { expect_no_collapse(result, 0.45); });
}

CrowdOptions shaped(Shape shape, uint64_t seed, PortKind port) {
  CrowdOptions options = CrowdOptions::of(shape);
  options.seed = seed;
  options.port = port;
  return options;
}

void expect_every_promise(const CrowdOptions& options) {
  EXPECT_THAT(run_crowd(options).outcome.violations, testing::IsEmpty());
}

class Crowds : public testing::Test {
#ifdef TESSERA_SANITIZED
  void SetUp() override { GTEST_SKIP() << "It takes minutes with a sanitizer. SmallCrowd runs."; }
#endif
};

TEST_F(Crowds, PacketsAt40PercentReachEveryone) { EXPECT_EQ(overload(1, packets, 0.4), 1); }
TEST_F(Crowds, PacketsAt70PercentReachNearlyAll) { EXPECT_GE(overload(2, packets, 0.7), 0.95); }
TEST_F(Crowds, PacketsAt110Percent) { overload(3, packets, 1.1); }
TEST_F(Crowds, PacketsAt150Percent) { overload(4, packets, 1.5); }
TEST_F(Crowds, PacketsAt300Percent) { wasteful_overload(5, packets, 3); }

TEST_F(Crowds, SmoothedAt70Percent) { overload(6, smoothed, 0.7); }
TEST_F(Crowds, SmoothedAt90PercentReachEveryone) {
  const CrowdResult result = run_overload(9401, smoothed, 0.9);
  known_bug(
      "deadline-7", [&] { EXPECT_EQ(result.reach, 1); },
      [&] {
        expect_no_collapse(result, least_goodput(smoothed, 0.9));
        EXPECT_GE(result.reach, 0.4);
      });
}
TEST_F(Crowds, SmoothedAt110Percent) { overload(7, smoothed, 1.1); }
TEST_F(Crowds, SmoothedAt150Percent) { overload(8, smoothed, 1.5); }
TEST_F(Crowds, SmoothedAt300Percent) { overload(9, smoothed, 3); }

TEST_F(Crowds, SlowAt40PercentReachEveryone) { EXPECT_EQ(overload(10, slow, 0.4), 1); }
TEST_F(Crowds, SlowAt70PercentReachNearlyAll) { EXPECT_GE(overload(11, slow, 0.7), 0.95); }
TEST_F(Crowds, SlowAt110Percent) { overload(12, slow, 1.1); }
TEST_F(Crowds, SlowAt150Percent) { overload(13, slow, 1.5); }
TEST_F(Crowds, SlowAt300Percent) { overload(14, slow, 3); }

TEST_F(Crowds, AHerdKeepsEveryPromise) { expect_every_promise(shaped(Shape::herd, 15, honest)); }

// As scenarios/flood/calm.toml. On a busy host its blocks take a second longer than here.
TEST_F(Crowds, NodesWithOneRelayAreNotLeftToTheEndOfAHerd) {
  CrowdOptions options = shaped(Shape::herd, 0, honest);
  options.captive = 0.1;
  options.block_bytes = 1'500'000;
  options.block_s = 2.3;
  options.blocks = 2;
  EXPECT_LE(run_safely(options).time_to_all, 3750ms);
}

// As scenarios/flood/ambush-modest.toml.
CrowdOptions beside_newcomers() {
  CrowdOptions options = shaped(Shape::herd, 0, honest);
  options.nodes = 140;
  options.newcomers = 300;
  options.captive = 0.1;
  options.block_s = 2.3;
  options.load = 0.46;
  options.patience_s = 10;
  return options;
}

TEST_F(Crowds, NewcomersMakeNoAdmittedNodeLate) {
  EXPECT_EQ(run_safely(beside_newcomers()).reach, 1);
}

// Nodes ask one relay after another meanwhile, and a debt would put them behind the newcomers.
TEST_F(Crowds, NewcomersStopNoAdmittedNodeWhenRelaysReadLate) {
  CrowdOptions options = beside_newcomers();
  options.late_s = 0.6;
  const CrowdResult result = run_safely(options);
  known_bug(
      "deadline-1", [&] { EXPECT_EQ(result.reach, 1); },
      [&] {
        EXPECT_EQ(result.never, 0U);
        EXPECT_LT(result.time_to_all, 10s);
      });
}

TEST_F(Crowds, AHerdWithNeighboursKeepsEveryPromise) {
  CrowdOptions options = shaped(Shape::herd, 16, packets);
  options.serving = 0.3;
  expect_every_promise(options);
}

// The relays alone would need 9 s. With honest servers everyone is in time.
TEST_F(Crowds, CorruptServersMakeNobodyLate) {
  CrowdOptions options = shaped(Shape::herd, 0, honest);
  options.nodes = 140;
  options.serving = 0.3;
  options.corrupt = 0.3;
  options.block_bytes = 1'500'000;
  options.block_s = 9;
  options.blocks = 2;
  options.load = 1.3;
  EXPECT_EQ(run_safely(options).broken("P2"), 0U);
}

void expect_three_herds_to_keep_every_promise(uint64_t seed) {
  CrowdOptions options = shaped(Shape::herd, seed, honest);
  options.serving = 0.3;
  options.load = 10;
  expect_every_promise(options);
}

TEST_F(Crowds, ThreeHerdsAtOnceWithNeighboursKeepEveryPromise) {
  expect_three_herds_to_keep_every_promise(17);
}

TEST_F(Crowds, ThreeHerdsAtOnceKeepTheBusiestServerWithinItsBound) {
  expect_three_herds_to_keep_every_promise(18);
}

TEST_F(Crowds, PortsStayUsefulAfterAHijack) {
  expect_no_collapse(run_safely(shaped(Shape::hijack_end, 18, honest)), 0.9);
}

TEST_F(Crowds, PortsThatDropPacketsDoNotCollapseAfterAHijack) {
  expect_no_collapse(run_safely(shaped(Shape::hijack_end, 19, packets)), 0.6);
}

// The ports need 4.4 s for this backlog.
TEST_F(Crowds, ABacklogThatThePortsCanCarryArrivesInTime) {
  CrowdOptions options = shaped(Shape::hijack_end, 18, honest);
  options.block_s = 1.45;
  const CrowdResult result = run_safely(options);
  options.seed = 19;
  const CrowdResult another = run_safely(options);
  known_bug(
      "deadline-5",
      [&] {
        EXPECT_EQ(result.reach, 1);
        EXPECT_EQ(another.reach, 1);
      },
      [&] {
        EXPECT_LE(std::max(result.time_to_all, another.time_to_all), 6500ms);
        EXPECT_EQ(result.never + another.never, 0U);
      });
}

TEST_F(Crowds, AnEntryThatDropsPacketsBreaksNoPromise) {
  for (const uint64_t seed : {1, 20})
    expect_every_promise(shaped(Shape::slow_entry, seed, packets));
}

TEST_F(Crowds, ASlowEntryBreaksNoPromise) {
  expect_every_promise(shaped(Shape::slow_entry, 21, slow));
}

// The rest test the instrument.
constexpr CrowdOptions kSmall{.nodes = 40,
                              .block_bytes = 100'000,
                              .block_s = 0.5,
                              .blocks = 2,
                              .load = 0.1,
                              .patience_s = 12};

uint64_t total(const CountsByType& counts) { return std::reduce(counts.begin(), counts.end()); }

TEST(SmallCrowd, ALightLoadOnTruePortsIsDeliveredWholeAndTheSameEachTime) {
  CrowdOptions options = kSmall;
  options.port = honest;
  options.serving = 0.3;
  const CrowdResult result = run_crowd(options);
  EXPECT_THAT(result.outcome.violations, testing::IsEmpty());
  EXPECT_NEAR(result.goodput, options.load, 1e-6);
  EXPECT_EQ(result.reach, 1);
  EXPECT_EQ(result.recovery, 0s);
  EXPECT_EQ(total(result.ports.dropped_in), 0U);
  EXPECT_GT(result.sends[static_cast<size_t>(wire::Type::data)], 0U);
  EXPECT_EQ(run_crowd(options).outcome.trace_hash, result.outcome.trace_hash);
}

// Heartbeats and usage reports leave by the same port as the blocks.
TEST(SmallCrowd, AFullPortWhoseRateIsKnownDropsNothing) {
  CrowdOptions options = shaped(Shape::herd, 1, honest);
  options.nodes = 60;
  options.block_bytes = 1'000'000;
  options.block_s = 3;
  options.blocks = 2;
  options.load = 1;
  EXPECT_EQ(total(run_crowd(options).ports.dropped_out), 0U);
}

// The blocks need 40 s of the ports, so no rules can do better.
CrowdOptions gross_overload(uint32_t blocks) {
  CrowdOptions options = kSmall;
  options.block_bytes = 400'000;
  options.block_s = 40.0 / blocks;
  options.blocks = blocks;
  options.load = 10;
  options.claim = 3;
  return options;
}

void expect_overload_in_every_figure(uint32_t blocks, const char* broken) {
  CrowdOptions options = gross_overload(blocks);
  for (const PortKind port : {packets, smoothed, slow}) {
    options.port = port;
    const CrowdResult result = run_and_print(options);
    expect_no_wrong_answer(result);
    EXPECT_LT(result.goodput, 0.5);
    EXPECT_LT(result.reach, 0.9);
    EXPECT_GT(result.never, 0U);
    EXPECT_GT(result.broken(port == slow ? "P2" : broken), 0U);
    if (result.broken("P1") == 0) {
      EXPECT_LE(result.mesh, 2s);
    }
    EXPECT_EQ(result.recovery, std::nullopt);
    EXPECT_GT(total(result.ports.dropped_out), 0U);
    EXPECT_EQ(total(result.ports.dropped_in) > 0, port != slow);
  }
}

TEST(SmallCrowd, MoreThanThePortsCarryShowsInEveryFigure) {
  expect_overload_in_every_figure(10, "P2");
}

// The mesh's heartbeats nearly fill those that count packets, and P2 is not owed for a block that
// no relay gets.
TEST(SmallCrowd, SoItDoesOnStillSmallerPorts) { expect_overload_in_every_figure(4, "P1"); }

TEST(SmallCrowd, NobodyStaysFreshWhileAPortDropsAllWordOfItsBlock) {
  CrowdOptions options = gross_overload(4);
  options.port = smoothed;
  for (const uint64_t seed : {3, 12, 28}) {
    options.seed = seed;
    expect_no_wrong_answer(run_and_print(options));
  }
}

}  // namespace
}  // namespace tessera::sim
