// Lines that reorder, queue or throttle. The first of each kind has a twin in tests/cases.
#include <gmock/gmock.h>

#include "chain_story.h"
#include "sim/lines.h"
#include "sim/observer.h"
#include "sim/only_late.h"
#include "support/known_bug.h"

namespace tessera::sim {
namespace {

using Throttled = LineCase::Throttled;

void expect_within(Duration limit, const LineCase& line, double copies = 1.3) {
  const LineResult result = run_line(line);
  EXPECT_LT(result.worst(), limit) << summary(result);
  EXPECT_LT(result.copies, copies) << summary(result);
}

TEST(ThrottledWay, ToTheNearestRelayIsLeftForAFarOne) {
  expect_within(1500ms,
                {.way = {.mbit = 50}, .throttled = Throttled::nearest_relay, .further = 130ms});
}
TEST(ThrottledWay, ToEveryRelayIsLeftForANeighbour) {
  expect_within(1500ms, {.way = {.mbit = 50}, .throttled = Throttled::all_relays});
}

// The sound way's first replies are reordered in one, and held in a growing queue in the other.
TEST(ThrottledWay, IsLeftThoughTheSoundOneIsHardToMeasure) {
  const std::array results{run_line(LineCase::draw(2'000'693)),
                           run_line(LineCase::draw(2'000'064))};
  const auto expect_all_within = [&](Duration limit) {
    for (const LineResult& result : results) EXPECT_LT(result.worst(), limit) << summary(result);
  };
  known_bug(
      "deadline-4001", [&] { expect_all_within(kClientDeadline); },
      [&] { expect_all_within(kLinesPatience); });
}

TEST(ThrottledWay, ToEveryRelayDoesNotHoldAnUpload) {
  const LineCase line{.upload = true, .way = {.mbit = 50}, .throttled = Throttled::all_relays};
  expect_within(line.deadline(), line, 1.5);
}
TEST(ThrottledWay, NorDoesOneThatTheUplinkWasMeasuredBy) {
  const LineCase line{
      .upload = true, .way = {.mbit = 5}, .throttled = Throttled::nearest_relay, .further = 100ms};
  expect_within(line.deadline(), line, 1.5);
}

class ThrottledRelays : public ChainStory {
 protected:
  static constexpr size_t kBytes = 1'500'000;

  ThrottledRelays() : ChainStory(2, {.block_bytes = kBytes}) {
    world.network.link(node.host(), servers[0]->host()).delay = 20ms;
    world.network.link(node.host(), servers[1]->host()).delay = 50ms;
  }
  void TearDown() override { expect_only_late(world.observer.violations(), 2); }

  Interference corrupt(const ClientHost& server) {
    return apply({{only(server.host()), only(node.host()), Harm::impairs, [](Packet& packet) {
                     if (wire::type_of(packet.bytes) == wire::Type::data) packet.bytes.back() ^= 1;
                     return true;
                   }}});
  }
};

TEST_F(ThrottledRelays, AreLeftForANeighbourThatHasStoppedLying) {
  std::deque<ShapedWay> policers;
  for (const RelayHost& relay : world.relays)
    policers.emplace_back(world, only(relay.host()), only(node.host()), WayShape{0.5, 0s, 60'000},
                          false);
  const Interference lasting = corrupt(*servers[0]);
  Interference passing = corrupt(*servers[1]);
  const Block& block = mine({.bytes = kBytes});
  pool.submit(block);
  world.run_for(2s);
  passing.lift();
  known_bug(
      "deadline-4005", [&] { EXPECT_TRUE(arrives(block, kClientDeadline)); },
      [&] { EXPECT_TRUE(arrives(block, 45s)); });
}

TEST(Reordering, DoesNotSlowADownload) {
  expect_within(1s, {.blocks = 4, .way = {.mbit = 100, .reordering = 80ms}});
}
// The pool takes its uplink for a wide one, and sends every relay a copy.
TEST(Reordering, LeavesAnUploadItsDeadline) {
  const LineCase line{.upload = true, .way = {.mbit = 20, .reordering = 80ms}};
  expect_within(line.deadline(), line, 5);
}
TEST(Reordering, DoesNotFloodASlowLine) {
  expect_within(3500ms, {.way = {.mbit = 5, .reordering = 60ms}}, 1.5);
}

TEST(Policer, ThatPassesOnlyTwoOrThreeDatagramsStillPassesBlocks) {
  for (const size_t burst : {1500, 3000})
    expect_within(kClientDeadline, {.rtt = 40ms, .way = {20, 0s, burst}}, 2.5);
}
TEST(Policer, ThatPassesFourDatagramsIsAskedOftenByARelay) {
  const LineCase line{
      .upload = true, .block_bytes = 4'000'000, .rtt = 40ms, .way = {100, 0s, 4000}};
  expect_within(4s, line, 2);
}
TEST(Policer, WithSmallBurstsPassesTheLargestBlockInTime) {
  const LineResult result =
      run_line({.block_bytes = 4'000'000, .blocks = 1, .rtt = 40ms, .way = {100, 0s, 4000}});
  known_bug(
      "deadline-2800", [&] { EXPECT_LT(result.worst(), kClientDeadline) << summary(result); },
      [&] { EXPECT_LT(result.worst(), 12s) << summary(result); });
}

// From the relay's holding of the block, whose notice is delayed too.
TEST(GrowingQueue, OnTheWayDownLeavesTheDeadline) {
  expect_within(kClientDeadline, {.pause = 8s, .way = {.mbit = 6, .queue = 1s, .growth = 800ms}});
}
TEST(GrowingQueue, SoDoesOneOnTheWayUp) {
  expect_within(kClientDeadline,
                {.pause = 8s, .way = {.mbit = 6, .queue = 1s}, .way_back = {.growth = 800ms}});
}
TEST(GrowingQueue, LeavesAnUploadItsDeadline) {
  const LineResult result = run_line(LineCase::draw(2'000'435));
  known_bug(
      "deadline-4002",
      [&] { EXPECT_LT(result.worst(), result.line.deadline()) << summary(result); },
      [&] { EXPECT_LT(result.worst(), 25s) << summary(result); });
}

}  // namespace
}  // namespace tessera::sim
