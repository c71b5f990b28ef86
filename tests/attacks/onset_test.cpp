// A hijack's first block, which comes before polls have shown anyone the hijack.
#include "attacks/story.h"

namespace tessera::sim {
namespace {

// The parameter moves the hijack through a poll period.
class Onset : public Story, public testing::WithParamInterface<int> {
 protected:
  Onset() : Story({.relays = 8, .block_bytes = kLargeBytes}) {
    while (servers.size() < 24) servers.push_back(&world.add_client({.serves_mbit = 200}));
  }

  void SetUp() override {
    Story::SetUp();
    const auto known = [&](const ClientHost* server) { return node.knows(*server); };
    ASSERT_TRUE(world.run_until([&] { return std::ranges::count_if(servers, known) >= 20; }, 1min));
    world.run_for(5s + GetParam() * 250ms);
  }
  testing::AssertionResult a_block_comes_within(Duration limit) {
    const Block& block = mine({.bytes = kLargeBytes});
    const Time mined = world.now();
    pool.submit(block);
    world.run_until([&] { return node.holds(block); }, 5s);
    return testing::AssertionResult(world.now() <= mined + limit)
           << "it took " << to_seconds(world.now() - mined) << " s";
  }

  static constexpr size_t kLargeBytes = 300'000;
  const Hosts victim = only(node.host());
  std::vector<ClientHost*> servers;
};

TEST_P(Onset, AnUnansweredRequestFindsTheOneWayPath) {
  const auto attack = apply({cut(victim, relays()), cut(~relays(), victim)});
  EXPECT_TRUE(a_block_comes_within(700ms));
}

TEST_P(Onset, TheSearchForNeighboursLeavesTheOneRelayItsRequests) {
  const auto attack = separate(victim, ~only(7));
  world.run_for(2s);
  EXPECT_TRUE(a_block_comes_within(400ms));
}

// By then its subscriptions from before the hijack have run out.
TEST_P(Onset, AClientThatHearsOneNeighbourKeepsAOneWayPathToo) {
  const ClientHost* heard =
      *std::ranges::find_if(servers, [&](const ClientHost* each) { return node.knows(*each); });
  const auto attack =
      apply({cut(victim, relays()), cut(~(relays() | only(heard->host())), victim)});
  world.run_for(40s);
  const auto failure = separate(victim, only(heard->host()));
  EXPECT_TRUE(a_block_comes_within(300ms));
}
INSTANTIATE_TEST_SUITE_P(AtAnyMoment, Onset, testing::Range(0, 4));

}  // namespace
}  // namespace tessera::sim
