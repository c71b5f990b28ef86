#include "story.h"

namespace tessera::sim {
namespace {

using SubmitTimeouts = Story;

// The relays save a block every few milliseconds, and need longer for all than each may take.
TEST_F(SubmitTimeouts, DoNotRunWhileEarlierBlocksAreBeingSaved) {
  const auto run = world.blocks.mine_branch(world.blocks.best(), 400);
  for (const Block* block : run) pool.submit(*block, {.timeout = 500ms});
  ASSERT_TRUE(world.run_until([&] { return pool.result(*run.back()) != nullptr; }, 20s));
  for (const Block* block : run) EXPECT_TRUE(saved(*block));
}

}  // namespace
}  // namespace tessera::sim
