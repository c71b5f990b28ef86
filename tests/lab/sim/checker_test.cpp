// The checker must be able to fail. Here the network does one thing and tells it another.
// scripts/mutation-check shows the same with safeguards taken out of the product.
#include <gtest/gtest.h>

#include "sim/taps.h"
#include "sim/world.h"

namespace tessera::sim {
namespace {

class Deceived : public testing::Test {
 protected:
  Deceived() {
    world.start_all();
    world.run_for(5s);
  }

  void secretly(Tap tap) {
    tap.harm = Harm::none;
    world.network.add_tap(std::move(tap));
  }
  void expect_broken(std::string_view promise, Duration after) {
    const Time start = world.now();
    world.run_for(20s);
    ASSERT_TRUE(world.observer.violation());
    const Violation violation = *world.observer.violation();
    EXPECT_EQ(violation.promise, promise) << violation;
    EXPECT_GT(violation.time, start + after) << violation;
    EXPECT_LT(violation.time, start + after + 400ms) << violation;
  }

  World world{{}};
  ClientHost& pool = world.add_client({.pool_key = 0});
  ClientHost& node = world.add_client();
};

TEST_F(Deceived, ARelayThatGetsNoBodyBreaksP1) {
  secretly(block_bodies(~Hosts{}, only(2)));
  pool.submit(world.blocks.mine({.bytes = 4000}));
  expect_broken("P1", kMeshDeadline);
}

TEST_F(Deceived, APoolWhoseBlockReachesNoRelayBreaksP1) {
  secretly(block_bodies(only(pool.host()), ~Hosts{}));
  pool.submit(world.blocks.mine({.bytes = 4000}));
  expect_broken("P1", kMeshDeadline);
}

TEST_F(Deceived, AClientThatGetsNoBodyBreaksP2) {
  secretly(block_bodies(~Hosts{}, only(node.host())));
  pool.submit(world.blocks.mine({.bytes = 4000}));
  expect_broken("P2", kClientDeadline);
}

TEST_F(Deceived, AClientThatStaysFreshWhileCutOffBreaksP8) {
  world.network.add_tap({~Hosts{}, only(node.host()), Harm::severs, [](Packet&) { return true; }});
  expect_broken("P8", kStaleDeadline);
}

TEST_F(Deceived, NothingIsOwedAcrossACutThatItKnowsOf) {
  world.network.add_tap(cut(~Hosts{}, only(2) | only(node.host())));
  const Block& block = world.blocks.mine({.bytes = 4000});
  pool.submit(block);
  world.run_for(20s);
  EXPECT_FALSE(world.observer.violation());
  EXPECT_FALSE(world.relay(2).holds(block) || node.holds(block));
}

// 4,000 empty blocks are granted 2.5 s.
TEST(LongBacklog, ARelayBreaksP4OnlyOnceItIsOverdue) {
  World world({.relays = 2, .block_bytes = 1000, .prefix_blocks = 4000});
  world.start_all();
  world.run_for(5s);
  world.relay(1).harm_disk(DiskFault::empty);
  world.relay(1).job_time = 10s;  // It needs only a few jobs.
  world.relay(1).start();
  const Time due = world.now() + kResyncTime + 2500ms;
  world.run_for(7s);
  const std::optional<Violation> violation = world.observer.violation();
  ASSERT_TRUE(violation);
  EXPECT_EQ(violation->promise, "P4") << *violation;
  EXPECT_NEAR(to_seconds(violation->time), to_seconds(due), 0.01) << *violation;
}

class DeceivedAboutAChain : public Deceived {
 protected:
  DeceivedAboutAChain() {
    ClientHost& server = world.add_client({.serves_mbit = 200});
    relay_side = only(server.host());
    server.start();
    world.run_for(10s);
    world.network.add_tap(cut(only(node.host()), world.relay_hosts()));
    world.network.add_tap(cut(world.relay_hosts(), only(node.host())));
    world.run_for(5s);
  }

  Hosts relay_side;
};

TEST_F(DeceivedAboutAChain, OneThatBringsNoBodyBreaksP2) {
  secretly(block_bodies(relay_side, only(node.host())));
  pool.submit(world.blocks.mine({.bytes = 4000}));
  expect_broken("P2", kClientDeadline);
}

TEST_F(DeceivedAboutAChain, OneThatTakesNoBodyBreaksP1) {
  secretly(block_bodies(only(node.host()), relay_side));
  node.submit(world.blocks.mine({.bytes = 4000}));
  expect_broken("P1", kClientDeadline);
}

TEST_F(DeceivedAboutAChain, OneThatBringsNoProofBreaksP8) {
  secretly(cut(only(node.host()), relay_side));
  world.run_for(6s);
  ASSERT_TRUE(world.observer.violation());
  EXPECT_EQ(world.observer.violation()->promise, "P8");
}

}  // namespace
}  // namespace tessera::sim
