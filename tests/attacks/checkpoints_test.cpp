// New clients on a chain that they do not read, and relays that make up headers.
#include "attacks/chain_story.h"
#include "sim/impostor.h"
#include "wire/checkpoint.h"

namespace tessera::sim {
namespace {

class Checkpoints : public ChainStory {
 protected:
  explicit Checkpoints(size_t relays = 3)
      : ChainStory(1, {.relays = relays, .block_bytes = kBlockBytes, .prefix_blocks = 1500}) {}

  ClientHost& newcomer = world.add_client({.knows_prefix = false});

  void SetUp() override {
    ChainStory::SetUp();
    newcomer.stop(false);
  }
  testing::AssertionResult starts_near_the_tip(Duration limit) {
    newcomer.start();
    if (!world.run_until([&] { return newcomer.tip() == &world.blocks.best(); }, limit))
      return testing::AssertionFailure() << "it lacks the tip";
    const ledger::Height root = newcomer.client().headers().root()->height;
    return testing::AssertionResult(root > 1000) << "its headers begin at " << root;
  }
};

TEST_F(Checkpoints, ARelayThatInflatesItsWorkChangesNothing) {
  const auto lies = apply({lying_relay(world, 0, Lie::inflated_work)});
  EXPECT_TRUE(starts_near_the_tip(1s));
  publish(mine());
}

TEST_F(Checkpoints, TheNearestRelaysFakeChainIsNeverGivenAndDelaysNothing) {
  const auto lies = apply(impostor(world, 0, Imposture::fake_chain));
  for (const HostId relay : {1, 2}) world.network.link(newcomer.host(), relay).delay = 75ms;
  world.network.link(newcomer.host(), 0).delay = 1ms;
  EXPECT_TRUE(starts_near_the_tip(1500ms));
  world.run_for(15s);
  publish(mine());
}

TEST_F(Checkpoints, OneRelayInReachIsEnough) {
  const auto cut_off = separate(only(newcomer.host()), ~only(2));
  world.network.link(newcomer.host(), 2).delay = 150ms;
  EXPECT_TRUE(starts_near_the_tip(2s));
}

TEST_F(Checkpoints, OneNeighbourInReachIsEnough) {
  const auto cut_off = separate(only(newcomer.host()), relays());
  newcomer.name_neighbour(*servers.front());
  EXPECT_TRUE(starts_near_the_tip(2s));
}

TEST_F(Checkpoints, FollowTheChain) {
  for (const Block* block : world.blocks.mine_branch(world.blocks.best(), 70)) publish(*block);
  world.run_for(1s);
  ASSERT_TRUE(starts_near_the_tip(1s));
  EXPECT_EQ(newcomer.client().headers().root()->height,
            wire::checkpoint_height(world.blocks.best().height));
}

TEST_F(Checkpoints, AServerThatTakesANewTreeStillGivesTheBlocksThatItHeldBefore) {
  ClientHost& server = *servers.front();
  const auto cut_off = separate(only(node.host()), relays());
  auto choked = apply({block_bodies(only(server.host()), only(node.host()))});
  const Block& old = mine();
  pool.submit(old);
  ASSERT_TRUE(world.run_until([&] { return server.holds(old); }, 5s));
  world.run_for(3s);
  {
    const auto away = separate(only(server.host()), relays());
    for (const Block* block : world.blocks.mine_branch(old, 1000)) {
      pool.submit(*block);
      ASSERT_TRUE(world.run_until([&] { return saved(*block); }, 5s));
    }
    // So the node asks again before the older headers are back.
    for (const HostId relay : {0, 1, 2}) world.network.link(server.host(), relay).delay = 400ms;
    world.run_for(5s);
  }
  const auto has_its_header = [&] { return server.client().headers().find(old.hash) != nullptr; };
  ASSERT_TRUE(world.run_until(std::not_fn(has_its_header), 10s));
  choked.lift();
  const auto excused =
      apply({{only(server.host()), relays(), Harm::impairs, [](Packet&) { return true; }}});
  EXPECT_TRUE(world.run_until([&] { return node.holds(old); }, 60s));
}

class CheckpointsOfFive : public Checkpoints {
 protected:
  CheckpointsOfFive() : Checkpoints(5) {}
};

TEST_F(CheckpointsOfFive, ARelayThatRestartsAmongAMinorityHasItsPeersCertificate) {
  for (const size_t relay : {1, 2, 3, 4}) world.relay(relay).kill();
  world.relay(1).start();
  ASSERT_TRUE(world.run_until([&] { return world.relay(1).advertising(); }, 10s));
  const auto cut_off = separate(only(newcomer.host()), ~only(1));
  EXPECT_TRUE(starts_near_the_tip(1s));
}

// With no checkpoint, a new client reads every header. Its line queues under half of a reply.
bool has_the_tip_in_time_on_a_thin_far_line(uint64_t seed, Duration jitter) {
  World world(traced({.seed = seed, .relays = 2, .prefix_blocks = 1200}));
  const auto is_no_vote = [](Packet& packet) {
    return wire::type_of(packet.bytes) != wire::Votes::kType;
  };
  const Interference no_votes(world.network,
                              {{world.relay_hosts(), world.relay_hosts(), Harm::none, is_no_vote}});
  world.start_all();
  world.run_for(kResyncTime + 500ms);
  ClientHost& client = world.add_client({.line = {1, 1}, .knows_prefix = false});
  const Interference captive(world.network, both_ways(cut(only(client.host()), only(1))));
  world.network.link(client.host(), 0) = {.delay = 120ms, .jitter = jitter};
  client.start();
  return world.run_until([&] { return client.tip() == &world.blocks.best(); }, 5s);
}

TEST(NoCheckpoint, RepliesThatLoseTheirEndsBringTheTipInTime) {
  for (uint64_t seed = 0; seed < 16; ++seed)
    EXPECT_TRUE(has_the_tip_in_time_on_a_thin_far_line(seed, 0ms)) << seed;
}

TEST(NoCheckpoint, SoDoRepliesThatLosePagesAtRandom) {
  for (uint64_t seed = 0; seed < 64; ++seed)
    EXPECT_TRUE(has_the_tip_in_time_on_a_thin_far_line(seed, 2ms)) << seed;
}

using Siblings = Story;

TEST_F(Siblings, ThatARelayDescribesAndNeverServesKeepNoBlockFromAClient) {
  publish(mine());
  world.network.link(node.host(), 0).delay = 1ms;
  const auto lies = apply(impostor(world, 0, Imposture::siblings));
  world.run_for(4s);
  Interference line_down = separate(only(node.host()), relays());
  const std::vector<const Block*> missed = world.blocks.mine_branch(world.blocks.best(), 5, 5000);
  for (const Block* block : missed) pool.submit(*block);
  ASSERT_TRUE(world.run_until([&] { return saved(*missed.back()); }, 3s));
  line_down.lift();
  const auto holds = [&](const Block* block) { return node.holds(*block); };
  EXPECT_TRUE(world.run_until([&] { return std::ranges::all_of(missed, holds); }, 2500ms));
}

}  // namespace
}  // namespace tessera::sim
