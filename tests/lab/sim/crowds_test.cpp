// Crowds on ports that are near their capacity or beyond it. To see why one fails, give its options
// to `tessera-sim --crowd --sends`. The disabled ones fail: docs/performance.md lists those misses.
#include <gmock/gmock.h>

#include <numeric>

#include "sim/crowd.h"

namespace tessera::sim {
namespace {

using enum PortKind;

// Whatever the load, only a deadline may give way.
CrowdResult run_safely(const CrowdOptions& options) {
  const CrowdResult result = run_crowd(options);
  fmt::print("{}\n", summary(result));
  for (const Violation& violation : result.outcome.violations) {
    EXPECT_THAT(violation.promise, testing::AnyOf("P1", "P2", "P3", "P8")) << violation;
  }
  return result;
}

void expect_no_collapse(const CrowdResult& result, double least_goodput) {
  EXPECT_GE(result.goodput, least_goodput);
  EXPECT_EQ(result.broken("P1"), 0U);
  EXPECT_EQ(result.broken("P8"), 0U);
  EXPECT_TRUE(result.recovery.has_value());
}

// Returns the reach.
double overload(uint64_t seed, PortKind port, double load) {
  const CrowdResult result =
      run_safely({.seed = seed, .port = port, .load = load, .patience_s = load > 2 ? 110.0 : 50.0});
  expect_no_collapse(result, (port == smoothed ? 0.5 : 0.6) * std::min(load, 1.0));
  return result.reach;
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
TEST_F(Crowds, DISABLED_PacketsAt300Percent) { overload(5, packets, 3); }

TEST_F(Crowds, SmoothedAt70Percent) { overload(6, smoothed, 0.7); }
TEST_F(Crowds, SmoothedAt110Percent) { overload(7, smoothed, 1.1); }
TEST_F(Crowds, DISABLED_SmoothedAt150Percent) { overload(8, smoothed, 1.5); }
TEST_F(Crowds, DISABLED_SmoothedAt300Percent) { overload(9, smoothed, 3); }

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

TEST_F(Crowds, AHerdWithNeighboursKeepsEveryPromise) {
  CrowdOptions options = shaped(Shape::herd, 16, packets);
  options.serving = 0.3;
  expect_every_promise(options);
}

TEST_F(Crowds, ThreeHerdsAtOnceWithNeighboursKeepEveryPromise) {
  CrowdOptions options = shaped(Shape::herd, 17, honest);
  options.serving = 0.3;
  options.load = 10;
  expect_every_promise(options);
}

TEST_F(Crowds, DISABLED_PortsStayUsefulAfterAHijack) {
  expect_no_collapse(run_safely(shaped(Shape::hijack_end, 18, honest)), 0.9);
}

TEST_F(Crowds, PortsThatDropPacketsDoNotCollapseAfterAHijack) {
  expect_no_collapse(run_safely(shaped(Shape::hijack_end, 19, packets)), 0.6);
}

TEST_F(Crowds, DISABLED_AnEntryThatDropsPacketsBreaksNoPromise) {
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

// The blocks need 40 s of the ports, so no rules can do better. A smaller port would be full of the
// mesh's heartbeats, and P2 is not owed for a block that no relay gets.
TEST(SmallCrowd, MoreThanThePortsCarryShowsInEveryFigure) {
  CrowdOptions options = kSmall;
  options.block_bytes = 400'000;
  options.block_s = 4;
  options.blocks = 10;
  options.load = 10;
  options.claim = 3;
  for (const PortKind port : {packets, smoothed, slow}) {
    options.port = port;
    const CrowdResult result = run_safely(options);
    EXPECT_LT(result.goodput, 0.5);
    EXPECT_LT(result.reach, 0.9);
    EXPECT_GT(result.never, 0U);
    EXPECT_GT(result.broken("P2"), 0U);
    EXPECT_EQ(result.recovery, std::nullopt);
    EXPECT_GT(total(result.ports.dropped_out), 0U);
    EXPECT_EQ(total(result.ports.dropped_in) > 0, port != slow);
  }
}

}  // namespace
}  // namespace tessera::sim
