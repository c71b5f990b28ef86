// Full blocks over links that have little more than the time to carry them.
#include "story.h"

namespace tessera::sim {
namespace {

class ThinLinks : public Story {
 protected:
  static constexpr size_t kFullBytes = 1'500'000;

  ThinLinks() : Story({.block_bytes = kFullBytes}) {}

  ClientHost& settle(const ClientSpec& spec, Duration delay) {
    ClientHost& client = world.add_client(spec);
    for (const RelayHost& relay : world.relays) {
      world.network.link(client.host(), relay.id()).delay = delay;
      world.network.link(relay.id(), client.host()).delay = delay;
    }
    client.start();
    world.run_for(2s);
    return client;
  }
};

// The datagrams alone take 4.3 s.
TEST_F(ThinLinks, AClientsFirstBlockKeepsItsLinkBusy) {
  settle({.line = {.down_mbit = 3}}, 40ms);
  const Block& block = mine({.bytes = kFullBytes});
  pool.submit(block);
  EXPECT_TRUE(arrives(block, 4700ms));
}

// The datagrams alone take 2.6 s for each relay that fetches them.
TEST_F(ThinLinks, APoolUploadsItsBlockOnce) {
  ClientHost& thin = settle({.pool_key = 1, .line = {.up_mbit = 5}}, 20ms);
  const Block& block = mine({.bytes = kFullBytes});
  thin.submit(block);
  EXPECT_TRUE(arrives(block, 3500ms));
}

TEST_F(ThinLinks, TransactionsOnTheirWayAheadMakeWayForABlock) {
  ClientHost& thin = settle({.pool_key = 1, .line = {.up_mbit = 5}}, 20ms);
  const Block& block = mine({.bytes = kFullBytes});
  thin.send_ahead(miner::loose_transactions(*mine({.bytes = kFullBytes}).block));
  thin.submit(block);
  EXPECT_TRUE(arrives(block, 3500ms));
}

}  // namespace
}  // namespace tessera::sim
