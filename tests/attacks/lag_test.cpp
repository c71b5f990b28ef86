// A relay that cannot keep up with its peers must not pass for current, and no peer can make it
// seem so by a claim.
#include "attacks/story.h"
#include "slowpath/mesh/hearsay.h"

namespace tessera::sim {
namespace {

using testing::HasSubstr;

class Lagging : public Story {
 protected:
  explicit Lagging(const WorldOptions& options = {.block_bytes = kBlockBytes}) : Story(options) {}

  // The node's only relay is relay 0.
  void SetUp() override {
    Story::SetUp();
    for (const size_t other : {1, 2}) {
      cuts_.emplace_back(world.network,
                         both_ways(cut(only(node.host()), only(world.relays[other].host()))));
    }
    world.run_for(6s);
    ASSERT_EQ(node.status(), Status::fresh);
  }
  const Block& save_elsewhere() {
    const Block& block = mine();
    pool.submit(block);
    EXPECT_TRUE(world.run_until([&] { return saved(block); }, 5s));
    return block;
  }
  void expect_behind(const std::string& cause) {
    EXPECT_TRUE(becomes(node, Status::stale, 6s));
    EXPECT_THAT(relay.report().behind_because, HasSubstr(cause));
    for (const size_t other : {1, 2}) EXPECT_EQ(world.relays[other].report().behind_because, "");
    EXPECT_EQ(pool.status(), Status::fresh);
  }
  void expect_recovery(const Block& tip, Duration limit) {
    EXPECT_TRUE(arrives(tip, limit));
    EXPECT_TRUE(becomes(node, Status::fresh, 3s));
    EXPECT_EQ(relay.report().behind_because, "");
  }
  // Those who are told get heartbeats in which these peers hold something else.
  Interference peers_claim(Hosts liars, const ledger::Header& header, Hosts told = only(0)) {
    const auto claim = [header, forger = Forger(world)](Packet& packet) mutable {
      auto beat = sealed_message<wire::Heartbeat>(packet);
      if (!beat) return true;
      beat->holdings.tip.header = header;
      beat->holdings.work = beat->holdings.work + beat->holdings.work;
      beat->holdings.height += 1000;
      return forger.reseal(packet, wire::Type::heartbeat, encoded(*beat));
    };
    return apply({Tap{liars, told, Harm::impairs, claim}});
  }
  // Relay 1 tells relay 0 that it has long found relay 2 faint, and with this tip.
  Interference tell(const ledger::Header& header, bool replayed = false) {
    slowpath::Hearsay hearsay{.holder = 2, .age_ms = UINT32_MAX};
    hearsay.holdings.tip.header = header;
    hearsay.holdings.work = relay.report().work + relay.report().work;
    // In the place of every other heartbeat, which is no break.
    const auto lie = [=, forger = Forger(world), beats = 0](Packet& packet) mutable {
      const auto beat = sealed_message<wire::Heartbeat>(packet);
      if (!beat || ++beats % 2 == 0) return true;
      if (!replayed || beats == 1) hearsay.stamp = beat->stamp;
      return forger.reseal(packet, slowpath::Hearsay::kType, encoded(hearsay));
    };
    return apply({{only(1), only(0), Harm::impairs, lie}});
  }
  bool falls_behind(Duration limit) {
    return world.run_until([&] { return !relay.report().behind_because.empty(); }, limit);
  }
  // No block's bytes leave these relays for their peers, and only one heartbeat in so many.
  Interference overflow(Hosts ports, int one_in) {
    const auto thin = [one_in,
                       sent = std::map<std::pair<HostId, HostId>, int>()](Packet& packet) mutable {
      return wire::type_of(packet.bytes) == wire::Type::heartbeat &&
             ++sent[{packet.from, packet.to}] % one_in == 0;
    };
    return apply({Tap{ports, relays(), Harm::impairs, thin}});
  }
  void expect_never_behind() {
    EXPECT_FALSE(world.run_until([&] { return !relay.report().behind_because.empty(); }, 8s));
    EXPECT_EQ(node.status(), Status::fresh);
  }

  RelayHost& relay = world.relays[0];

