// A restart's questions find their way round dead links, and cannot flood the mesh.
#include "attacks/story.h"
#include "slowpath/mesh/detours.h"

namespace tessera::sim {
namespace {

using slowpath::Detours;

class MeshDetours : public Story {
 protected:
  // A storm is cut short here, so that it fails the test and does not hang it.
  static constexpr size_t kStorm = 1'000'000;

  explicit MeshDetours(size_t count = 8) : Story({.relays = count, .block_bytes = kBlockBytes}) {}

  Interference count_detours() {
    return apply({{relays(), relays(), Harm::none, [this](Packet& packet) {
                     const auto type = wire::type_of(packet.bytes);
                     return (type != wire::Detour::kType && type != wire::LongDetour::kType) ||
                            ++detours < kStorm;
                   }}});
  }
  size_t detours_within(Duration span) {
    const size_t before = detours;
    world.run_for(span);
    return detours - before;
  }
  void restart_emptied(RelayHost& relay) {
    relay.kill();
    relay.harm_disk(DiskFault::empty);
    relay.start();
  }

  size_t detours = 0;
};

TEST_F(MeshDetours, JoinTheEndsOfALine) {
  std::vector<Tap> taps;
  taps.reserve(world.relays.size());
  for (size_t id = 0; id < world.relays.size(); ++id)
    taps.push_back(cut(only(id), relays() & ~(only(id) << 1) & ~(only(id) >> 1)));
  const auto line = apply(taps);
  world.run_for(3s);
  restart_emptied(world.relay(0));
  EXPECT_TRUE(world.run_until([&] { return world.relay(0).advertising(); }, kResyncTime));
}

// Each step changes what is carried, so no relay knows it again.
TEST_F(MeshDetours, EndThoughNoRelayRemembersThem) {
  world.relay(7).kill();
  world.run_for(3s);
  uint8_t most_hops = 0;
  const auto disguise = [&, forger = Forger(world), serial = uint64_t{0}](Packet& packet) mutable {
    auto passed = sealed_message<wire::LongDetour>(packet);
    if (!passed) return true;
    most_hops = std::max(most_hops, passed->hops);
    passed->detour.datagram = bytes_of(++serial);
    // One way for each step, which stays within the rate.
    return packet.to == packet.from % 6 + 1 &&
           forger.reseal(packet, wire::LongDetour::kType, encoded(*passed));
  };
  const auto counted = count_detours();
  const auto disguised = apply({{relays(), relays(), Harm::none, disguise}});
  for (size_t id = 1; id <= 6; ++id) world.network.link(id, id % 6 + 1).delay = 400ms;
  restart_emptied(world.relay(0));
  world.run_for(500ms);
  world.relay(0).kill();
  world.run_for(5s);
  EXPECT_EQ(most_hops, Detours::kMostHops - 1);
  EXPECT_EQ(detours_within(2s), 0U);
}

class TwoRegions : public MeshDetours {
 protected:
  TwoRegions() : MeshDetours(12) {}
};

// Only relays 0 and 1 join the even ones with the odd. The questions alone fill that link's rate.
TEST_F(TwoRegions, AnswersGetPastEveryonesQuestions) {
  Hosts even;
  for (size_t id = 0; id < world.relays.size(); id += 2) even |= only(id);
  const Hosts odd = relays() & ~even;
  const auto apart = separate(even & ~only(0), odd);
  const auto one_link = separate(only(0), odd & ~only(1));
  world.run_for(3s);
  for (size_t id = 2; id < world.relays.size(); ++id) {
    restart_emptied(world.relay(id));
    world.run_for(10ms);
  }
  EXPECT_TRUE(world.run_until(
      [&] { return std::ranges::all_of(world.relays, &RelayHost::advertising); }, kResyncTime));
}

class LargestRoster : public MeshDetours {
 protected:
  LargestRoster() : MeshDetours(wire::kMaxRelays) {}

  void SetUp() override {
    for (const RelayHost& a : world.relays) {
      for (const RelayHost& b : world.relays) world.network.link(a.host(), b.host()).delay = 50ms;
    }
  }
};

// As on a busy host, they come up over two seconds.
TEST_F(LargestRoster, StartsTogetherAndSettles) {
  const auto counted = count_detours();
  for (RelayHost& relay : world.relays) {
    relay.start();
    world.run_for(30ms);
  }
  world.start_all();
  world.run_for(kResyncTime);
  ASSERT_LT(detours, kStorm);
  EXPECT_TRUE(std::ranges::all_of(world.relays, &RelayHost::advertising));
  EXPECT_EQ(detours_within(500ms), 0U);
  publish(mine());
}

TEST_F(LargestRoster, AsksItsDeadHalfWithinTheRate) {
  constexpr size_t kAlive = wire::kMaxRelays / 2;
  const auto counted = count_detours();
  for (size_t id = 0; id < kAlive; ++id) restart_emptied(world.relay(id));
  world.run_for(1s);
  // Two lanes are in use, for half of the targets. Each datagram is also handed over once. A
  // lane may be ahead by one detour, which is 1.3 s of its rate.
  const double most = kAlive * 2 * Detours::kRate * (4 + 1.3);
  EXPECT_THAT(detours_within(4s), testing::AllOf(testing::Gt(0U), testing::Lt(most)));
}

}  // namespace
}  // namespace tessera::sim
