// However much is lost between a client and the relays that have a block, the client does not pass
// for fresh without it (P8).
#include "attacks/story.h"

namespace tessera::sim {
namespace {

// Of the datagrams of the side that lacks the blocks.
enum class Lost : uint8_t { inward, outward, both_ways };
// Percentages, on the links to the odd and to the even relays of the other side.
using Losses = std::pair<int, int>;
// The roster's size, and how many of its first relays are on the node's side.
using Sides = std::pair<size_t, size_t>;

// The node reaches only the relays of its side, and the pool only the others. If its side has none,
// its own paths are the lossy ones.
class LossySides : public Story,
                   public testing::WithParamInterface<std::tuple<Sides, Lost, Losses>> {
 protected:
  LossySides() : Story({.relays = std::get<Sides>(GetParam()).first, .block_bytes = kBlockBytes}) {
    for (size_t relay = 0; relay < std::get<Sides>(GetParam()).second; ++relay) near.set(relay);
  }

  std::vector<Tap> losses() {
    const auto& [sides, lost, percent] = GetParam();
    const Hosts own = near.any() ? near : only(node.host());
    std::vector<Tap> taps;
    for (size_t far = sides.second; far < sides.first; ++far) {
      const double share = (far % 2 == 1 ? percent.first : percent.second) / 100.0;
      if (lost != Lost::outward) taps.push_back(heavy_loss(world, only(far), own, share));
      if (lost != Lost::inward) taps.push_back(heavy_loss(world, own, only(far), share));
    }
    return taps;
  }

  // With a new block every second: the greatest age of one that the node lacked while it was fresh.
  Duration longest_fresh_without_a_block(size_t seconds) {
    std::vector<std::pair<const Block*, Time>> made;
    Duration longest{};
    const auto look = [&] {
      for (const auto& [block, at] : made) {
        if (node.status() == Status::fresh && !node.holds(*block))
          longest = std::max(longest, world.now() - at);
      }
      return false;
    };
    while (made.size() < seconds) {
      pool.submit(*made.emplace_back(&mine(), world.now()).first);
      world.run_until(look, 1s);
      EXPECT_TRUE(saved(*made.back().first));
    }
    return longest;
  }

  Hosts near;
};

TEST_P(LossySides, NoClientIsFreshWithoutABlockForLongerThanP8Allows) {
  const auto node_apart = separate(only(node.host()), near.any() ? relays() & ~near : Hosts{});
  const auto pool_apart = separate(only(pool.host()), near);
  // The first block of each round finds a node that lacks nothing, after so much of the loss.
  for (const Duration quiet : {0s, 3s, 10s}) {
    ASSERT_TRUE(world.run_until([&] { return node.tip() == pool.tip(); }, 30s));
    ASSERT_TRUE(becomes(node, Status::fresh, 6s));
    const Interference loss = apply(losses());
    world.run_for(quiet);
    EXPECT_LE(longest_fresh_without_a_block(12), near.any() ? 6s : 5s) << to_seconds(quiet);
  }
}
INSTANTIATE_TEST_SUITE_P(
    Sweep, LossySides,
    testing::Combine(testing::Values(Sides{3, 0}, Sides{3, 1}, Sides{5, 2}),
                     testing::Values(Lost::inward, Lost::outward, Lost::both_ways),
                     testing::Values(Losses{50, 50}, Losses{50, 99}, Losses{70, 70}, Losses{80, 97},
                                     Losses{90, 90}, Losses{99, 99})));

}  // namespace
}  // namespace tessera::sim
