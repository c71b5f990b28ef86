#include "attacks/story.h"
#include "support/known_bug.h"

namespace tessera::sim {
namespace {

class PoolPush : public Story {
 protected:
  static constexpr size_t kBytes = 400'000;

  PoolPush() : Story({.block_bytes = kBytes}) {}
};

TEST_F(PoolPush, APoolNeedNotAskForABlockThatWasMostlyUnseen) {
  for (int measured = 0; measured < 2; ++measured) {  // It learns what its line carries.
    const Block& block = mine({.bytes = kBytes});
    node.submit(block);
    ASSERT_TRUE(arrives(block, 5s));
  }
  const Block& block = mine({.bytes = kBytes});
  std::vector<ledger::TxPtr> seen = miner::loose_transactions(*block.block);
  seen.resize(seen.size() / 10);
  pool.learn(seen);
  pool.send_ahead(seen);
  world.run_for(10s);

  size_t requests = 0;
  const auto is_no_request = [&](const Packet& packet) {
    if (wire::type_of(packet.bytes) != wire::Type::request) return true;
    ++requests;
    return false;
  };
  const auto unanswered = apply({{only(pool.host()), relays(), Harm::impairs, is_no_request}});
  node.submit(block);
  EXPECT_TRUE(arrives(block, 500ms));
  known_bug("test-200", [&] { EXPECT_EQ(requests, 0U); }, [&] { EXPECT_LE(requests, 2U); });
}

TEST_F(PoolPush, NorNeedOneWithNoMempool) {
  const auto one_relay = separate(only(pool.host()), only(1) | only(2));
  world.run_for(5s);
  for (int measured = 0; measured < 2; ++measured) {
    const Block& block = mine({.bytes = kBytes});
    node.submit(block);
    ASSERT_TRUE(arrives(block, 5s));
  }
  world.run_for(10s);
  const Recording sent = record(world, only(pool.host()), relays());
  const Block& block = mine({.bytes = kBytes});
  node.submit(block);
  EXPECT_TRUE(arrives(block, 5s));
  for (const Packet& packet : *sent) EXPECT_NE(wire::type_of(packet.bytes), wire::Type::request);
}

}  // namespace
}  // namespace tessera::sim
