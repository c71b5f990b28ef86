// Each step of the restart rule, in a story that goes wrong without it. The checker fails any of
// them in which the relay announces less than before.
#include "attacks/story.h"
#include "sim/forger.h"

namespace tessera::sim {
namespace {

class Restart : public Story {
 protected:
  bool advertises_within(Duration limit) {
    return world.run_until([&] { return relay.advertising(); }, limit);
  }
  // Relay 0 announces a block that no peer has or hears of. Only the clients know.
  const Block& announce_to_clients_alone() {
    const auto split = separate(only(0), relays());
    const auto one_relay = separate(world.client_hosts(), peers());
    const Block& block = mine();
    pool.submit(block);
    EXPECT_TRUE(world.run_until([&] { return node.holds(block); }, 3s));
    relay.kill();
    pool.stop(false);
    return block;
  }
  Hosts peers() const { return relays() & ~only(0); }

  RelayHost& relay = world.relay(0);
};

TEST_F(Restart, TheAnnouncedWorkIsOnDiskBeforeAnyoneHearsIt) {
  const Block& block = announce_to_clients_alone();
  node.stop(false);
  relay.cut_power();
  relay.start();
  ASSERT_TRUE(advertises_within(kResyncTime));
  EXPECT_EQ(relay.report().tip, block.hash);
}

TEST_F(Restart, PeersAreAskedAfreshAndTheirOldAnswersDoNotCount) {
  const Recording recording = record(world, peers(), only(0));
  relay.kill();
  relay.start();
  ASSERT_TRUE(advertises_within(kResyncTime));
  publish(mine());

  relay.kill();
  relay.harm_disk(DiskFault::old);
  auto attack = apply({cut(peers(), only(0)), cut(world.client_hosts(), only(0))});
  relay.start();
  for (const Packet& packet : *recording) world.network.inject(packet, 100ms);
  EXPECT_FALSE(advertises_within(10s));

  attack.lift();
  EXPECT_TRUE(advertises_within(kResyncTime));
}

// A client gives up for good an old block that is denied.
TEST_F(Restart, ItDeniesNoBlockToAClientUntilItAdvertises) {
  const Block& lost = publish(mine());
  Puppet asker(world);
  world.run_for(100ms);
  const Recording answers = record(world, only(0), only(asker.host()));
  const auto says_held = [&](const Block& block) -> std::optional<bool> {
    answers->clear();
    asker.send(0, wire::Describe{{block.hash}});
    world.run_for(500ms);
    for (const Packet& packet : *answers) {
      if (const auto answer = sealed_message<wire::Description>(packet)) return answer->held;
    }
    return std::nullopt;
  };
  pool.stop(false);
  node.stop(false);
  auto alone = separate(only(0), peers());
  relay.harm_disk(DiskFault::old);
  relay.start();
  EXPECT_FALSE(advertises_within(1s));
  EXPECT_EQ(says_held(world.blocks.prefix_tip()), true);
  EXPECT_EQ(says_held(lost), std::nullopt);

  alone.lift();
  ASSERT_TRUE(advertises_within(kResyncTime));
  EXPECT_EQ(says_held(lost), true);
  EXPECT_EQ(says_held(mine()), false);
}

TEST_F(Restart, APeerRemembersWhatARolledBackDiskForgot) {
  // The peers hear the announcement, but never get the block.
  auto no_bodies = apply({block_bodies(~Hosts{}, peers())});
  const Block& block = mine();
  pool.submit(block);
  world.run_for(2s);
  pool.stop(false);
  node.stop(false);
  relay.kill();
  relay.harm_disk(DiskFault::old);
  no_bodies.lift();

  relay.start();
  EXPECT_FALSE(advertises_within(10s));
  pool.start();
  pool.submit(block);
  EXPECT_TRUE(advertises_within(5s));
}

TEST_F(Restart, ItListensForAPollPeriodSoThatAClientCanShowWhatItAnnounced) {
  const Block& block = announce_to_clients_alone();
  const auto one_relay = separate(only(node.host()), peers());
  relay.harm_disk(DiskFault::old);
  relay.start();

  // The client also has the block to give back.
  ASSERT_TRUE(advertises_within(10s));
  EXPECT_EQ(relay.report().tip, block.hash);
}

TEST_F(Restart, AClientWhoseOffersTakeItsWholeBudgetIsStillAWitness) {
  const Block& fork = world.blocks.best();
  const Block& block = announce_to_clients_alone();
  const auto swallowed = apply({{only(node.host()), peers(), Harm::impairs, [](Packet& packet) {
                                   return wire::type_of(packet.bytes) == wire::Type::poll;
                                 }}});
  for (int count = 0; count < 30; ++count) {
    node.submit(mine({.parent = fork.hash, .bytes = 1000, .flaw = miner::Flaw::bad_signature}));
    world.run_for(17ms);  // Their repeats then leave no pause.
  }
  world.run_for(2s);
  relay.harm_disk(DiskFault::old);
  relay.start();
  ASSERT_TRUE(advertises_within(10s));
  EXPECT_EQ(relay.report().tip, block.hash);
}

TEST_F(Restart, WhatAClientShowsWhileTheStoreOpensCounts) {
  const Block& block = announce_to_clients_alone();
  const auto one_relay = separate(only(node.host()), peers());
  relay.harm_disk(DiskFault::old);
  relay.start_slowly(2500ms);
  ASSERT_TRUE(advertises_within(10s));
  EXPECT_EQ(relay.report().tip, block.hash);
}

TEST_F(Restart, OpeningTheStoreAndListeningTakeTheirTimeSideBySide) {
  publish(mine());
  for (const Duration opening : {1000ms, 2500ms}) {
    relay.kill(Part::slow);
    const Time began = world.now();
    relay.start_slowly(opening);
    ASSERT_TRUE(advertises_within(kResyncTime - opening));
    EXPECT_GE(world.now() - began, 1700ms);
  }
}

// A slow external validator holds up the same worker.
TEST_F(Restart, OneWriteOfTheFloorIsEnoughHoweverLongItTakes) {
  publish(mine());
  relay.fill_disk(1 << 30);  // It has room, but the checker knows that the disk is unfit.
  relay.job_time = 1min;
  relay.kill();
  relay.start();
  world.run_for(kResyncTime);
  EXPECT_EQ(relay.report().silent_because, "it is writing its work floor to disk");
  ASSERT_TRUE(advertises_within(relay.job_time));

  relay.pause();
  world.run_for(4s);
  relay.resume();
  world.run_for(1s);
  ASSERT_FALSE(relay.advertising());
  EXPECT_TRUE(advertises_within(relay.job_time));
}

// On a busy host, asking everyone again at each stall would keep the host busy.
TEST_F(Restart, AStallTakesNoAnswerBack) {
  relay.kill();
  relay.harm_disk(DiskFault::empty);
  relay.start();
  world.run_for(500ms);
  world.relay(2).kill();
  relay.pause();
  world.run_for(2s);
  relay.resume();
  EXPECT_FALSE(advertises_within(1600ms));  // It listens anew.
  EXPECT_TRUE(advertises_within(200ms));
}

TEST_F(Restart, ATrustedDiskDoesNotWaitForADeadPeer) {
  publish(mine());
  world.relay(2).kill();
  relay.cut_power();
  relay.start();
  EXPECT_TRUE(advertises_within(kResyncTime));
}

// Relay 2 denies the old blocks, and relay 1 describes them but sends nothing, as if it could not
// read them.
TEST_F(Restart, NoBlockIsGivenUpThatAPeerHasDescribed) {
  node.stop(false);
  relay.kill();
  world.relay(2).kill();
  for (ledger::Height count = 0; count < wire::kForkWindow + 10; ++count) {
    const Block& block = mine();
    pool.submit(block);
    ASSERT_TRUE(world.run_until([&] { return world.relay(1).holds(block); }, 5s));
  }
  pool.stop(false);
  auto no_bodies = apply({block_bodies(only(1), relays())});
  relay.start();
  world.relay(2).start();
  world.run_for(40s);
  no_bodies.lift();
  EXPECT_TRUE(world.run_until([&] { return relay.holds(world.blocks.best()); }, 5s));
}

TEST_F(Restart, EvenATrustedDiskWaitsForOnePeer) {
  for (RelayHost& each : world.relays) each.kill();
  relay.start();
  EXPECT_FALSE(advertises_within(10s));
  world.relay(1).start();
  EXPECT_TRUE(advertises_within(kResyncTime));
}

TEST_F(Restart, AnEmptyDiskWaitsForEveryPeerEvenAfterASecondCrash) {
  publish(mine());
  world.relay(2).kill();
  relay.kill();
  relay.harm_disk(DiskFault::empty);
  relay.start();
  EXPECT_FALSE(advertises_within(10s));
  EXPECT_TRUE(relay.holds(world.blocks.best()));

  // Its disk now looks whole.
  relay.cut_power();
  relay.start();
  EXPECT_FALSE(advertises_within(10s));

  world.relay(2).start();
  EXPECT_TRUE(advertises_within(kResyncTime));
}

TEST_F(Restart, ItValidatesWhatItsPeersGainedBeforeItSpeaks) {
  relay.kill();
  for (int count = 0; count < 5; ++count) publish(mine());
  relay.job_time = 800ms;
  relay.start();
  ASSERT_TRUE(advertises_within(kResyncTime));
  EXPECT_EQ(relay.report().tip, world.blocks.best().hash);
}

TEST_F(Restart, ItStopsWaitingForATipThatItsPeerNoLongerHas) {
  relay.kill();
  const auto no_bodies = apply({block_bodies(~Hosts{}, relays() & ~only(1))});
  pool.submit(mine());
  world.run_for(1s);
  relay.start();
  world.run_for(100ms);
  world.relay(1).harm_disk(DiskFault::old);
  pool.stop(false);
  node.stop(false);
  world.relay(1).start();
  EXPECT_TRUE(advertises_within(1700ms));
}

TEST_F(Restart, BlocksFromClientsDoNotKeepItWaitingForADeadPeersTip) {
  relay.kill();
  auto no_bodies = apply({block_bodies(~Hosts{}, ~only(1))});
  const auto blocks = world.blocks.mine_branch(world.blocks.best(), 5);
  for (const Block* block : blocks) pool.submit(*block);
  world.run_for(1s);
  pool.stop(false);
  relay.start();
  world.run_for(100ms);
  world.relay(1).kill();
  no_bodies.lift();
  for (const Block* block : std::span(blocks).first(3)) {
    node.submit(*block);
    world.run_for(800ms);
  }
  EXPECT_TRUE(relay.holds(*blocks[2]));
  EXPECT_TRUE(relay.advertising());
}

// It cannot know that it never announced the block. The checker must not expect it to speak.
TEST_F(Restart, ItWaitsForATipThatItWroteJustBeforeItDied) {
  auto no_bodies = apply({block_bodies(~Hosts{}, peers())});
  relay.job_time = 200ms;
  const Block& block = mine({});
  pool.submit(block);
  ASSERT_TRUE(world.run_until([&] { return relay.holds(block); }, 1s));
  pool.stop(false);
  relay.harm_disk(DiskFault::flipped_byte, &block);
  relay.start();
  ASSERT_FALSE(relay.holds(block));
  no_bodies.lift();
  EXPECT_FALSE(advertises_within(10s));

  pool.start();
  pool.submit(block);
  EXPECT_TRUE(advertises_within(5s));
}

// The checker compares each announcement's seq with the last.
TEST_F(Restart, SeqGrowsThoughEveryRelayRestartsAndTheClockGoesBack) {
  for (const Duration skew : {1h, -1h, -1h}) {
    for (RelayHost& each : world.relays) each.cut_power();
    node.stop(false);
    pool.stop(false);
    relay.set_skew(skew);
    world.run_for(100ms);  // No announcement is still on its way.
    world.start_all();
    EXPECT_TRUE(advertises_within(kResyncTime));
  }
}

TEST_F(Restart, ALongPauseCountsAsARestart) {
  relay.pause();
  world.run_for(10s);
  const Block& block = publish(mine());
  const auto cut_off = separate(only(0), ~Hosts{});
  relay.resume();
  world.run_for(10ms);
  EXPECT_FALSE(advertises_within(5s));
  EXPECT_EQ(node.tip(), &block);
}

TEST_F(Restart, EveryPollStatesTheWorkThatItsClientHasHeard) {
  const Block& block = publish(mine());
  world.run_for(4s);  // A node polls some relays only every third second.
  const auto watch = apply({{world.client_hosts(), relays(), Harm::none, [&](Packet& packet) {
                               if (const auto poll = sealed_message<wire::Upkeep>(packet)) {
                                 EXPECT_EQ(poll->poll.heard_work, block.work);
                               }
                               return true;
                             }}});
  world.run_for(3min);  // A pool probes its uplink in this time.
}

TEST_F(Restart, AClientIsNeverAnsweredWithLessThanItHeard) {
  // The one case that no rule can cover: every witness is out of reach.
  const Block& block = announce_to_clients_alone();
  auto away = separate(only(node.host()), relays());
  relay.harm_disk(DiskFault::old);
  relay.start();
  ASSERT_TRUE(advertises_within(kResyncTime));
  EXPECT_NE(relay.report().tip, block.hash);

  const auto watch = apply({{only(0), only(node.host()), Harm::none, [&](Packet& packet) {
                               if (const auto said = announcement_in(packet)) {
                                 EXPECT_GE(said->holdings.work, block.work);
                               }
                               return true;
                             }}});
  away.lift();
  EXPECT_TRUE(world.run_until([&] { return relay.advertising() && everywhere(block); }, 10s));
}

TEST_F(Restart, ItTakesAFewSyncsHoweverManyBlocksWereMissed) {
  relay.kill();
  for (int missed = 0; missed < 30; ++missed) publish(mine());
  relay.job_time = 400ms;
  const uint64_t before = relay.syncs();
  relay.start();
  ASSERT_TRUE(advertises_within(20s));
  EXPECT_EQ(relay.report().tip, world.relay(1).report().tip);
  EXPECT_LE(relay.syncs() - before, 6U);
}

TEST_F(Restart, ARunThatDoesNotFitIsNotWrittenAgainForEachBlock) {
  const ledger::Height fitting = relay.report().height + 40;
  relay.kill();
  for (int missed = 0; missed < 60; ++missed) publish(mine());
  relay.job_time = 100ms;
  relay.fill_disk(55 * kBlockBytes);
  const uint64_t before = relay.syncs();
  relay.start();
  ASSERT_TRUE(world.run_until([&] { return relay.report().height >= fitting; }, 20s));
  EXPECT_LE(relay.syncs() - before, 12U);
  relay.fill_disk(std::nullopt);
  EXPECT_TRUE(advertises_within(kResyncTime));
}

TEST_F(Restart, ATipThatRotsIsMendedFromMemoryAndNotAnnouncedMeanwhile) {
  const Block& block = publish(mine());
  const auto alone = separate(only(0), ~only(0));
  relay.fill_disk(0);
  relay.rot(block);
  world.run_for(wire::kRefreshPeriod);
  EXPECT_FALSE(relay.advertising());
  EXPECT_THAT(relay.report().silent_because, testing::HasSubstr("its tip is damaged"));
  relay.fill_disk(std::nullopt);
  EXPECT_TRUE(advertises_within(500ms));
  EXPECT_TRUE(relay.holds(block));
  EXPECT_THAT(relay.unreadable_blocks(), testing::IsEmpty());
}

}  // namespace
}  // namespace tessera::sim
