// Paths that only just count as paths, since they lose nearly half of their datagrams.
#include "story.h"

namespace tessera::sim {
namespace {

class HeavyLoss : public Story, public testing::WithParamInterface<int> {
 protected:
  static constexpr size_t kFullBytes = 1'500'000;

  HeavyLoss() : Story({.block_bytes = kFullBytes}) {}

  void set_links(const ClientHost& client, const Link& link) {
    for (const RelayHost& relay : world.relays)
      world.network.link(client.host(), relay.id()) = link;
  }
  bool reaches_a_relay(const Block& block, Duration limit) {
    const auto held = [&](const RelayHost& relay) { return relay.holds(block); };
    return world.run_until([&] { return std::ranges::any_of(world.relays, held); }, limit);
  }

  const Link lossy{.delay = 25ms, .loss = GetParam() / 100.0};
};
INSTANTIATE_TEST_SUITE_P(Percent, HeavyLoss, testing::Values(40, 47));

TEST_P(HeavyLoss, EachBlockComesInTime) {
  set_links(node, lossy);
  for (int count = 0; count < 6; ++count) {
    const Block& block = mine({.bytes = kFullBytes});
    pool.submit(block);
    EXPECT_TRUE(arrives(block, 5s));
    world.run_for(3s);
  }
}

TEST_P(HeavyLoss, ABacklogComesInTime) {
  auto away = separate(only(node.host()), relays());
  std::vector<const Block*> missed;
  for (int count = 0; count < 5; ++count) {
    pool.submit(*missed.emplace_back(&mine({.bytes = kFullBytes})));
    world.run_for(3s);
  }
  set_links(node, lossy);
  away.lift();
  const auto held = [&](const Block* block) { return node.holds(*block); };
  EXPECT_TRUE(world.run_until([&] { return std::ranges::all_of(missed, held); }, 4900ms));
}

TEST_P(HeavyLoss, APoolsBlockGetsOutInTime) {
  set_links(pool, lossy);
  for (int count = 0; count < 4; ++count) {
    const Block& block = mine({.bytes = kFullBytes});
    pool.submit(block);
    EXPECT_TRUE(reaches_a_relay(block, 2s));
    world.run_for(3s);
  }
}

class LossyStart : public Story {
 protected:
  LossyStart() : Story({.block_bytes = 900'000}) {}

  // Of each relay's answers of that type to a new client, the first are lost.
  void expect_a_tip_despite(wire::Type type, int lost) {
    const Block& tip = publish(mine());
    ClientHost& client = world.add_client();
    std::map<HostId, int> sent;
    const auto passes = [&](const Packet& packet) {
      return wire::type_of(packet.bytes) != type || ++sent[packet.from] > lost;
    };
    const auto tap = apply({{relays(), only(client.host()), Harm::none, passes}});
    client.start();
    EXPECT_TRUE(arrives(tip, 5s));
  }
};

TEST_F(LossyStart, LostWelcomesAreSoonMadeGood) { expect_a_tip_despite(wire::Type::welcome, 10); }
TEST_F(LossyStart, SoAreLostReplies) { expect_a_tip_despite(wire::Type::poll_reply, 14); }

TEST_F(LossyStart, TwoDozenClientsHaveTheTipInTimeAt45Percent) {
  const Block* tip = nullptr;
  for (int count = 0; count < 3; ++count) tip = &publish(mine({.bytes = 900'000}));
  for (int count = 0; count < 24; ++count) {
    ClientHost& client = world.add_client({.line = {.down_mbit = 100}});
    for (const RelayHost& relay : world.relays)
      world.network.link(client.host(), relay.id()) = {.delay = 1ms, .loss = 0.45};
    client.start();
  }
  EXPECT_TRUE(arrives(*tip, 5s));
}

}  // namespace
}  // namespace tessera::sim
