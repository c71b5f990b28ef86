// A split mesh, whose other side a client hears of through one neighbour alone.
#include "attacks/chain_story.h"
#include "wire/lanes.h"

namespace tessera::sim {
namespace {

// The node and five near servers reach relays 0 and 1. The pool and a far server reach 2 and 3.
class FarSide : public ChainStory {
 protected:
  FarSide() : ChainStory(6, {.relays = 4, .block_bytes = kBlockBytes}) {}

  Hosts far() const { return only(servers.back()->host()); }
  Interference split() {
    world.network.link(node.host(), servers.back()->host()).delay = 100ms;
    const Hosts half = only(2) | only(3) | only(pool.host());
    std::vector<Tap> taps;
    for (const Tap& tap :
         {cut(half | far(), ~half & ~far() & ~only(node.host())), cut(half, only(node.host()))}) {
      std::ranges::copy(both_ways(tap), std::back_inserter(taps));
    }
    return apply(taps);
  }
  bool comes(const Block& block, Duration limit) {
    return world.run_until([&] { return node.holds(block); }, limit);
  }
  Interference lose_haves(size_t count) {
    return apply({{far(), only(node.host()), Harm::none, [this, count](Packet& packet) {
                     // A lane would bring the block with no Have.
                     if (wire::type_of(packet.bytes) == wire::StripeFollows::kType) return false;
                     return wire::type_of(packet.bytes) != wire::Type::have || ++haves > count;
                   }}});
  }

  size_t haves = 0;
};

TEST_F(FarSide, ALostHaveIsSoonMadeUpFor) {
  const auto attack = split();
  world.run_for(20s);
  const Block& first = mine();
  pool.submit(first);
  ASSERT_TRUE(comes(first, 5s));
  world.run_for(30s);

  const auto loss = lose_haves(1);
  const Block& second = mine();
  pool.submit(second);
  EXPECT_TRUE(comes(second, 5s));
  EXPECT_GT(haves, 1U);
}

TEST_F(FarSide, SoAreThreeAboutTheSplitsFirstBlock) {
  const auto attack = split();
  world.run_for(10s);
  const auto loss = lose_haves(3);
  const Block& block = mine();
  pool.submit(block);
  EXPECT_TRUE(comes(block, 5s));
  EXPECT_GT(haves, 3U);
}

TEST_F(FarSide, AHaveThatHasComeIsNotRepeated) {
  const auto attack = split();
  world.run_for(10s);
  const auto count = lose_haves(0);
  pool.submit(mine());
  world.run_for(20s);
  EXPECT_EQ(haves, 1U);
}

}  // namespace
}  // namespace tessera::sim
