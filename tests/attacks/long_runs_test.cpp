// Long runs of blocks, and side blocks, for clients whose paths to the relays are of no use.
#include <ranges>

#include "attacks/chain_story.h"
#include "wire/carried.h"

namespace tessera::sim {
namespace {

class LongRuns : public ChainStory {
 protected:
  explicit LongRuns(size_t count = 1, size_t nodes = 0)
      : ChainStory(count, {.relays = 5, .addresses_per_relay = 2, .block_bytes = 300'000}) {
    while (nodes-- > 0) world.add_client();
    world.send_bounds = kLooseSendBounds;
  }

  static constexpr size_t kDepth = wire::kForkWindow + 5;
  std::vector<const Block*> mine_deep_fork() {
    const Block& base = world.blocks.best();
    for (const Block* block : world.blocks.mine_branch(base, kDepth)) publish(*block);
    world.observer.expect_backlog(kDepth);
    return world.blocks.mine_branch(base, kDepth + 1);
  }
  void set_delay(Hosts some, Hosts others, Duration delay) {
    const HostId end = world.clients.back().host() + 1;
    for (HostId one = 0; one < end; ++one) {
      for (HostId other = 0; other < end && some[one]; ++other) {
        if (others[other] && one != other)
          world.network.link(one, other).delay = world.network.link(other, one).delay = delay;
      }
    }
  }
  ClientHost& gateway() const { return *servers.front(); }
};

// As neighbours' seed 1011106866.
TEST_F(LongRuns, ComeFromANeighbourWhileRelaysDescribeThemAndSendNone) {
  node.stop();
  gateway().stop(false);
  const auto branch = mine_deep_fork();
  gateway().start();
  set_delay(only(node.host()), ~Hosts{}, 25ms);
  const auto attack = apply({block_bodies(relays(), stranded())});
  for (const Block* block : branch) gateway().submit(*block);
  world.run_for(5s);
  node.start();
  world.run_for(5s);
  EXPECT_TRUE(std::ranges::all_of(branch, [&](const Block* each) { return node.holds(*each); }));
}

// As pools' seed 910001003.
TEST_F(LongRuns, OfBytesComeFromANeighbourBesideLossyRelays) {
  set_delay(only(node.host()), ~Hosts{}, 15ms);
  const auto attack = apply(both_ways(heavy_loss(world, relays(), only(node.host()), 0.6)));
  for (int round = 0; round < 4; ++round) {
    node.stop();
    const Block& first = publish(mine({.bytes = 300'000}));
    const Block& second = publish(mine({.bytes = 300'000}));
    node.start();
    EXPECT_TRUE(world.run_until([&] { return node.holds(first) && node.holds(second); }, 5s));
  }
}

class LongRunsForMany : public LongRuns {
 protected:
  LongRunsForMany() : LongRuns(5, 5) {}
};

// As rogues' seed 910000580.
TEST_F(LongRunsForMany, KeepTheOnlyWayOutWithinItsBoundOnSends) {
  const auto branch = mine_deep_fork();
  set_delay(world.client_hosts(), ~Hosts{}, 25ms);
  const auto attack = hijack();
  world.run_for(5s);
  for (const Block* block : branch) pool.submit(*block);
  world.run_for(15s);
  EXPECT_EQ(node.tip(), branch.back());
}

// As neighbours' seed 910000062.
TEST_F(LongRunsForMany, DoNotFloodTheOnlyWayOutOnAThinLine) {
  const auto branch = mine_deep_fork();
  set_delay(world.client_hosts(), ~Hosts{}, 25ms);
  world.network.set_line(gateway().host(), {1, 20});
  for (const Block* block : branch) servers.back()->submit(*block);
  ASSERT_TRUE(world.run_until([&] { return world.relay(0).holds(*branch.back()); }, 5s));
  const auto attack = hijack();
  world.run_for(15s);
  EXPECT_EQ(node.tip(), branch.back());
}

TEST_F(LongRunsForMany, PollsThatFindNoRelayPassNoLinkTwice) {
  const auto attack = hijack();
  world.run_for(5s);
  const auto outage = separate(world.client_hosts(), relays());
  std::map<std::tuple<HostId, HostId, Bytes>, int> passes;
  const auto count = [&](Packet& packet) {
    if (const auto carried = wire::Carried::split(packet.bytes);
        carried && carried->head.way.carriers > 0)
      ++passes[{packet.from, packet.to, Bytes(carried->rest.begin(), carried->rest.end())}];
    return true;
  };
  const auto tap = apply({{world.client_hosts(), world.client_hosts(), Harm::none, count}});
  world.run_for(10s);
  ASSERT_FALSE(passes.empty());
  EXPECT_EQ(std::ranges::max(passes | std::views::values), 1);
}

class LongRunsInALine : public LongRuns {
 protected:
  LongRunsInALine() : LongRuns(6) {}
};

// As neighbours' seed 910001511.
TEST_F(LongRunsInALine, SideBlocksWaitAtNoHopForSlowRelays) {
  set_delay(world.client_hosts(), world.client_hosts(), 25ms);
  const auto attack = apply(both_ways(delay(world, relays(), stranded(), 600ms)));
  const auto line = line_up();
  world.run_for(8s);
  for (int round = 0; round < 8; ++round) {
    const Block& base = world.blocks.best();
    const auto winners = world.blocks.mine_branch(base, 4);
    const auto losers = world.blocks.mine_branch(base, 2);
    for (const auto& branch : {losers, winners}) {
      for (const Block* block : branch) gateway().submit(*block);
    }
    EXPECT_TRUE(arrives(*losers.front(), 3s));
    world.run_for(5130ms);
  }
}

}  // namespace
}  // namespace tessera::sim
