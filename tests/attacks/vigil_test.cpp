// Whom a client watches, when it knows more neighbours than are close.
#include "attacks/chain_story.h"
#include "wire/lanes.h"

namespace tessera::sim {
namespace {

// Each server reaches one relay. Only the last, which is far from the node, reaches relay 3.
class Vigilance : public ChainStory {
 protected:
  Vigilance() : ChainStory(13, {.relays = 4, .block_bytes = kBlockBytes}) {
    world.network.link(node.host(), servers.back()->host()).delay = 100ms;
  }

  Hosts far() const { return only(servers.back()->host()); }
  Interference leave_the_near_ones(size_t relays_left, Hosts nodes_relays = {}) {
    std::vector<Tap> taps;
    const auto part = [&](Hosts one, Hosts other) {
      std::ranges::copy(both_ways(cut(one, other)), std::back_inserter(taps));
    };
    for (size_t place = 0; place + 1 < servers.size(); ++place)
      part(only(servers[place]->host()), (relays() & ~only(place % relays_left)) | far());
    part(far(), relays() & ~only(3));
    part(only(node.host()), relays() & ~nodes_relays);
    return apply(taps);
  }
  size_t watched() const {
    return std::ranges::count(node.client().neighbours(), true, &client::NeighbourView::watched);
  }

  // It goes on signing for the present tip, in announcements and attestations, and pushes nothing.
  std::vector<Tap> withholding(wire::RelayId relay) {
    const auto attests_the_old_tip = [this, relay](Packet& packet) {
      if (auto attested = sealed_message<wire::Attested>(packet)) {
        auto said = wire::peek<wire::Attestation>(attested->attestation).value();
        said.tip = world.blocks.prefix_tip().header;
        said.work = world.blocks.prefix_tip().work;
        const Bytes lie = wire::sign(said, world.blocks.params(), world.relay_keys[relay]);
        attested->attestation = lie;
        Forger(world).reseal(packet, wire::Type::attested, encoded(*attested));
      }
      return wire::type_of(packet.bytes) != wire::StripeFollows::kType;
    };
    return {lying_relay(world, relay, Lie::old_tip),
            {only(relay), ~relays(), Harm::impairs, attests_the_old_tip}};
  }
  void expect_blocks_past_two_liars() {
    const auto first = apply(withholding(0)), second = apply(withholding(1));
    for (int round = 0; round < 3; ++round) {
      world.run_for(50s);
      const Block& block = mine();
      pool.submit(block, {.first = {3}});
      EXPECT_TRUE(world.run_until([&] { return node.holds(block); }, kClientDeadline)) << round;
    }
  }
};

TEST_F(Vigilance, TwoLyingRelaysBehindTheCloseNeighboursHideNoBlock) {
  const auto attack = leave_the_near_ones(2);
  expect_blocks_past_two_liars();
}

TEST_F(Vigilance, NorDoTwoThatTheClientReachesItself) {
  const auto attack = leave_the_near_ones(2, only(0) | only(1));
  expect_blocks_past_two_liars();
}

TEST_F(Vigilance, CostsAFurtherNeighbourOneDatagramForABlock) {
  const auto attack = leave_the_near_ones(3);
  world.run_for(15s);
  size_t questions = 0, haves = 0;
  const auto count =
      apply({counting(only(node.host()), ~Hosts{}, wire::Type::ask_attestation, questions),
             counting(far(), only(node.host()), wire::Type::have, haves)});
  publish(mine());
  world.run_for(20s);
  EXPECT_LT(questions, 25U);
  EXPECT_EQ(haves, 1U);
}

TEST_F(Vigilance, RestsOnceEveryRelayAnswers) {
  auto attack = leave_the_near_ones(3);
  world.run_for(10s);
  attack.lift();
  world.run_for(15s);
  EXPECT_LE(watched(), 4U);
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

TEST_F(Vigilance, BringsABlockThatComesAsTheMeshSplits) {
  const auto attack = leave_the_near_ones(3);
  world.run_for(15s);
  const auto split = separate(only(3) | only(pool.host()), ~(only(3) | only(pool.host()) | far()));
  const Block& block = mine();
  pool.submit(block);
  EXPECT_TRUE(world.run_until([&] { return node.holds(block); }, 5s));
}

}  // namespace
}  // namespace tessera::sim
