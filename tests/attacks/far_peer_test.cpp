// A relay that refills an empty disk over one poor link.
#include "attacks/story.h"

namespace tessera::sim {
namespace {

// The farthest and lossiest link that the seeds draw.
Duration time_to_refill(uint64_t seed) {
  World world({.seed = seed, .relays = 2, .prefix_blocks = 1200, .has_deadlines = false});
  world.network.link(0, 1) = {.delay = 100ms, .loss = 0.03, .reordering = 0.05};
  world.start_all();
  world.run_for(kResyncTime);
  RelayHost& relay = world.relay(0);
  relay.harm_disk(DiskFault::empty);
  relay.start();
  const Time began = world.now();
  EXPECT_TRUE(world.run_until([&] { return relay.advertising(); }, 60s));
  return world.now() - began;
}

TEST(FarPeer, RefillsAnEmptiedRelayInTime) {
  for (uint64_t seed = 1; seed <= 40; ++seed) EXPECT_LE(time_to_refill(seed), kResyncTime) << seed;
}

}  // namespace
}  // namespace tessera::sim