 private:
  std::deque<Interference> cuts_;
};

TEST_F(Lagging, WithAFullDisk) {
  relay.fill_disk(0);
  const Block& block = save_elsewhere();
  expect_behind("the disk is full");
  relay.fill_disk(std::nullopt);
  expect_recovery(block, 3s);
}

TEST_F(Lagging, APollIsToldHowFarThePeersAre) {
  relay.fill_disk(0);
  save_elsewhere();
  expect_behind("the disk is full");
  const Recording replies = record(world, only(relay.host()), only(node.host()));
  world.run_for(2s);
  std::set<uint32_t> heights;
  for (const Packet& packet : *replies) {
    const auto reply = sealed_message<wire::PollReply>(packet);
    if (reply) heights.insert(wire::parse<wire::Behind>(reply->rest).value().peers_height);
  }
  EXPECT_THAT(heights, testing::ElementsAre(world.relays[1].report().height));
}

TEST_F(Lagging, WithADiskThatHangsAndReportsNoError) {
  relay.fill_disk(1 << 30);  // It has room, but the checker knows that P1's condition is unmet.
  relay.job_time = 1h;
  save_elsewhere();
  expect_behind("still validating or storing");
}

TEST_F(Lagging, WithAClockThatIsHoursSlow) {
  relay.set_skew(-3h);
  const Block& block = save_elsewhere();
  expect_behind("too early");
  relay.set_skew(0s);
  expect_recovery(block, 5s);
}

TEST_F(Lagging, WhenMostClocksAreHoursSlowAndOnePeerGoesOn) {
  publish(mine());
  for (const size_t slow : {0, 1}) world.relays[slow].set_skew(-3h);
  const Block& block = mine();
  pool.submit(block);
  EXPECT_TRUE(becomes(node, Status::stale, 7s));
  EXPECT_THAT(relay.report().behind_because, HasSubstr("too early"));
  for (const size_t slow : {0, 1}) world.relays[slow].set_skew(0s);
  expect_recovery(block, 5s);
}

TEST_F(Lagging, WithASlowClockBesideAPeerWhoseDiskIsFull) {
  relay.set_skew(-3h);
  world.relays[1].fill_disk(0);
  pool.submit(mine());
  EXPECT_TRUE(becomes(node, Status::stale, 7s));
  EXPECT_THAT(relay.report().behind_because, HasSubstr("too early"));
}

// Relay 0 sees the same if its clock and relay 2's are slow, and the chain is three hours old.
TEST_F(Lagging, WhileOnePeersClockFindsItsBlockTimelyUntilTheChainGoesOn) {
  world.relays[1].set_skew(3h);
  const Block& parent = publish(mine());
  const Block& early = mine({.bytes = 1000, .time = block_time(world.now() + 3h)});
  const Interference claim = peers_claim(only(world.relays[1].host()), early.header);
  EXPECT_TRUE(becomes(node, Status::stale, 7s));
  EXPECT_THAT(relay.report().behind_because, HasSubstr("too early"));
  expect_recovery(publish(mine_on(parent)), 1s);
}

// An honest peer that began from a snapshot looks the same as this liar.
TEST_F(Lagging, ByOnePeerWithNoHeadersDownToItsTipForOneBlockOfEachThatItShows) {
  const Block* tip = &publish(mine());
  const auto unlinked = world.blocks.mine_branch(*tip, 2);
  const Block& next = mine(
      {.parent = unlinked.back()->hash, .bytes = 1000, .time = block_time(world.now() + 1min)});
  const Hosts liar = only(world.relays[1].host());
  for (const Block* shown : {unlinked.back(), &next}) {
    const Interference claim = peers_claim(liar, shown->header);
    EXPECT_TRUE(becomes(node, Status::stale, 7s));
    EXPECT_THAT(relay.report().behind_because, HasSubstr("headers have not arrived"));
    tip = &publish(mine_on(*tip));
    expect_recovery(*tip, 1s);
  }
  const Interference again = peers_claim(liar, unlinked.back()->header);
  expect_never_behind();
}

TEST_F(Lagging, NotByOnePeerWithTheHeaderOfAHarderChain) {
  ledger::Header foreign = world.blocks.mine_branch(publish(mine()), 2).back()->header;
  foreign.bits = 0x1f7fffff;
  while (!ledger::has_claimed_work(foreign, foreign.hash(), world.roster->chain)) ++foreign.nonce;
  const Interference claim = peers_claim(only(1), foreign);
  expect_never_behind();
}

// It gains work all the while, but by no block that was made after the peer's tip was shown.
TEST_F(Lagging, WhileItCatchesUpOnBlocksOlderThanOnePeersUnlinkedTip) {
  const auto missed = world.blocks.mine_branch(world.blocks.best(), 6);
  publish(*missed[0]);
  const Block& unlinked = mine({.parent = missed.back()->hash, .bytes = 1000});
  const Interference claim = peers_claim(only(world.relays[1].host()), unlinked.header);
  ASSERT_TRUE(becomes(node, Status::stale, 7s));
  for (const Block* block : std::span(missed).subspan(1, 3)) {
    publish(*block);
    EXPECT_FALSE(becomes(node, Status::fresh, 1100ms));
  }
  expect_recovery(publish(mine_on(*missed[3])), 1s);
}

// A slow clock lets each block in late. By that clock, the block is then nearly two hours early.
TEST_F(Lagging, WhileItTakesOnePeersEarlyBlocksLate) {
  world.relays[1].set_skew(3h);
  const Block& parent = publish(mine());
  const auto ahead_by = [&](const Block& below, Duration lead) -> const Block& {
    return mine({.parent = below.hash, .bytes = 1000, .time = block_time(world.now() + lead)});
  };
  const Block& late = ahead_by(parent, 110min);
  const Block& early = ahead_by(ahead_by(late, 150min), 3h);
  const Interference claim = peers_claim(only(world.relays[1].host()), early.header);
  ASSERT_TRUE(becomes(node, Status::stale, 7s));
  publish(late);
  EXPECT_FALSE(becomes(node, Status::fresh, 3s));
  expect_recovery(publish(mine_on(late)), 1s);
}

TEST_F(Lagging, ByOneUnlinkedTipOnlyForSixBlocksThoughEveryPeerShowsIt) {
  const Block* tip = &publish(mine());
  const Block& unlinked =
      mine({.parent = mine_on(*tip).hash, .bytes = 1000, .time = block_time(world.now() + 1000h)});
  Interference claim = peers_claim(relays(), unlinked.header);
  for (int made = 0; made < 6; ++made) {
    EXPECT_TRUE(becomes(node, Status::stale, 7s));
    tip = &publish(mine_on(*tip));
  }
  EXPECT_TRUE(arrives(*tip, 1s));
  EXPECT_TRUE(becomes(node, Status::isolated, 3s));  // As if they had fallen silent.
  EXPECT_FALSE(world.run_until([&] { return !relay.report().behind_because.empty(); }, 8s));
  claim.lift();
  expect_recovery(*tip, 1s);
}

// Honest peers whose headers do not get through, while a branch with less work grows here.
TEST_F(Lagging, NoRunOfOwnBlocksMakesAClientFreshWhileAllPeersAreAhead) {
  const Block* tip = &publish(mine());
  const Hosts here = only(relay.host());
  const Interference pool_is_away = separate(only(pool.host()), here);
  const auto only_heartbeats = [](Packet& packet) {
    return wire::type_of(packet.bytes) == wire::Type::heartbeat;
  };
  const Interference narrow =
      apply(both_ways({relays() & ~here, here, Harm::severs, only_heartbeats}));
  for (const Block* block : world.blocks.mine_branch(*tip, 20)) {
    pool.submit(*block);
    ASSERT_TRUE(world.run_until([&] { return saved(*block); }, 5s));
  }
  ASSERT_TRUE(becomes(node, Status::stale, 7s));
  for (int made = 0; made < 15; ++made) {
    tip = &mine_on(*tip);
    node.submit(*tip);
    EXPECT_FALSE(becomes(node, Status::fresh, 3s)) << made;
    EXPECT_TRUE(relay.holds(*tip));
  }
}

TEST_F(Lagging, NotByOnePeerWithABlockFromTheFuture) {
  for (int made = 0; made < 6; ++made)
    publish(mine({.bytes = 1000, .time = block_time(world.now() + 5min + made * 1s)}));
  const Block& early = mine({.bytes = 1000, .time = block_time(world.now() + 5h)});
  const Interference lies = peers_claim(only(world.relays[1].host()), early.header);
  expect_never_behind();
}

TEST_F(Lagging, NotByAClaimOfWorkEvenIfEveryPeerMakesIt) {
  ledger::Header no_work = mine().header;
  while (ledger::has_claimed_work(no_work, no_work.hash(), world.roster->chain)) ++no_work.nonce;
  for (const ledger::Header& header : {no_work, world.roster->chain.genesis}) {
    const Interference lies = peers_claim(relays(), header);
    expect_never_behind();
  }
}

TEST_F(Lagging, NotByOnePeerThatWithholdsARealBlock) {
  const Interference lies = peers_claim(only(world.relays[1].host()), mine().header);
  expect_never_behind();
}

TEST_F(Lagging, OnlyForAMomentByOnePeerThatWithholdsARealBlockAfterACut) {
  const Interference lies = peers_claim(only(1), mine().header);
  Interference outage = separate(only(0), only(1));
  world.run_for(1s);
  outage.lift();
  EXPECT_FALSE(world.run_until([&] { return node.status() != Status::fresh; }, 3s));
  expect_never_behind();
}

TEST_F(Lagging, StrayHeartbeatsVouchForNoTipThatThePeersHavePassed) {
  const Interference hiding = overflow(only(2), 30);
  EXPECT_FALSE(world.run_until([&] { return node.status() != Status::fresh; }, 20s));
  const Interference other = overflow(only(1), 5);
  const Interference away = separate(only(pool.host()), only(0));
  world.run_for(10s);
  save_elsewhere();
  world.run_for(6s);
  EXPECT_FALSE(becomes(node, Status::fresh, 50s));
}

TEST_F(Lagging, OneBarelyHeardPeerDoesNotSpoilALossyPathToAnother) {
  const Interference hiding = overflow(only(2), 30);
  const Interference lossy = apply({heavy_loss(world, only(1), only(0), 0.47)});
  EXPECT_FALSE(world.run_until([&] { return node.status() != Status::fresh; }, 60s));
}

TEST_F(Lagging, NotByADeafPeerThatHasAnnouncedNothingSinceItsStart) {
  world.relay(2).kill();
  const Interference deaf = apply({cut(only(0) | only(1), only(2))});
  world.relay(2).start();
  world.run_for(3s);
  const Block& block = mine();
  pool.submit(block, {.first = {2}, .only_first = true});
  EXPECT_FALSE(world.run_until([&] { return node.status() != Status::fresh; }, 15s));
}

// A herd keeps a long queue at relay 0's port, so it cannot tell who loses relay 1's block.
class LaggingUnderStrain : public Lagging {
 protected:
  LaggingUnderStrain() : Lagging({.block_bytes = 200'000, .relay_uplink_mbit = 10}) {}

  // The checker does not see the queue, so it would have the clients stay fresh.
  void TearDown() override {
    for (const Violation& violation : world.observer.violations())
      EXPECT_NE(violation.severity, Severity::wrong_answer) << violation;
  }
};

TEST_F(LaggingUnderStrain, ARelayStaysBehindAPeerThatItHearsWellAgain) {
  Hosts herd;
  for (int count = 0; count < 12; ++count) herd.set(world.add_client().host());
  const Interference captive = separate(herd, only(1) | only(2));
  world.start_all();
  world.run_for(6s);
  publish(mine({.bytes = 200'000}));
  const Interference lies = peers_claim(only(1), mine().header);
  Interference outage = separate(only(0), only(1));
  world.run_for(1s);
  outage.lift();
  const auto is_behind = [&] { return !relay.report().behind_because.empty(); };
  ASSERT_TRUE(world.run_until(is_behind, 2s));
  EXPECT_FALSE(world.run_until(std::not_fn(is_behind), 5s));
  EXPECT_EQ(node.status(), Status::stale);
  EXPECT_TRUE(becomes(node, Status::fresh, 10s)) << "The strain is over, so the peer withholds.";
}

class LaggingOfFive : public Lagging {
 protected:
  LaggingOfFive() : Lagging({.relays = 5, .block_bytes = kBlockBytes}) {}
};

TEST_F(LaggingOfFive, StrayHeartbeatsMakeUpNoHalfWhileTwoPeersMayHideABlock) {
  const Interference away = separate(only(node.host()), only(3) | only(4));
  const Interference hiding = overflow(only(3) | only(4), 30);
  EXPECT_FALSE(world.run_until([&] { return node.status() != Status::fresh; }, 20s));
  const Interference others = overflow(only(1) | only(2), 5);
  EXPECT_TRUE(becomes(node, Status::isolated, 6s));
}

// Relay 0's port drops five heartbeats in a row from each peer now and then, and soon all of relay
// 1's.
TEST_F(LaggingOfFive, ASilentHolderIsNotTakenForDeadWhileMostHeartbeatsAreLost) {
  const Interference away = separate(only(node.host()), only(3) | only(4));
  const auto breaks = [this](Packet&) { return world.now() % 2s > 750ms; };
  const Interference port = apply({{only(2) | only(3) | only(4), only(0), Harm::impairs, breaks},
                                   block_bodies(only(1) | only(pool.host()), ~only(1))});
  world.run_for(5s);
  pool.submit(mine(), {.first = {1}, .only_first = true});
  world.run_for(500ms);
  const Interference silence = apply({cut(only(1), only(0))});
  world.run_for(5s);
  EXPECT_FALSE(becomes(node, Status::fresh, 6s));
  EXPECT_TRUE(becomes(node, Status::fresh, 6s));
}

// Relay 1's port drops all that it sends relay 0 and the node. The other relays hear a little.
TEST_F(LaggingOfFive, ARelayLearnsOfABlockThatOnlyItsPeersHaveSeen) {
  const Interference away = separate(only(node.host()), only(3) | only(4));
  const Interference faint = overflow(only(1), 5);
  const Interference port =
      apply({cut(only(1), only(0)), block_bodies(only(pool.host()), ~only(1))});
  world.run_for(15s);
  pool.submit(mine(), {.first = {1}, .only_first = true});
  world.run_for(6s);
  EXPECT_NE(node.status(), Status::fresh);
}

// The same, while relay 2 is as faint, and claims far more work than the holder has.
TEST_F(LaggingOfFive, AFaintLiarHidesNoFaintHolder) {
  const Interference away = separate(only(node.host()), only(3) | only(4));
  const Interference faint = overflow(only(1) | only(2), 5);
  const Interference lies = peers_claim(only(2), publish(mine()).header, relays());
  const Interference port =
      apply({cut(only(1), only(0)), block_bodies(only(pool.host()), ~only(1))});
  world.run_for(15s);
  pool.submit(mine(), {.first = {1}, .only_first = true});
  world.run_for(6s);
  EXPECT_NE(node.status(), Status::fresh);
}

// A port that counts packets passes the first of each round of heartbeats, which is relay 0's.
TEST_F(LaggingOfFive, AHolderThatOnlyOneRelayHearsWellIsNotTakenForALiar) {
  const Interference away = separate(only(node.host()), only(3) | only(4));
  const auto thin = [this](Packet& packet) {
    return wire::type_of(packet.bytes) == wire::Type::heartbeat &&
           (packet.to == 0 || world.now() % 900ms < 150ms);
  };
  const Interference port =
      apply({{only(1), relays(), Harm::impairs, thin}, block_bodies(only(pool.host()), ~only(1))});
  world.run_for(5s);
  pool.submit(mine(), {.first = {1}, .only_first = true});
  world.run_for(5900ms);
  EXPECT_EQ(node.status(), Status::stale);
}

// Only relay 4 hears the holder, and its own port passes one datagram in each round.
TEST_F(LaggingOfFive, ARelayWhosePortOverflowsTellsEachPeerInTurn) {
  const Interference away = separate(only(node.host()), only(3) | only(4));
  const auto first_of_round = [this, last = Time{}](Packet& packet) mutable {
    const auto type = wire::type_of(packet.bytes);
    return (type == wire::Type::heartbeat || type == slowpath::Hearsay::kType) &&
           std::exchange(last, world.now()) != world.now();
  };
  const Interference faint = overflow(only(1), 5);
  const Interference ports = apply({cut(only(1), relays() & ~only(4)),
                                    {only(4), relays(), Harm::impairs, first_of_round},
                                    block_bodies(only(pool.host()), ~only(1))});
  world.run_for(15s);
  pool.submit(mine(), {.first = {1}, .only_first = true});
  world.run_for(2500ms);
  for (const size_t told : {0, 2, 3}) EXPECT_NE(world.relay(told).report().behind_because, "");
}

TEST_F(LaggingOfFive, AHoldersAnnouncementsTellWhatNoHeartbeatDoes) {
  const Interference away = separate(only(node.host()), only(3) | only(4));
  const auto only_notices = [](Packet& packet) {
    return wire::type_of(packet.bytes) == wire::Type::notice;
  };
  const Interference port = apply({{only(1), relays(), Harm::impairs, only_notices},
                                   block_bodies(only(pool.host()), ~only(1))});
  pool.submit(mine(), {.first = {1}, .only_first = true});
  ASSERT_TRUE(falls_behind(2s));
}

// Its last heartbeat names a block. What the others repeat of that must not outlast their own
// doubt.
TEST_F(LaggingOfFive, HearsayOfADeadHolderMakesNoClientStale) {
  const Interference away = separate(only(node.host()), only(3) | only(4));
  const Interference last_words = peers_claim(only(1), mine().header, relays());
  world.run_for(300ms);
  world.relay(1).kill();
  EXPECT_FALSE(falls_behind(1s));
  world.run_for(3200ms);
  expect_never_behind();
}

TEST_F(Lagging, ByHearsayOnlyOfATipWithRealWorkThatItCouldTake) {
  const Block& parent = publish(mine());
  const Block& real = mine_on(parent);
  ledger::Header no_work = real.header;
  while (ledger::has_claimed_work(no_work, no_work.hash(), world.roster->chain)) ++no_work.nonce;
  const Block& early =
      mine({.parent = parent.hash, .bytes = 1000, .time = block_time(world.now() + 5h)});
  for (const auto& header : {no_work, parent.header, early.header}) {
    const Interference lies = tell(header);
    expect_never_behind();
  }
  const Interference lies = tell(real.header);
  EXPECT_TRUE(falls_behind(1s));
  expect_recovery(publish(mine_on(parent)), 1s);
}

TEST_F(Lagging, OnlyForAMomentByHearsayThatIsReplayed) {
  const Interference replays = tell(mine().header, true);
  EXPECT_TRUE(falls_behind(1s));
  world.run_for(slowpath::kHearsayLife + 200ms);
  expect_never_behind();
}

// A faint holder can gain two blocks while nothing is heard of it.
TEST_F(Lagging, ByHearsayOfAnUnlinkedTipForOneBlockHoweverElseItIsShown) {
  const Block* tip = &publish(mine());
  const auto unlinked = [&](Duration lead) {
    return mine({.parent = mine_on(*tip).hash, .time = block_time(world.now() + lead)}).header;
  };
  const ledger::Header told_first = unlinked(1min);
  Interference hearsay = tell(told_first);
  EXPECT_TRUE(falls_behind(1s));
  world.run_for(1500ms);  // Headers have whole seconds, and only a newer block uses a credit up.
  tip = &publish(mine_on(*tip));
  Interference claim = peers_claim(only(1), told_first);
  world.run_for(200ms);
  expect_never_behind();
  hearsay.lift();
  claim.lift();

  const ledger::Header claimed_first = unlinked(2min);
  const Interference next_claim = peers_claim(only(1), claimed_first);
  EXPECT_TRUE(falls_behind(3s));
  publish(mine_on(*tip));
  const Interference next_hearsay = tell(claimed_first);
  world.run_for(200ms);
  expect_never_behind();
}

// Its clients count P8's 6 s from the age that it gives the block.
TEST_F(Lagging, AFaintHoldersBlockIsAsOldAsItsLastWordWithoutIt) {
  const Block& block = mine();
  const Interference only_there = apply({block_bodies(only(pool.host()), ~only(1))});
  Interference port = apply({cut(only(1), relays())});
  pool.submit(block, {.first = {1}, .only_first = true});
  world.run_for(1500ms);
  const Recording told = record(world, only(0), only(node.host()));
  Interference slow = overflow(only(1), 1);
  port.lift();
  world.run_for(500ms);
  slow.lift();
  ASSERT_TRUE(arrives(block, 2s));
  std::set<Duration> ages;
  for (const Packet& packet : *told) {
    const auto said = announcement_in(packet);
    if (said && said->holdings.work == block.work) ages.insert(said->tip_age());
  }
  EXPECT_THAT(ages,
              testing::AllOf(testing::Not(testing::IsEmpty()), testing::Each(testing::Gt(2s))));
}

TEST_F(Lagging, WhenTheBlocksOfMostPeersNeverArriveAndItStillServesItsOwn) {
  const ledger::Hash parent = relay.report().tip;
  const Interference lies = peers_claim(relays(), mine().header);
  expect_behind("have not arrived");
  publish(mine({.parent = parent, .bytes = 1000}));
}

}  // namespace
}  // namespace tessera::sim
