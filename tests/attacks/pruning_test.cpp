// What relays owe a peer that lacks blocks, and when such a peer has them all.
#include "attacks/story.h"
#include "slowpath/mesh/pruning_limit.h"
#include "wire/passed_offer.h"

namespace tessera::sim {
namespace {

class Holding : public Story {
 protected:
  Holding() : Story({.block_bytes = kBlockBytes, .has_deadlines = false}) {}

  const Block& save(const Block& block) {
    pool.submit(block);
    EXPECT_TRUE(world.run_until([&] { return saved(block); }, 5s));
    return *world.blocks.find(block.hash);
  }
  const Block& grow(size_t count) {
    while (count-- > 0) save(mine({.bytes = 1000}));
    return world.blocks.best();
  }
  // Of a block that is on the best chain.
  const Block& mine_loser() {
    const Block& parent = world.blocks.best();
    grow(2);
    return mine({.parent = parent.hash, .bytes = kBlockBytes, .variant = 1});
  }
  // The last relay hears the others, and gets none of their blocks.
  Interference starve() {
    Tap slices{others(), only(2), Harm::severs, [](Packet& packet) {
                 return wire::type_of(packet.bytes) != wire::Type::block_slice;
               }};
    return apply({block_bodies(others(), only(2)), slices});
  }
  // Nothing that names the block passes between it and the others.
  Interference withhold(const Block& block) {
    return apply(both_ways({others(), only(2), Harm::severs, [&](Packet& packet) {
                              const auto offer = sealed_message<wire::PeerOffer>(packet);
                              const auto passed = sealed_message<wire::PassedOffer>(packet);
                              const auto answer = sealed_message<wire::Description>(packet);
                              return !(offer && offer->info.header == block.header) &&
                                     !(passed && passed->info.header == block.header) &&
                                     !(answer && answer->block == block.hash);
                            }}));
  }
  Hosts others() const { return relays() & ~only(2); }

  RelayHost& last = world.relay(2);
};

class Pruning : public Holding {
 protected:
  static constexpr size_t kBurst = size_t{4} * wire::kForkWindow;

  Pruning() {
    for (const size_t id : {0, 1}) world.relay(id).store_options.retain_blocks = wire::kForkWindow;
    world.network.add_tap(cut(world.client_hosts(), only(2)));
  }
  bool is_pruned_within(const Block& block, Duration limit) {
    return world.run_until([&] { return !world.relay(0).holds(block); }, limit);
  }
};

TEST_F(Pruning, WaitsForALivePeerAndGoesOnWithoutAnotherBlock) {
  auto slow = starve();
  const Block& first = grow(1);
  const Block& tip = grow(kBurst);
  slow.lift();
  EXPECT_TRUE(world.run_until([&] { return last.holds(tip); }, 10s));
  EXPECT_TRUE(is_pruned_within(first, 2s));
}

TEST_F(Pruning, WaitsForAPeerThatRestartsWhileItCatchesUp) {
  auto slow = starve();
  const Block& tip = grow(kBurst);
  last.kill();
  slow.lift();
  world.run_for(5s);
  last.start();
  EXPECT_TRUE(world.run_until([&] { return last.holds(tip); }, 10s));
}

TEST_F(Pruning, WaitsForAPeerThatLacksOnlyASideBlock) {
  const Block& loser = mine_loser();
  auto withheld = withhold(loser);
  save(loser);
  grow(kBurst);
  ASSERT_FALSE(last.holds(loser));
  withheld.lift();
  EXPECT_TRUE(world.run_until([&] { return last.holds(loser); }, 15s));
  EXPECT_TRUE(is_pruned_within(loser, 2s));
}

TEST_F(Pruning, DoesNotWaitLongForADeadPeer) {
  const auto slow = starve();
  const Block& first = grow(1);
  grow(kBurst);
  last.kill();
  EXPECT_TRUE(is_pruned_within(first, transfer::kSilenceLimit + 1s));
}

TEST_F(Pruning, WaitsOnlySoLongForAPeerThatNeverCatchesUp) {
  const auto slow = starve();
  const Block& first = grow(1);
  grow(kBurst);
  for (ClientHost& client : world.clients) client.stop();
  const auto skip = [&](Duration time) {
    for (RelayHost& relay : world.relays) relay.pause();
    world.run_for(time);
    for (RelayHost& relay : world.relays) relay.resume();
  };
  skip(slowpath::PruningLimit::kLongestDelay - 2min);
  EXPECT_FALSE(is_pruned_within(first, 3s));
  skip(2min);
  EXPECT_TRUE(is_pruned_within(first, 3s));
}

TEST_F(Holding, ARelayThatIsStuckDoesNotReadAllHeadersForEachNewBlock) {
  grow(size_t{3} * wire::kForkWindow);
  last.fill_disk(0);
  grow(1);
  world.run_for(3s);
  const Recording sent = record(world, relays(), relays());
  grow(1);
  world.run_for(3s);
  std::vector<ledger::Height> starts;
  for (const Packet& packet : *sent) {
    if (const auto ask = sealed_message<wire::GetHeaders>(packet))
      starts.push_back(ask->from.height);
  }
  EXPECT_THAT(starts,
              testing::AllOf(testing::Not(testing::IsEmpty()), testing::Each(testing::Gt(1))));
}

class Refill : public Holding {
 protected:
  const Block& save_old_loser() {
    const Block& loser = save(mine_loser());
    grow(size_t{3} * wire::kForkWindow);
    return loser;
  }
  bool is_complete_within(Duration limit) {
    return world.run_until([&] { return last.report().incomplete_because.empty(); }, limit);
  }
};

TEST_F(Refill, AnEmptiedRelayIsCompleteOnlyWithTheSideBlocks) {
  const Block& loser = save_old_loser();
  auto withheld = withhold(loser);
  last.harm_disk(DiskFault::empty);
  last.start();
  EXPECT_FALSE(is_complete_within(10s));
  EXPECT_TRUE(last.advertising());
  auto split = separate(only(2), others());
  EXPECT_FALSE(is_complete_within(20s));
  split.lift();
  withheld.lift();
  ASSERT_TRUE(is_complete_within(5s));
  EXPECT_TRUE(last.holds(loser));
}

TEST_F(Refill, NorWithoutTheTipOfPeersThatItNoLongerHears) {
  last.kill();
  const Block& parent = save(mine({.bytes = kBlockBytes}));
  const Block& tip = grow(1);
  auto withheld = withhold(parent);
  // A client offers it the block, two to five seconds after it has seen it lag.
  const auto no_clients = separate(only(2), world.client_hosts());
  last.harm_disk(DiskFault::empty);
  last.start();
  ASSERT_TRUE(world.run_until([&] { return last.advertising(); }, 10s));
  world.run_for(3s);
  auto split = separate(only(2), others());
  EXPECT_FALSE(is_complete_within(20s));
  split.lift();
  withheld.lift();
  ASSERT_TRUE(is_complete_within(5s));
  EXPECT_TRUE(last.holds(tip));
}

TEST_F(Refill, AWithheldSideBlockDelaysAPlainRestartOnlyBriefly) {
  last.kill();
  const auto withheld = withhold(save_old_loser());
  last.start();
  EXPECT_TRUE(is_complete_within(10s));
}

}  // namespace
}  // namespace tessera::sim
