// Stories of bugs that were long open, and of a limit.
#include "attacks/chain_story.h"
#include "wire/carried.h"

namespace tessera::sim {
namespace {

class Proofs : public Story {
 protected:
  Hosts victim() const { return only(node.host()); }
  bool wavers(Duration limit) {
    return world.run_until([&] { return node.status() != Status::fresh; }, limit);
  }
};

TEST_F(Proofs, ComeInTimeOverARoundTripOfTwoSeconds) {
  const auto queue = apply({delay(world, relays(), victim(), 2s)});
  world.run_for(30s);
  EXPECT_FALSE(wavers(30s));
}

// At several phases of the polls. Each block is there before P8 asks for `stale`.
TEST_F(Proofs, OutlastABlockThatTakesFourSeconds) {
  int false_alarms = 0;
  for (int round = 0; round < 8; ++round) {
    auto attack = apply({block_bodies(relays(), victim())});
    const Block& block = mine();
    pool.submit(block);
    false_alarms += wavers(4s) ? 1 : 0;
    attack.lift();
    world.run_for(8s + 130ms);
    ASSERT_EQ(node.tip(), &block);
    ASSERT_EQ(node.status(), Status::fresh);
  }
  EXPECT_EQ(false_alarms, 0);
}

class OneServer : public ChainStory {
 protected:
  OneServer() : ChainStory(1) {}
  Hosts server() const { return only(servers.front()->host()); }
};

// A limit. Only a reply tells the pool whether a hijack has taken its neighbour's route too, and
// whoever has taken an address gets what is sent to it.
TEST_F(OneServer, ServesAHijackedPoolIfItCanAndElseIsShownToTheHijacker) {
  const Hosts victim = only(pool.host());
  const auto from_relays = apply({cut(relays(), victim)});
  const Block& block = mine();
  node.submit(block);
  EXPECT_TRUE(world.run_until([&] { return pool.holds(block); }, 5s));
  size_t replies = 0;
  const auto attack =
      apply({counting(server(), victim, wire::Type::watching, replies), cut(~victim, victim)});
  world.run_for(10s);
  EXPECT_GT(replies, 0U);
}

TEST_F(OneServer, AndItsRelaySendOneDatagramAtMostForAReplayedCarriedPoll) {
  constexpr size_t kCopies = 50;
  const Hosts victim = only(node.host());
  const auto attack = apply({cut(victim, relays()), cut(server(), victim)});
  world.run_for(20s);
  const Recording recording = record(world, victim, server());
  world.run_for(3s);
  const auto is_poll = [](const Packet& packet) {
    const auto carried = wire::Carried::split(packet.bytes);
    return carried && wire::type_of(carried->rest) == wire::Type::poll;
  };
  std::vector<Packet> polls;
  std::ranges::copy_if(*recording, std::back_inserter(polls), is_poll);
  ASSERT_FALSE(polls.empty());

  size_t drawn = 0;
  const auto count = apply({counting(server(), relays(), wire::Type::carried, drawn),
                            counting(relays(), victim, wire::Type::poll_reply, drawn)});
  world.run_for(3s);
  const size_t quiet = std::exchange(drawn, 0);
  for (size_t copy = 0; copy < kCopies; ++copy) world.network.inject(polls.back(), 40ms * copy);
  world.run_for(3s);
  EXPECT_LE(drawn, quiet + kCopies + kCopies / 2);
}

}  // namespace
}  // namespace tessera::sim
