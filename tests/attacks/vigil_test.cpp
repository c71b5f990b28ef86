// Whom a client with no relay watches, when it knows more neighbours than are close.
#include "attacks/chain_story.h"

namespace tessera::sim {
namespace {

// Each server reaches one relay. Only the last, which is far from the node, reaches relay 3.
class Vigilance : public ChainStory {
 protected:
  Vigilance() : ChainStory(13, {.relays = 4, .block_bytes = kBlockBytes}) {}

  Hosts far() const { return only(servers.back()->host()); }
  Interference leave_the_near_ones(size_t relays_left) {
    world.network.link(node.host(), servers.back()->host()).delay = 100ms;
    std::vector<Tap> taps;
    const auto part = [&](Hosts one, Hosts other) {
      std::ranges::copy(both_ways(cut(one, other)), std::back_inserter(taps));
    };
    for (size_t place = 0; place + 1 < servers.size(); ++place)
      part(only(servers[place]->host()), (relays() & ~only(place % relays_left)) | far());
    part(far(), relays() & ~only(3));
    part(only(node.host()), relays());
    return apply(taps);
  }
  size_t watched() const {
    return std::ranges::count(node.client().neighbours(), true, &client::NeighbourView::watched);
  }
};

TEST_F(Vigilance, RestsWhileTwoRelaysHearAll) {
  const auto attack = leave_the_near_ones(3);
  world.run_for(15s);
  EXPECT_LE(watched(), 9U);
  size_t questions = 0;
  const auto count =
      apply({counting(only(node.host()), ~Hosts{}, wire::Type::ask_attestation, questions)});
  world.run_for(20s);
  EXPECT_LT(questions, 35U);
  publish(mine());
}

// That relay may be withholding a block.
TEST_F(Vigilance, DoesNotRestOnTheWordOfOneRelay) {
  const auto attack = leave_the_near_ones(1);
  const auto mute = apply({{far(), only(node.host()), Harm::impairs, [](Packet& packet) {
                              return wire::type_of(packet.bytes) != wire::Type::attested;
                            }}});
  world.run_for(15s);
  EXPECT_EQ(watched(), servers.size());
}

TEST_F(Vigilance, WakesInTimeForABlockThatComesAsTheMeshSplits) {
  const auto attack = leave_the_near_ones(3);
  world.run_for(15s);
  ASSERT_LT(watched(), servers.size());
  const auto split = separate(only(3) | only(pool.host()), ~(only(3) | only(pool.host()) | far()));
  const Block& block = mine();
  pool.submit(block);
  EXPECT_TRUE(world.run_until([&] { return node.holds(block); }, 5s));
}

}  // namespace
}  // namespace tessera::sim
