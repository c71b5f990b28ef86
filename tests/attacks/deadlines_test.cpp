// Ways that are hard to find, and on which a block is owed all the same.
#include "attacks/chain_story.h"
#include "support/known_bug.h"

namespace tessera::sim {
namespace {

// The checker's verdict is part of the known bug.
class HardWays : public ChainStory {
 protected:
  using ChainStory::ChainStory;
  void TearDown() override {
    if (bug.empty()) return ChainStory::TearDown();
    known_bug(bug, [this] { ChainStory::TearDown(); });
  }

  Hosts server(size_t index) const { return only(servers[index]->host()); }

  std::string_view bug;
};

class Carriers : public HardWays {
 protected:
  Carriers() : HardWays(3) {}
};

// The node reaches only the first server, and hears only relay 2. That server reaches no relay. Its
// guide is the second, which reaches all but relay 2, and no way to it.
TEST_F(Carriers, PassOnToTheNeighbourThatReachesTheRelay) {
  bug = "deadline-8";
  world.network.link(servers[0]->host(), servers[1]->host()).delay = 1ms;
  world.network.link(servers[0]->host(), servers[2]->host()).delay = 80ms;
  world.run_for(10s);
  const Hosts victim = only(node.host());
  const auto hijack = apply({cut(victim, ~server(0)), cut(~only(2), victim)});
  const auto first = separate(server(0), relays());
  const auto second = separate(server(1), only(2) | server(2));
  world.run_for(5s);
  pool.submit(mine());
  world.run_for(10s);
}

using NearestRelay = Story;

// It answers every poll, so it seems to cover the others, which alone can prove anything.
TEST_F(NearestRelay, ThatGoesBackToAnOldTipMakesNobodyStale) {
  world.network.link(node.host(), 0).delay = 1ms;
  for (const HostId relay : {1, 2}) world.network.link(node.host(), relay).delay = 60ms;
  publish(mine());
  world.run_for(15s);
  const auto lies = apply({lying_relay(world, 0, Lie::old_tip)});
  EXPECT_FALSE(becomes(node, Status::stale, 20s));
}

}  // namespace
}  // namespace tessera::sim
