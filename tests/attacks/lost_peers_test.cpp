// Peers that are gone lack every new block, and must not be taken for starved by the port.
#include "attacks/story.h"

namespace tessera::sim {
namespace {

// By whether their heartbeats still arrive.
class LostPeers : public Story, public testing::WithParamInterface<bool> {
 protected:
  static constexpr size_t kFullBytes = 1'500'000;

  LostPeers() : Story({.block_bytes = kFullBytes, .relay_uplink_mbit = 1000}) {
    world.add_client({.line = {.down_mbit = 3}});
  }
};

TEST_P(LostPeers, DoNotCloseThePortToAThinClient) {
  const Hosts peers = only(1) | only(2);
  const auto captive = separate(peers, ~relays());
  world.run_for(10s);
  const auto loss = GetParam() ? apply({cut(only(0), peers)}) : separate(only(0), peers);
  world.run_for(100ms);
  const Block& block = mine({.bytes = kFullBytes});
  pool.submit(block, {.first = {0}});
  // Its line needs 4.3 s.
  EXPECT_TRUE(world.run_until([&] { return world.clients.back().holds(block); }, 5s));
}
INSTANTIATE_TEST_SUITE_P(OneWay, LostPeers, testing::Bool());

}  // namespace
}  // namespace tessera::sim
