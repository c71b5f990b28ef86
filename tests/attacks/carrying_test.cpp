// What it costs a volunteer to carry a hijacked pool's blocks to eight relays, and what it counts.
#include "attacks/chain_story.h"
#include "wire/carried.h"

namespace tessera::sim {
namespace {

constexpr size_t kBytes = 300'000;

class Carrying : public ChainStory {
 protected:
  // With the default, the ration for carried uploads is spent after four blocks.
  explicit Carrying(double gb_per_day = 0.5)
      : ChainStory(0, {.relays = 8, .block_bytes = kBytes}),
        volunteer(world.add_client({.serves_mbit = 200, .serves_gb_per_day = gb_per_day})) {
    servers.push_back(&volunteer);
  }

  void SetUp() override {
    ChainStory::SetUp();
    world.run_for(5s);
  }

  Hosts miner() const { return only(pool.host()); }
  Hosts carrier() const { return only(volunteer.host()); }
  Interference hijack_one_way() { return apply({cut(miner(), relays()), cut(carrier(), miner())}); }
  Interference deafen() { return apply({cut(miner(), relays()), cut(~miner(), miner())}); }
  // Counts the bytes that are sent, whether or not they arrive, but for polls and other small talk.
  Interference weigh(Hosts from, Hosts to) {
    return apply({{from, to, Harm::none, [this](Packet& packet) {
                     if (packet.bytes.size() > 500) weight += packet.bytes.size();
                     return true;
                   }}});
  }
  uint64_t spent() const {
    return volunteer.client().serving(volunteer.clock.now())->sent_bytes_today;
  }
  void publish_blocks(size_t count) {
    for (size_t i = 0; i < count && !HasFailure(); ++i) {
      publish(mine({.bytes = kBytes}));
      world.run_for(500ms);
    }
  }

  ClientHost& volunteer;
  size_t weight = 0;
};

TEST_F(Carrying, OneWayEachBlockPassesAboutOnceAndHasRoom) {
  const auto attack = hijack_one_way();
  world.run_for(10s);
  const auto scales = weigh(miner(), carrier());
  publish_blocks(12);
  EXPECT_LT(weight, 12 * kBytes * 3 / 2);
}

TEST_F(Carrying, SoItDoesForAPoolThatHearsNothing) {
  const auto attack = deafen();
  world.run_for(10s);
  const auto scales = weigh(miner(), carrier());
  for (int i = 0; i < 12; ++i) {
    const Block& block = mine({.bytes = kBytes});
    weight = 0;
    pool.submit(block, {.timeout = 3s});
    ASSERT_TRUE(world.run_until([&] { return node.holds(block); }, 3s)) << "block " << i;
    EXPECT_LT(weight, kBytes * 3 / 2);
    world.run_for(3s);
  }
}

// It cannot know that they have arrived, so it still pushes them.
TEST_F(Carrying, ItsOlderBlocksLeaveANewOneItsRoom) {
  const auto attack = deafen();
  world.run_for(10s);
  for (int i = 0; i < 6; ++i) {
    const Block& block = mine({.bytes = kBytes});
    pool.submit(block, {.timeout = 60s});
    ASSERT_TRUE(world.run_until([&] { return node.holds(block); }, 60s)) << "block " << i;
    world.run_for(3s);
  }
}

TEST_F(Carrying, NorDoesItSendMoreThanThatRoomAndItsRationInAMinute) {
  const auto attack = deafen();
  world.run_for(10s);
  const auto scales = weigh(miner(), carrier());
  const Block& block = mine({.bytes = kBytes});
  pool.submit(block);
  world.run_for(60s);
  EXPECT_TRUE(node.holds(block));
  EXPECT_LT(weight, 4 * kBytes);
}

// To a probe that is 3 ms off, a line of 200 Mbit/s looks like this one of 1,000.
TEST_F(Carrying, AfterItsSprintAPoolThatHearsNothingLeavesRoomOnAnUplinkThatItMayOverrate) {
  const auto attack = deafen();
  world.run_for(10s);
  for (int i = 0; i < 3; ++i) pool.submit(mine({.bytes = kBytes}));
  world.run_for(600ms);
  const auto scales = weigh(miner(), ~miner());
  size_t most = 0;
  for (int i = 0; i < 100; ++i) {
    world.run_for(20ms);
    most = std::max(most, std::exchange(weight, 0));
  }
  EXPECT_GT(most, kBytes);
  EXPECT_LT(most, 0.85 * transfer::mbit_to_bytes_per_s(200) * 0.02);
}

// Another pool has sent the relays the public transactions, and the miner could not.
class Heads : public Carrying {
 protected:
  Heads() : Carrying(30) {}

