// Clients and relays that are far behind, on the production code from end to end.
#include "attacks/story.h"

namespace tessera::sim {
namespace {

TEST(CatchingUp, SmallBlocksFillHalfOfAFarLink) {
  constexpr size_t kBlocks = 1500;
  constexpr size_t kBytes = 4000;
  constexpr double kMbit = 5;
  World world({.relays = 1, .block_bytes = kBytes, .has_deadlines = false});
  std::vector<const Block*> blocks;
  while (blocks.size() < kBlocks) blocks.push_back(&world.blocks.mine({.bytes = kBytes}));
  world.relay(0).preload();
  world.relay(0).start();
  world.run_for(kResyncTime);
  ClientHost& client = world.add_client({.line = {kMbit, kMbit}, .history = kBlocks});
  world.network.link(world.relay(0).host(), client.host()).delay = 100ms;
  client.start();
  world.run_for(from_seconds(2 * kBlocks * kBytes * 8 / (kMbit * 1e6)));
  EXPECT_TRUE(
      std::ranges::all_of(blocks, [&](const Block* block) { return client.holds(*block); }));
  EXPECT_FALSE(world.checker.violation());
}

class LongChain : public Story {
 protected:
  LongChain() : Story({.block_bytes = kBlockBytes, .prefix_blocks = 1500}) {}
};

TEST_F(LongChain, ANewClientStartsNearTheTipWhateverWorkARelayClaims) {
  const auto lies = apply({lying_relay(world, 0, Lie::inflated_work)});
  ClientHost& newcomer = world.add_client({.knows_prefix = false});
  newcomer.start();
  ASSERT_TRUE(world.run_until([&] { return newcomer.holds(world.blocks.prefix_tip()); }, 1s));
  EXPECT_GT(newcomer.client().headers().root()->height, 1000);
  publish(mine());
  EXPECT_TRUE(world.run_until([&] { return !newcomer.client().memory().provisional; }, 2s));
}

}  // namespace
}  // namespace tessera::sim
