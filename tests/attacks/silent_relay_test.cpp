// Two runs that a node cannot tell apart, and in which P8 demands opposite answers of it.
#include "attacks/story.h"

namespace tessera::sim {
namespace {

struct Outcome {
  std::vector<std::pair<Time, Bytes>> received;  // by the node
  bool always_fresh = false;
  std::vector<Violation> violations;
};

// From some moment on nothing of relay 2 arrives anywhere. In one run it is dead. In the other it
// is given a block, and its port drops all that it sends, which the checker takes for no fault.
Outcome run_with_silent_relay(bool has_block) {
  World world({});
  ClientHost& node = world.add_client();
  Puppet miner(world, 0);
  world.start_all();
  const Block& block = world.blocks.mine({.bytes = 1000, .time = block_time(world.now())});
  world.run_for(kResyncTime + 5s);

  Outcome outcome;
  const Interference port(
      world.network, {{only(2), ~only(miner.host()), Harm::none, [](Packet&) { return false; }},
                      {~only(2), only(node.host()), Harm::none, [&](Packet& packet) {
                         outcome.received.emplace_back(world.now(), packet.bytes);
                         return true;
                       }}});
  has_block ? miner.offer(FalseOffer::of(block.bytes), only(2)) : world.relay(2).kill();
  outcome.always_fresh = !world.run_until([&] { return node.status() != Status::fresh; }, 20s);
  EXPECT_EQ(world.relay(2).holds(block), has_block);
  outcome.violations = world.observer.violations();
  return outcome;
}

// The cautious answer would let one dead relay keep every client stale for good.
TEST(SilentRelay, OneWithABlockLooksLikeADeadOneSoTheNodeStaysFresh) {
  const Outcome dead = run_with_silent_relay(false);
  const Outcome ahead = run_with_silent_relay(true);
  EXPECT_GT(dead.received.size(), 20U);
  EXPECT_EQ(dead.received, ahead.received);
  EXPECT_TRUE(dead.always_fresh && ahead.always_fresh);
  EXPECT_THAT(dead.violations, testing::IsEmpty());
  EXPECT_THAT(ahead.violations,
              testing::Contains(testing::Field(
                  &Violation::what, testing::HasSubstr("an announced tip had not come"))));
}

}  // namespace
}  // namespace tessera::sim
