// Lines behind a token bucket, as providers shape them. A short reply passes at the sender's rate.
#include "story.h"

namespace tessera::sim {
namespace {

// With no queue it is a policer.
struct Shape {
  double mbit = 3;
  size_t burst_bytes = 65'536;
  Duration queue = 100ms;
};

// As `tc qdisc add tbf` does, whose queue holds the burst as well.
Tap shaper(World& world, Hosts from, Hosts to, const Shape& shape) {
  const auto pass = [&world, shape, free_at = Time{}](Packet& packet) mutable {
    const auto time_for = [&](size_t bytes) {
      return from_seconds(static_cast<double>(bytes) * 8e-6 / shape.mbit);
    };
    const Duration burst = time_for(shape.burst_bytes);
    if (free_at > world.now() + (shape.queue > 0s ? burst + shape.queue : 0s)) return false;
    free_at = std::max(free_at, world.now() - burst) + time_for(packet.bytes.size() + 42);
    world.network.inject(packet, std::max<Duration>(free_at - world.now(), 0s) +
                                     world.network.link(packet.from, packet.to).delay);
    return false;
  };
  return {from, to, Harm::none, pass};
}

class BehindABucket : public Story {
 protected:
  static constexpr size_t kBytes = 1'000'000;
  static constexpr int kBlocks = 3;

  BehindABucket() : Story({.block_bytes = kBytes}) {}

  // Returns how many copies of each block were sent into the bucket.
  double copies(ClientHost& miner, Hosts from, Hosts to, const Shape& shape) {
    size_t bytes = 0;
    const auto count = [&](const Packet& packet) {
      bytes += packet.bytes.size();
      return true;
    };
    const auto line = apply({{from, to, Harm::none, count}, shaper(world, from, to, shape)});
    for (int each = 0; each < kBlocks; ++each) {
      const Block& block = mine({.bytes = kBytes});
      miner.submit(block);
      EXPECT_TRUE(arrives(block, 5s));
      world.run_for(3s);
    }
    return static_cast<double>(bytes) / kBlocks / kBytes;
  }
  double copies_down(const Shape& shape) {
    return copies(pool, relays(), only(node.host()), shape);
  }
};

TEST_F(BehindABucket, AShaperDrawsFewCopies) { EXPECT_LT(copies_down({}), 2); }
TEST_F(BehindABucket, SoDoesAPolicerThatPassesThreeDatagrams) {
  EXPECT_LT(copies_down({20, 3000, 0s}), 2.5);
}

// Sixteen cut-off clients on 3 Mbit/s share a server whose own line is free.
class ShapedClients : public Story, public testing::WithParamInterface<int> {
 protected:
  static constexpr size_t kBytes = 1'000'000;

  explicit ShapedClients(size_t count = 16, const Shape& shape = {})
      : Story({.relays = 4, .block_bytes = kBytes, .has_deadlines = false}) {
    while (users.count() < count) {
      const HostId user = world.add_client().host();
      users.set(user);
      world.network.link(user, server.host()).delay = delay;
      shapers.push_back(shaper(world, only(server.host()), only(user), shape));
    }
  }

  const Duration delay = 100us + GetParam() * 1ms;
  ClientHost& server = world.add_client({.serves_mbit = 200});
  Hosts users;
  std::vector<Tap> shapers;
};

TEST_P(ShapedClients, DoNotSlowTheirServer) {
  world.run_for(3s);
  const auto attack = separate(users, relays());
  const auto lines = apply(shapers);
  world.run_for(5s);
  // The first block finds lines that were a hundred times as fast when they were last used.
  for (const Duration limit : {7s, 5s, 5s, 5s, 5s}) {
    const Block& block = mine({.bytes = kBytes});
    pool.submit(block);
    ASSERT_TRUE(arrives(block, limit));
    world.run_for(3s);
  }
}
INSTANTIATE_TEST_SUITE_P(NearAndFar, ShapedClients, testing::Values(5, 60));

class TwentyShapedClients : public ShapedClients {
 protected:
  TwentyShapedClients() : ShapedClients(20, {.mbit = 5}) {}
};

TEST_P(TwentyShapedClients, HaveEachBlockInTime) {
  const auto lines = apply(shapers);
  world.run_for(3s);
  const auto attack = separate(users, relays());
  world.run_for(5s);
  for (int count = 0; count < 4; ++count) {
    const Block& block = mine({.bytes = kBytes});
    pool.submit(block);
    EXPECT_TRUE(arrives(block, 5s));
    world.run_for(3s);
  }
}
INSTANTIATE_TEST_SUITE_P(Far, TwentyShapedClients, testing::Values(5, 40, 60, 100));

}  // namespace
}  // namespace tessera::sim