  // How long its next block takes to the first relay.
  Duration way_up() {
    const Block& block = mine({.bytes = kBytes});
    std::vector<ledger::TxPtr> known = miner::loose_transactions(*block.block);
    known.resize(known.size() - 20);  // Those are the miner's own.
    pool.send_ahead(known, client::Audience::everyone);
    // That one is restored.
    known.erase(std::ranges::min_element(known, {}, [](auto& tx) { return tx->bytes().size(); }));
    other.send_ahead(known, client::Audience::everyone);
    world.run_for(2300ms);
    const Time began = world.now();
    pool.submit(block);
    const auto holds = [&](const RelayHost& relay) { return relay.holds(block); };
    world.run_until([&] { return std::ranges::any_of(world.relays, holds); }, 5s);
    return world.now() - began;
  }

  ClientHost& other = world.add_client({.pool_key = 1});
};

TEST_F(Heads, OfAPoolThatHearsNothingArriveAsSoonAsAnyBlock) {
  const Duration usual = way_up();
  const auto deaf = apply({cut(~miner(), miner())});
  world.run_for(10s);
  for (int i = 0; i < 3; ++i) EXPECT_LT(way_up(), usual + 10ms) << "block " << i;
}

TEST_F(Heads, TakeOneMoreHopByACarrier) {
  const Duration usual = way_up();
  const auto attack = deafen();
  world.run_for(10s);
  for (int i = 0; i < 3; ++i) EXPECT_LT(way_up(), 2 * usual + 10ms) << "block " << i;
}

TEST_F(Heads, AreNotHeldUpByANeighbourThatAnswers) {
  const Duration usual = way_up();
  const auto attack = separate(miner(), relays());
  world.run_for(10s);
  for (int i = 0; i < 3; ++i) EXPECT_LT(way_up(), 2 * usual + 10ms) << "block " << i;
}

TEST_F(Heads, AreNotShownToANeighbourWhileRelaysAnswer) {
  size_t carried = 0;
  const auto count = apply({counting(miner(), carrier(), wire::Type::carried, carried)});
  way_up();
  world.run_for(1s);
  pool.stop();
  pool.start();
  publish(mine());
  EXPECT_EQ(carried, 0U);
}

class CarryingToOneRelay : public Carrying, public testing::WithParamInterface<HostId> {
 protected:
  CarryingToOneRelay() : Carrying(30) {}
};

TEST_P(CarryingToOneRelay, APoolThatHearsNothingSoonTriesIt) {
  const auto attack = deafen();
  const auto narrow = separate(carrier(), relays() & ~only(GetParam()));
  world.run_for(15s);
  const Block& block = mine({.bytes = kBytes});
  pool.submit(block, {.timeout = 60s});
  EXPECT_TRUE(world.run_until([&] { return node.holds(block); }, 5s));
}

INSTANTIATE_TEST_SUITE_P(Relays, CarryingToOneRelay, testing::Values(0, 3, 7));

TEST_F(Carrying, APoolWhoseBlockIsDroppedBacksOff) {
  const auto attack = hijack_one_way();
  world.run_for(10s);
  const auto scales = weigh(miner(), carrier());
  auto dropped = apply({{miner(), carrier(), Harm::impairs,
                         [](const Packet& packet) { return packet.bytes.size() < 1000; }}});
  const Block& block = mine({.bytes = kBytes});
  pool.submit(block, {.timeout = 60s});
  world.run_for(10s);
  weight = 0;
  world.run_for(30s);
  EXPECT_LT(weight, 30 * 2'000'000 / 8) << "2 Mbit/s";
  dropped.lift();
  EXPECT_TRUE(world.run_until([&] { return saved(block); }, 5s));
}

TEST_F(Carrying, InAChainEachBlockLeavesAboutOnceAndIsCounted) {
  const auto attack = separate(miner(), relays());
  world.run_for(10s);
  publish_blocks(1);  // The volunteer measures its uplink.
  const uint64_t before = spent();
  const auto scales = weigh(carrier(), relays());
  publish_blocks(6);
  EXPECT_LT(weight, 6 * kBytes * 3 / 2);
  EXPECT_GE(spent() - before, weight);
}

class CarryingOnATinyBudget : public Carrying {
 protected:
  static constexpr double kBudget = 2e6;

  CarryingOnATinyBudget() : Carrying(kBudget / 1e9) {}
  // The checker takes every server for one that has some of its budget left.
  void TearDown() override {
    for (const Violation& violation : world.observer.violations())
      EXPECT_NE(violation.severity, Severity::wrong_answer) << violation;
  }
};

TEST_F(CarryingOnATinyBudget, NoMoreLeavesThanTheDayAllows) {
  const auto attack = separate(miner(), relays());
  world.run_for(10s);
  const auto scales = weigh(carrier(), relays());
  for (int i = 0; i < 12; ++i) {
    pool.submit(mine({.bytes = kBytes}));
    world.run_for(1s);
  }
  EXPECT_GT(weight, kBudget / 2);
  EXPECT_LT(weight, kBudget + kBytes);
}

}  // namespace
}  // namespace tessera::sim
