// A client knows when it is cut off, whatever it is shown, and recovers by itself.
#include "attacks/chain_story.h"
#include "client/freshness.h"

namespace tessera::sim {
namespace {

class Staleness : public Story {
 protected:
  void goes_stale_and_recovers(const std::vector<Tap>& taps) {
    auto attack = apply(taps);
    EXPECT_TRUE(becomes(node, Status::stale, kStaleDeadline));
    EXPECT_FALSE(world.run_until([&] { return node.status() != Status::stale; }, 30s));
    attack.lift();
    EXPECT_TRUE(becomes(node, Status::fresh, 3s));
  }
  Hosts victim() const { return only(node.host()); }
};

TEST_F(Staleness, AQuietSpellIsNotStale) {
  EXPECT_FALSE(world.run_until([&] { return node.status() != Status::fresh; }, 2min));
}

TEST_F(Staleness, NoticesOfARelayThatNoPollReachesAreNews) {
  for (const size_t far : {1, 2}) world.network.link(node.host(), far).delay = 60ms;
  world.run_for(10s);
  const auto hijack = apply({cut(victim(), only(0)), block_bodies(only(0), victim())});
  world.run_for(7s);
  pool.submit(mine(), {.first = {0}});
  EXPECT_FALSE(world.run_until([&] { return node.status() != Status::fresh; }, 5s));
}

// All that relay 2 sends the node is lost from now on. The others tell of its block 4 s later.
TEST_F(Staleness, ABlockIsAsOldAsASilentRelaysLastAnswer) {
  const auto starved = apply({block_bodies(relays(), victim())});
  auto slow_mesh = apply({block_bodies(only(2) | only(pool.host()), ~only(2))});
  const auto overflow = apply({{only(2), victim(), Harm::none, [](Packet&) { return false; }}});
  pool.submit(mine(), {.first = {2}, .only_first = true});
  world.run_for(4s);
  slow_mesh.lift();
  world.run_for(2s);
  EXPECT_EQ(node.status(), Status::stale);
  EXPECT_EQ(node.client().diagnosis()->reason, client::Reason::block_overdue);
}

TEST(LateNotices, TellTheirTipsPresentAge) {
  World world(traced({.relays = 2, .relay_uplink_mbit = 0.3}));
  ClientHost& pool = world.add_client({.pool_key = 0});
  for (int count = 0; count < 60; ++count) world.add_client();
  world.start_all();
  world.run_for(kResyncTime + 15s);
  const Block& block = world.blocks.mine({.bytes = 1000, .time = block_time(world.now())});
  pool.submit(block);
  ASSERT_TRUE(world.run_until([&] { return world.relay(0).holds(block); }, 2s));
  const Time held = world.now();
  Duration latest{};
  const auto look = [&](const Packet& packet) {
    const auto notice = sealed_message<wire::Notice>(packet);
    const auto said = notice ? wire::peek<wire::Announcement>(notice->announcement) : std::nullopt;
    if (said && said->holdings.tip.header == block.header) {
      latest = world.now() - held;
      EXPECT_GE(said->tip_age() + wire::kRefreshDue, latest);
    }
    return true;
  };
  const Interference tap(world.network, {{only(0), ~world.relay_hosts(), Harm::none, look}});
  world.run_for(4s);
  EXPECT_GT(latest, 1s);
}

// The checker does not see a port's drops, so it finds deadlines missed that nobody could meet.
class OverflowingPort : public Staleness {
 protected:
  void TearDown() override {
    for (const Violation& violation : world.observer.violations())
      EXPECT_NE(violation.severity, Severity::wrong_answer) << violation;
  }
};

// Relay 2's port lets out one heartbeat in five, and nothing else.
TEST_F(OverflowingPort, RelaysDoNotVouchForATipThatABarelyHeardPeerHasPassed) {
  const auto thin = [sent = std::array<int, 2>()](Packet& packet) mutable {
    return wire::type_of(packet.bytes) == wire::Type::heartbeat && ++sent.at(packet.to) % 5 == 0;
  };
  const auto overflow = apply({{only(2), ~only(pool.host()), Harm::none, thin},
                               block_bodies(only(2) | only(pool.host()), only(0) | only(1))});
  pool.submit(mine(), {.first = {2}, .only_first = true});
  EXPECT_TRUE(becomes(node, Status::stale, 6s));
  EXPECT_FALSE(becomes(node, Status::fresh, 20s));
}

TEST_F(OverflowingPort, ANodeThatHasTheBlockOfABarelyHeardRelayStaysFresh) {
  const auto thin = [sent = std::array<int, 2>()](Packet& packet) mutable {
    return wire::type_of(packet.bytes) == wire::Type::heartbeat && ++sent.at(packet.to) % 5 == 0;
  };
  const auto overflow = apply({{only(2), only(0) | only(1), Harm::none, thin},
                               block_bodies(~(only(0) | only(1)), only(0) | only(1))});
  const Block& block = mine();
  pool.submit(block, {.first = {2}, .only_first = true});
  ASSERT_TRUE(world.run_until([&] { return node.holds(block); }, 5s));
  const auto away = separate(only(2), victim());
  world.run_for(6s);
  EXPECT_TRUE(becomes(node, Status::fresh, 6s));
  EXPECT_FALSE(world.run_until([&] { return node.status() != Status::fresh; }, 20s));
  pool.submit(mine(), {.first = {2}, .only_first = true});
  EXPECT_TRUE(becomes(node, Status::stale, 6s));
  EXPECT_FALSE(becomes(node, Status::fresh, 20s));
}

class BehindAServer : public ChainStory {
 protected:
  BehindAServer() : ChainStory(1) {}
};

// Relays 0 and 1 cannot store the block, and say so in their attestations.
TEST_F(BehindAServer, RelaysThatAreBehindVouchOnlyForANodeThatHasWhatTheyLack) {
  for (const size_t relay : {0, 1}) world.relay(relay).fill_disk(0);
  const Block& block = mine();
  pool.submit(block);
  ASSERT_TRUE(world.run_until([&] { return node.holds(block); }, 5s));
  const auto hijacked = separate(only(node.host()), relays() | only(pool.host()));
  const auto away = separate(only(servers[0]->host()), only(2));
  world.run_for(6s);
  EXPECT_TRUE(becomes(node, Status::fresh, 6s));
  EXPECT_FALSE(world.run_until([&] { return node.status() != Status::fresh; }, 20s));
  pool.submit(mine());
  EXPECT_TRUE(becomes(node, Status::stale, 6s));
  EXPECT_FALSE(becomes(node, Status::fresh, 20s));
}

// The node hears relay 0's answers and none of its notices, so the server is the first to tell.
TEST_F(BehindAServer, ARelayThatHasJustFallenSilentMakesNoForwardedBlockOld) {
  world.network.set_line(node.host(), {.down_mbit = 1});
  for (const RelayHost& relay : world.relays)
    world.network.link(node.host(), relay.host()).delay = 150ms;
  const auto no_notices = apply({{relays(), only(node.host()), Harm::none, [](Packet& packet) {
                                    return wire::type_of(packet.bytes) != wire::Type::notice;
                                  }}});
  world.run_for(10s);
  const auto hijack = separate(only(node.host()), only(1) | only(2));
  for (int second = 0; second < 14; ++second) {
    pool.submit(mine());
    EXPECT_FALSE(world.run_until([&] { return node.status() != Status::fresh; }, 1s)) << second;
  }
}

// Relay 0 announces less than it did. Its old word, that it hears its peers, comes just before the
// answer `unchanged`, which is about the new one.
TEST_F(Staleness, AnAnswerConfirmsNoOlderAnnouncementThatCameAfterItsPoll) {
  std::optional<Packet> old;
  const auto copy_down = [&](Packet& packet) {
    const auto reply = sealed_message<wire::PollReply>(packet);
    if (reply && reply->state == wire::PollReply::State::changed) old = packet;
    return true;
  };
  auto copying = apply({{only(0), victim(), Harm::none, copy_down}});
  const auto no_notices = apply({{only(0), victim(), Harm::impairs, [](Packet& packet) {
                                    return wire::type_of(packet.bytes) != wire::Type::notice;
                                  }}});
  const auto lies = apply({lying_relay(world, 0, Lie::old_tip)});
  publish(mine());
  world.run_for(6s);
  copying.lift();
  ASSERT_TRUE(old);
  const auto comes_first = [&](Packet& packet) {
    if (wire::type_of(packet.bytes) == wire::Type::poll) world.network.inject(*old, 1us);
    return true;
  };
  const auto alone = separate(only(0) | victim(), only(1) | only(2));
  ASSERT_TRUE(becomes(node, Status::isolated, 8s));
  world.run_for(5s);
  const auto delayed = apply({{victim(), only(0), Harm::impairs, comes_first}});
  EXPECT_FALSE(becomes(node, Status::fresh, 10s));
}

TEST_F(Staleness, ARelayThatIsLongDeadMakesNoBlockOld) {
  world.relay(2).kill();
  world.run_for(12s);
  pool.submit(mine());
  EXPECT_FALSE(world.run_until([&] { return node.status() != Status::fresh; }, 5s));
}

TEST_F(Staleness, ARelayThatHasJustFallenSilentMakesNoNewBlockOld) {
  // Each body then comes a moment after its announcement.
  world.network.set_line(node.host(), {.down_mbit = 3});
  const auto hijack = apply({cut(only(2), victim())});
  for (int second = 0; second < 14; ++second) {
    pool.submit(mine());
    EXPECT_FALSE(world.run_until([&] { return node.status() != Status::fresh; }, 1s)) << second;
  }
}

TEST_F(Staleness, AReorganisationFromBelowAClientsStartIsNoReasonForIt) {
  const Block* branch = &publish(mine());
  for (int count = 0; count < 5; ++count) publish(mine());
  ClientHost& joiner = world.add_client();
  joiner.start();
  ASSERT_TRUE(becomes(joiner, Status::fresh, 6s));
  for (int count = 0; count < 6; ++count) pool.submit(*(branch = &mine({.parent = branch->hash})));
  EXPECT_FALSE(world.run_until([&] { return joiner.status() != Status::fresh; }, 5s));
  EXPECT_EQ(joiner.tip(), branch);
}

// One relay announces a block that nobody else gets.
class LoneBlock : public Staleness {
 protected:
  void SetUp() override {
    Staleness::SetUp();
    ASSERT_TRUE(becomes(hider, Status::fresh, 6s));
  }
  void expect_all_become(Status status, Duration limit) {
    const auto all_are = [&] { return node.status() == status && hider.status() == status; };
    world.run_for(limit);
    EXPECT_FALSE(world.run_until(std::not_fn(all_are), 30s));
  }
  const Block& give_to_relay_2_alone() {
    const Block& block = mine();
    pool.submit(block, {.first = {2}, .only_first = true});
    EXPECT_TRUE(world.run_until([&] { return world.relay(2).holds(block); }, 2s));
    pool.stop(false);
    return block;
  }
  bool blames_one_relay() const {
    return node.client().diagnosis()->reason == client::Reason::claimed_by_one_relay;
  }
  Interference keep_bodies_at_relay_2() {
    return apply({block_bodies(only(2) | only(pool.host()), ~only(2))});
  }

  ClientHost& hider = world.add_client({.pool_key = 1, .hidden_addresses = 1});
};

TEST_F(LoneBlock, ThatItsRelayNeverHadKeepsNobodyStale) {
  const auto lies = apply({lying_relay(world, 2, Lie::withheld_tip)});
  pool.submit(mine());
  expect_all_become(Status::fresh, 6s);
}

TEST_F(LoneBlock, ThatItsRelayNeverHadHidesNoLaterOne) {
  const auto lies = apply({lying_relay(world, 2, Lie::withheld_tip)});
  const Block& tip = publish(mine());
  expect_all_become(Status::fresh, 6s);
  const auto starved = apply({block_bodies(relays(), ~relays())});
  pool.submit(mine_on(tip));
  expect_all_become(Status::stale, kStaleDeadline);
}

TEST_F(LoneBlock, ThatItsRelayDeniesAndStillAnnouncesKeepsNobodyStale) {
  const auto heed_no_witness = [forger = Forger(world)](Packet& packet) mutable {
    auto upkeep = sealed_message<wire::Upkeep>(packet);
    if (!upkeep) return true;
    upkeep->poll.heard_work = {};
    return forger.reseal(packet, wire::Type::poll, encoded(*upkeep));
  };
  const auto lies = apply({lying_relay(world, 2, Lie::withheld_tip),
                           {~relays(), only(2), Harm::none, heed_no_witness}});
  pool.submit(mine());
  expect_all_become(Status::fresh, 6s);
}

// An honest relay on a narrow path looks the same as one that withholds.
TEST_F(LoneBlock, CountsWhileItsRelayHasItAndNoLonger) {
  auto narrow = keep_bodies_at_relay_2();
  give_to_relay_2_alone();
  expect_all_become(Status::stale, 6s);
  world.relay(2).harm_disk(DiskFault::old);
  narrow.lift();
  world.relay(2).start();
  expect_all_become(Status::fresh, 6s);
}

TEST_F(LoneBlock, ThatNeverComesIsCalledOneRelaysClaimAtOnce) {
  const auto narrow = keep_bodies_at_relay_2();
  give_to_relay_2_alone();
  ASSERT_TRUE(becomes(node, Status::stale, 6s));
  EXPECT_FALSE(world.run_until([&] { return !blames_one_relay(); }, 30s));
}

TEST_F(LoneBlock, ThatIsLostWhileARelayIsDeadIsCalledOneRelaysClaim) {
  world.relay(1).kill();
  const auto narrow = keep_bodies_at_relay_2();
  give_to_relay_2_alone();
  ASSERT_TRUE(becomes(node, Status::stale, 6s));
  world.relay(2).harm_disk(DiskFault::old);
  world.relay(2).start();
  EXPECT_FALSE(world.run_until([&] { return !blames_one_relay(); }, 30s));
}

TEST_F(LoneBlock, IsNoLongerOneRelaysClaimOnceAnotherAnnouncesIt) {
  const auto starved = apply({block_bodies(relays(), victim())});
  auto narrow = keep_bodies_at_relay_2();
  give_to_relay_2_alone();
  ASSERT_TRUE(world.run_until([&] { return blames_one_relay(); }, 6s));
  narrow.lift();
  EXPECT_TRUE(world.run_until([&] { return !blames_one_relay(); }, 5s));
  EXPECT_EQ(node.status(), Status::stale);
}

// The others' last word is from before the mesh had its 2 s, or from before it was mended.
class LoneAtFirst : public LoneBlock, public testing::WithParamInterface<int> {};

TEST_P(LoneAtFirst, IsNoClaimOfOneRelayByAnOutdatedWord) {
  for (const size_t far : {1, 2}) world.network.link(node.host(), far).delay = 60ms;
  world.run_for(10s);
  const auto starved = apply({block_bodies(relays(), victim())});
  auto narrow = keep_bodies_at_relay_2();
  const Block& block = give_to_relay_2_alone();
  world.run_for(GetParam() * 1ms);
  const auto away = separate(victim(), only(0) | only(1));
  narrow.lift();
  if (GetParam() > 2000) world.run_for(6s);
  EXPECT_FALSE(world.run_until([&] { return blames_one_relay(); }, 10s));
  EXPECT_TRUE(world.relay(0).holds(block) && world.relay(1).holds(block));
  EXPECT_EQ(node.status(), Status::stale);
}
INSTANTIATE_TEST_SUITE_P(Ms, LoneAtFirst, testing::Values(1200, 1800, 5000));

TEST_F(LoneBlock, ThatItsRelayHasLostKeepsNobodyStaleWhoMissesAnother) {
  const auto hijack = separate(only(1), ~relays());
  auto narrow = keep_bodies_at_relay_2();
  give_to_relay_2_alone();
  expect_all_become(Status::stale, 6s);
  world.relay(2).harm_disk(DiskFault::old);
  narrow.lift();
  world.relay(2).start();
  expect_all_become(Status::fresh, 6s);
}

TEST_F(LoneBlock, ThatItsRelayHasLostCountsWhileAnotherSignsForIt) {
  const auto hijack = separate(only(1), ~relays());
  const auto narrow = apply({block_bodies(~Hosts{}, ~(only(1) | only(2)))});
  const Block& block = give_to_relay_2_alone();
  world.run_for(4s);
  ASSERT_TRUE(world.relay(1).holds(block));
  const auto kept = apply({block_bodies(only(1), only(2))});
  world.relay(2).harm_disk(DiskFault::old);
  world.relay(2).start();
  expect_all_become(Status::stale, 2s);
}

TEST_F(LoneBlock, ThatItsRelayHasLostCountsWhileAnotherMayHaveIt) {
  const auto hijack = separate(only(1), ~relays());
  const auto narrow = apply({block_bodies(~Hosts{}, ~(only(1) | only(2)))});
  const Block& block = give_to_relay_2_alone();
  world.run_for(4s);
  ASSERT_TRUE(world.relay(1).holds(block));
  const auto split = separate(only(1), relays());
  world.relay(2).harm_disk(DiskFault::old);
  world.relay(2).start();
  expect_all_become(Status::stale, 2s);
}

// Relay 1 is dead, so nothing but the roster speaks against the block.
TEST_F(LoneBlock, OfARelayThatLeavesTheRosterKeepsNobodyStale) {
  world.relay(1).kill();
  const auto lies = apply({lying_relay(world, 0, Lie::withheld_tip)});
  const Block& tip = publish(mine());
  expect_all_become(Status::stale, 6s);
  wire::Roster roster = *world.roster;
  roster.relays.erase(roster.relays.begin());
  for (ClientHost* client : {&node, &hider}) client->set_roster(roster);
  expect_all_become(Status::fresh, 6s);
  publish(mine_on(tip));
}

// The node polls relay 2 seldom, and its notices are lost. The other relays hear it, but never get
// its block.
class SeldomPolled : public Staleness, public testing::WithParamInterface<int> {};

TEST_P(SeldomPolled, ARelaysBlockIsNotTakenForNewWhenItIsHeardLate) {
  world.network.link(node.host(), 2).delay = 100ms;
  world.run_for(10s + GetParam() * 500ms);
  const auto attack = apply({block_bodies(only(2) | only(pool.host()), ~only(2)),
                             {only(2), victim(), Harm::none, [](Packet& packet) {
                                return wire::type_of(packet.bytes) != wire::Type::notice;
                              }}});
  pool.submit(mine(), {.first = {2}, .only_first = true});
  EXPECT_TRUE(becomes(node, Status::stale, 6s));
  EXPECT_EQ(node.client().diagnosis()->reason, client::Reason::claimed_by_one_relay);
}

// All word of the block is lost for 4 s. The other relays then get it too, but the node never does.
TEST_P(SeldomPolled, NorWhenTheOthersAnnounceItRightAfterPollsWereLost) {
  world.network.link(node.host(), 2).delay = 100ms;
  world.run_for(10s + GetParam() * 500ms);
  const auto starved = apply({block_bodies(relays(), victim())});
  auto slow_mesh = apply({block_bodies(only(2) | only(pool.host()), ~only(2))});
  auto overflow = apply({{only(2), victim(), Harm::none, [](Packet&) { return false; }}});
  const Block& block = mine();
  const Time due = world.now() + 6s;
  pool.submit(block, {.first = {2}, .only_first = true});
  world.run_for(4s);
  overflow.lift();
  ASSERT_TRUE(world.run_until(
      [&] { return node.client().relays(node.clock.now())[2].held_tip == block.hash; }, 2s));
  slow_mesh.lift();
  world.run_for(due - world.now());
  EXPECT_EQ(node.status(), Status::stale);
}

// The others tell of the block 3 s late. Relay 2's first word, by a notice or an answer, is then of
// a second one.
TEST_P(SeldomPolled, NorWhenItsFirstWordIsOfALaterBlock) {
  const bool by_notice = GetParam() % 2 == 0;
  if (!by_notice) world.network.link(node.host(), 2).delay = 100ms;
  for (const size_t far : {0, 1}) world.network.link(node.host(), far).delay = 40ms;
  world.run_for(10s + GetParam() * 500ms);
  const auto starved = apply({block_bodies(relays(), victim())});
  auto slow_mesh = apply({block_bodies(only(2) | only(pool.host()), ~only(2))});
  auto overflow = apply({{only(2), victim(), Harm::none, [](Packet&) { return false; }}});
  const Block& block = mine();
  const Time due = world.now() + 6s;
  pool.submit(block, {.first = {2}, .only_first = true});
  world.run_for(3s);
  slow_mesh.lift();
  ASSERT_TRUE(world.run_until(
      [&] { return node.client().relays(node.clock.now())[0].held_tip == block.hash; }, 2s));
  overflow.lift();
  pool.submit(mine(), {.first = {2}, .only_first = true});
  world.run_for(due - world.now());
  EXPECT_EQ(node.status(), Status::stale);
}

// Its notice is held up on the way for 3 s, in which all else that it sends the node is lost.
TEST_P(SeldomPolled, NorWhenItsNoticeIsHeldUp) {
  world.network.link(node.host(), 2).delay = 100ms;
  world.run_for(10s + GetParam() * 500ms);
  const auto holds_up = [&](Packet& packet) {
    if (wire::type_of(packet.bytes) == wire::Type::notice) world.network.inject(packet, 3s);
    return false;
  };
  const auto starved = apply({block_bodies(relays(), victim())});
  auto slow_mesh = apply({block_bodies(only(2) | only(pool.host()), ~only(2))});
  auto jam = apply({{only(2), victim(), Harm::none, holds_up}});
  pool.submit(mine(), {.first = {2}, .only_first = true});
  world.run_for(3200ms);
  jam.lift();
  slow_mesh.lift();
  world.run_for(2900ms);
  EXPECT_EQ(node.status(), Status::stale);
}
INSTANTIATE_TEST_SUITE_P(Phases, SeldomPolled, testing::Range(0, 6));

// No poll is lost. The others tell of the block 3 s late, and the node never gets it.
TEST_F(Staleness, ASlowMeshMakesNoBlockLookNew) {
  world.network.link(node.host(), 2).delay = 100ms;
  world.run_for(10500ms);
  const auto starved = apply({block_bodies(relays(), victim()),
                              {only(2), victim(), Harm::none, [](Packet& packet) {
                                 return wire::type_of(packet.bytes) != wire::Type::notice;
                               }}});
  auto slow_mesh = apply({block_bodies(only(2) | only(pool.host()), ~only(2))});
  pool.submit(mine(), {.first = {2}, .only_first = true});
  world.run_for(2500ms);
  slow_mesh.lift();
  world.run_for(3600ms);
  EXPECT_EQ(node.status(), Status::stale);
}

// The age of a relay's tip says nothing of the block below it.
TEST_F(Staleness, ANewTipMakesItsParentLookNoNewer) {
  world.network.link(node.host(), 2).delay = 100ms;
  world.run_for(10500ms);
  const auto starved = apply({block_bodies(relays(), victim())});
  auto slow_mesh = apply({block_bodies(only(2) | only(pool.host()), ~only(2)),
                          {only(2), victim(), Harm::none, [](Packet& packet) {
                             return wire::type_of(packet.bytes) != wire::Type::notice;
                           }}});
  pool.submit(mine(), {.first = {2}, .only_first = true});
  world.run_for(2300ms);
  slow_mesh.lift();
  pool.submit(mine(), {.first = {2}, .only_first = true});
  world.run_for(3800ms);
  EXPECT_EQ(node.status(), Status::stale);
}

// The way to the node is open only in the moments after every slow path has stopped. The checker
// takes that for a cut, but the fast paths still pass on what was signed just before.
class StrayAnswers : public Staleness, public testing::WithParamInterface<int> {
 protected:
  void TearDown() override {
    for (const Violation& violation : world.observer.violations())
      EXPECT_THAT(violation.what, testing::ContainsRegex("cut-off client|with no relay that"));
  }
  // Each block is new to the node, so when it got one is when it last heard anything new.
  void watch(Duration span) {
    world.run_until(
        [&] {
          if (std::exchange(heard_, node.tip()) != heard_) heard_at_ = world.now();
          if (node.status() == Status::fresh) last_fresh = world.now();
          if (node.status() != Status::stale)
            longest_trust = std::max<Duration>(longest_trust, world.now() - heard_at_);
          return false;
        },
        span);
  }
  void cut_then_stall(Duration cut_for, bool with_a_block = true) {
    {
      const auto attack = apply({cut(relays(), victim())});
      for (RelayHost& relay : world.relays) relay.resume(Part::slow);
      if (with_a_block) pool.submit(mine({.bytes = 1000}));
      watch(cut_for);
      for (RelayHost& relay : world.relays) relay.pause(Part::slow);
      watch(10ms);
    }
    watch(400ms);
  }

  Duration longest_trust{};
  Time last_fresh{};

 private:
  const Block* heard_ = nullptr;
  Time heard_at_{};
};

// With 590 ms, the cuts can fall between the polls and lose none.
TEST_P(StrayAnswers, PutOffStaleOnlyWhileTheyBringWhatIsNew) {
  for (int spell = 0; spell < 20; ++spell) cut_then_stall(GetParam() * 1ms);
  watch(kStaleDeadline);
  EXPECT_EQ(node.status(), Status::stale);
  EXPECT_LE(longest_trust, kStaleDeadline);
}

// The fast paths' answers get through as before, but no block does.
TEST_P(StrayAnswers, KeepNobodyFreshWithoutABlock) {
  const auto starved = apply({block_bodies(relays(), victim())});
  for (int spell = 0; spell < 8; ++spell) cut_then_stall(GetParam() * 1ms, false);
  const Time due = world.now() + kStaleDeadline;
  for (int spell = 0; spell < 20; ++spell) cut_then_stall(GetParam() * 1ms, spell == 0);
  EXPECT_LE(last_fresh, due);
}
INSTANTIATE_TEST_SUITE_P(Cuts, StrayAnswers, testing::Values(300, 590, 750, 900, 1590, 2500));

// One cause of silence hands over to another, at each phase of the client's polls. The checker
// holds the client to 5 s from the first.
class Handover : public Staleness, public testing::WithParamInterface<int> {
 protected:
  static Duration first_spell() { return 1s + GetParam() * 430ms; }
};

TEST_P(Handover, AFastPathDoesNotVouchForASlowPathThatHasStopped) {
  auto attack = apply({cut(relays(), victim())});
  world.run_for(first_spell());
  for (RelayHost& relay : world.relays) relay.pause(Part::slow);
  world.run_for(10ms);
  attack.lift();
  world.run_for(kStaleDeadline);
  EXPECT_EQ(node.status(), Status::stale);
}

TEST_P(Handover, APollThatWaitedInAStoppedRelayDoesNotPutOffStale) {
  for (RelayHost& relay : world.relays) relay.pause(Part::fast);
  world.run_for(first_spell());
  const auto attack = apply({cut(victim(), relays())});
  for (RelayHost& relay : world.relays) relay.resume(Part::fast);
  world.run_for(kStaleDeadline);
  EXPECT_EQ(node.status(), Status::stale);
}

TEST_P(Handover, AClientStaysFreshWhenOnlyItsNearestRelayStops) {
  for (const RelayHost& relay : world.relays) {
    world.network.link(node.host(), relay.id()).delay = relay.id() == 0 ? 1ms : 150ms;
  }
  world.run_for(10s + first_spell());
  world.relay(0).pause(GetParam() % 2 == 0 ? Part::slow : Part::fast);
  EXPECT_FALSE(world.run_until([&] { return node.status() != Status::fresh; }, 10s));
}
INSTANTIATE_TEST_SUITE_P(AtEachPhase, Handover, testing::Range(0, 12));

TEST_F(Staleness, SlowPathsThatOftenMissARefreshDoNotMakeAClientStale) {
  const auto wavers = [&] { return node.status() != Status::fresh; };
  for (int stall = 0; stall < 50; ++stall) {
    for (RelayHost& relay : world.relays) relay.pause(Part::slow);
    ASSERT_FALSE(world.run_until(wavers, 600ms));
    for (RelayHost& relay : world.relays) relay.resume(Part::slow);
    ASSERT_FALSE(world.run_until(wavers, 830ms));
  }
}

TEST_F(Staleness, FiveLostPollsDoNotMakeAClientWithOneRelayStale) {
  world.network.link(node.host(), 0).delay = 125ms;
  const auto away = separate(victim(), relays() & ~only(0));
  world.run_for(30s);
  int polls = 0;
  const auto loss = apply({{victim(), only(0), Harm::none, [&](Packet& packet) {
                              return wire::type_of(packet.bytes) != wire::Type::poll || ++polls > 5;
                            }}});
  EXPECT_FALSE(world.run_until([&] { return node.status() != Status::fresh; }, 10s));
  EXPECT_LE(polls, 16);  // One a second, the five, and one to confirm.
}

TEST_F(Staleness, ACutInEitherDirectionIsNoticed) {
  goes_stale_and_recovers({cut(relays(), victim())});
  goes_stale_and_recovers({cut(victim(), relays())});
}

TEST_F(Staleness, ReplayedAnswersDoNotKeepAClientFresh) {
  const Recording recording = record(world, relays(), victim());
  publish(mine());
  world.run_for(3s);
  goes_stale_and_recovers({replay(world, relays(), victim(), recording, true)});
}

TEST_F(Staleness, NorDoTheyWhenItsClockIsSetBackToMatchThem) {
  const Recording recording = record(world, relays(), victim());
  world.run_for(20s);
  node.set_skew(-20s);
  goes_stale_and_recovers({replay(world, relays(), victim(), recording, true)});
}

TEST_F(Staleness, NorDoAnswersThatComeTwentySecondsLate) {
  goes_stale_and_recovers({delay(world, relays(), victim())});
}

TEST_F(Staleness, AHeldUpAnswerDoesNotEndAStaleSpell) {
  auto outage = apply({cut(victim(), relays())});
  ASSERT_TRUE(becomes(node, Status::stale, kStaleDeadline));
  // For a moment its polls get through, but wait 2 s to be answered.
  const auto queue = apply({delay(world, relays(), victim(), 2s)});
  outage.lift();
  world.run_for(1200ms);
  const auto next_outage = apply({cut(victim(), relays())});
  EXPECT_FALSE(world.run_until([&] { return node.status() != Status::stale; }, 5s));
}

TEST_F(Staleness, AClientOnAVerySlowPathIsFreshOnceItKnowsTheRoundTrip) {
  auto outage = apply({cut(victim(), relays())});
  ASSERT_TRUE(becomes(node, Status::stale, kStaleDeadline));
  const auto queue = apply({delay(world, relays(), victim(), 1500ms)});
  outage.lift();
  EXPECT_TRUE(becomes(node, Status::fresh, 10s));
}

TEST_F(Staleness, AWrongClockAloneIsNotStale) {
  for (const Duration skew : {Duration(1h), Duration(-1h), Duration(24h * 400)}) {
    node.set_skew(skew);
    world.relay(0).set_skew(-skew);
    EXPECT_FALSE(world.run_until([&] { return node.status() != Status::fresh; }, 10s));
  }
}

TEST_F(Staleness, AnnouncementsWithoutBodiesAreStale) {
  auto attack = apply({block_bodies(relays(), victim())});
  // A new tip every two seconds must not restart the count.
  for (int count = 0; count < 3; ++count) {
    pool.submit(mine());
    world.run_for(1750ms);
  }
  EXPECT_EQ(node.status(), Status::stale);

  attack.lift();
  EXPECT_TRUE(becomes(node, Status::fresh, kClientDeadline));
  EXPECT_EQ(node.tip(), &world.blocks.best());
}

TEST_F(Staleness, TheTimeCountsFromTheRelaysAndNotFromTheNews) {
  const auto attack = apply({block_bodies(relays(), victim())});
  auto gap = apply({cut(relays(), victim())});
  pool.submit(mine());
  world.run_for(2s);
  gap.lift();
  EXPECT_TRUE(becomes(node, Status::stale, kStaleDeadline - 2s));
}

TEST_F(Staleness, AClientThatRestartsFarBehindIsNotFreshUntilItHasCaughtUp) {
  publish(mine());
  node.stop();
  for (int count = 0; count < 10; ++count) publish(mine());
  world.run_for(10s);
  auto attack = apply({block_bodies(relays(), victim())});
  node.start();
  EXPECT_FALSE(becomes(node, Status::fresh, 10s));
  EXPECT_EQ(node.status(), Status::stale);
  attack.lift();
  EXPECT_TRUE(becomes(node, Status::fresh, kClientDeadline));
  EXPECT_EQ(node.tip(), &world.blocks.best());
}

TEST_F(Staleness, ATipDoesNotMakeUpForAnAncestorThatIsLacking) {
  publish(mine());
  node.stop();
  const Block& lacking = publish(mine());
  const Block& tip = publish(mine());
  world.run_for(10s);
  auto attack = apply({{victim(), relays(), Harm::impairs, [&](Packet& packet) {
                          const auto request = sealed_message<wire::Request>(packet);
                          return !request || request->block != lacking.hash;
                        }}});
  node.start();
  EXPECT_FALSE(becomes(node, Status::fresh, 10s));
  EXPECT_EQ(node.tip(), &tip);
  attack.lift();
  EXPECT_TRUE(becomes(node, Status::fresh, kClientDeadline));
}

TEST_F(Staleness, ABlockThatIsSlowButInTimeLeavesAClientFresh) {
  for (int round = 0; round < 8; ++round) {
    auto attack = apply({block_bodies(relays(), victim())});
    const Block& block = mine();
    pool.submit(block);
    const auto wavers = [&] { return node.status() != Status::fresh; };
    EXPECT_FALSE(world.run_until(wavers, 2500ms));
    attack.lift();
    EXPECT_FALSE(world.run_until(wavers, 5s + 130ms));
    EXPECT_EQ(node.tip(), &block);
  }
}

TEST_F(Staleness, AClockThatMakesEveryNewBlockEarlyIsStale) {
  node.set_skew(-5h);
  world.run_for(1s);
  pool.submit(mine());
  EXPECT_TRUE(becomes(node, Status::stale, kStaleDeadline));
}

TEST_F(Staleness, AnnouncementsWithoutHeadersAreStale) {
  auto away = separate(victim(), relays());
  for (const Block* block : world.blocks.mine_branch(world.blocks.best(), 3)) pool.submit(*block);
  world.run_for(500ms);
  const auto no_headers = apply({{relays(), victim(), Harm::impairs, [](Packet& packet) {
                                    return wire::type_of(packet.bytes) != wire::Type::headers;
                                  }}});
  away.lift();
  // Each relay's claim counts against that relay alone, from its next poll.
  EXPECT_TRUE(becomes(node, Status::stale, 1s + kStaleDeadline));
}

TEST_F(Staleness, FastPathsThatOutliveTheirSlowPathsDoNotKeepAClientFresh) {
  for (RelayHost& relay : world.relays) relay.kill(Part::slow);
  EXPECT_TRUE(becomes(node, Status::stale, kStaleDeadline));
}

TEST_F(Staleness, ANewClientGetsATipThoughTheFirstThatItHearsOfNeverComes) {
  const Block& tip = publish(mine());
  ClientHost& joiner = world.add_client();
  world.network.link(joiner.host(), 0).delay = 1ms;
  const auto lies = apply({lying_relay(world, 0, Lie::withheld_tip)});
  joiner.start();
  EXPECT_TRUE(world.run_until([&] { return joiner.tip() == &tip; }, 2s));
}

TEST_F(Staleness, ANewClientWhosePortChangesInTheMiddleOfAJoinIsSoonAdmitted) {
  ClientHost& joiner = world.add_client();
  bool joins = false;
  const auto watch = apply({{only(joiner.host()), relays(), Harm::none, [&](Packet& packet) {
                               joins |= wire::type_of(packet.bytes) == wire::Type::join;
                               return true;
                             }}});
  joiner.start();
  ASSERT_TRUE(world.run_until([&] { return joins; }, 1s));
  joiner.change_port();
  EXPECT_TRUE(becomes(joiner, Status::fresh, 1500ms));
}

TEST_F(Staleness, ReplayedCookiesDoNotMakeAClientFloodItsOwnLink) {
  ClientHost& joiner = world.add_client();
  const Recording recording = record(world, relays(), only(joiner.host()));
  int joins = 0;
  const auto no_joins = apply({{only(joiner.host()), relays(), Harm::impairs, [&](Packet& packet) {
                                  const bool is_join =
                                      wire::type_of(packet.bytes) == wire::Type::join;
                                  joins += is_join;
                                  return !is_join;
                                }}});
  joiner.start();
  world.run_for(15s);  // Cookies change every few seconds.
  joins = 0;
  for (const Packet& old : std::vector(*recording)) {
    world.network.inject(old, 0ms);
    world.run_for(100us);
  }
  EXPECT_LE(joins, world.relays.size());
}

TEST_F(Staleness, AFalseDescriptionOfAHugeBlockDoesNotTakeTheWholeLink) {
  ClientHost& home = world.add_client({.line = {.down_mbit = 5}});
  world.network.link(home.host(), 0).delay = 1ms;
  world.network.link(home.host(), 1).delay = world.network.link(home.host(), 2).delay = 100ms;
  home.start();
  world.run_for(2s);
  const auto lies = apply({lying_relay(world, 0, Lie::huge_size)});
  const Block& block = mine();
  pool.submit(block);
  EXPECT_TRUE(arrives(block, 2s));
}

TEST_F(Staleness, AFalseDescriptionThatCreepsAlongIsNotTheOnlyOneTried) {
  world.network.link(node.host(), 0).delay = 1ms;
  world.network.link(node.host(), 1).delay = world.network.link(node.host(), 2).delay = 150ms;
  world.run_for(3s);
  const auto lies = apply({lying_relay(world, 0, Lie::huge_size)});
  const auto no_data = apply({block_bodies(only(0), victim())});
  // The honest relays' word on the first block is lost, and by their next it is not the tip.
  auto deaf = apply({cut(relays() & ~only(0), victim())});
  const Block& block = mine({.bytes = 10 * kBlockBytes});
  pool.submit(block);
  world.run_for(100ms);
  pool.submit(mine_on(block));
  world.run_for(100ms);
  deaf.lift();
  EXPECT_TRUE(arrives(block, 3s));
}

TEST_F(Staleness, AMomentOfTamperingDoesNotCostAClientItsOnlyRelay) {
  const auto away = separate(victim(), relays() & ~only(0));
  world.run_for(10s);
  const Block& block = mine({.bytes = 10 * kBlockBytes});
  bool spoiled = false;
  const auto once =
      apply({{only(0), victim(), Harm::none, [&](Packet& packet) {
                const bool is_body = wire::type_of(packet.bytes) == wire::Type::data;
                if (is_body && packet.bytes.size() > 1000 && !std::exchange(spoiled, true))
                  packet.bytes[500] ^= 1;
                return true;
              }}});
  pool.submit(block);
  EXPECT_TRUE(arrives(block, 2500ms));
  EXPECT_EQ(node.client().counters().failed_checks, 1);
}

class EightRelays : public Story {
 protected:
  EightRelays() : Story({.relays = 8, .block_bytes = kBlockBytes}) {}
};

class AtEachPhase : public EightRelays, public testing::WithParamInterface<int> {};

// A node polls the other relays less while its nearest says that it hears them.
TEST_P(AtEachPhase, OneHonestRelayIsEnoughThoughItIsTheFarthest) {
  world.network.link(node.host(), 7).delay = 150ms;
  world.run_for(wire::kSubscriptionLife + 10s + GetParam() * 1s);  // It no longer pushes.
  std::vector<Tap> taps;
  taps.reserve(7);
  for (wire::RelayId relay = 0; relay < 7; ++relay)
    taps.push_back(lying_relay(world, relay, Lie::old_tip));
  const auto lies = apply(taps);
  const Block& block = mine();
  pool.submit(block);
  EXPECT_TRUE(arrives(block, kClientDeadline));
}
INSTANTIATE_TEST_SUITE_P(OfItsPolls, AtEachPhase, testing::Range(0, 7));

TEST_F(EightRelays, ANodeThatAloneSawAnAnnouncementStillShowsItInTime) {
  world.network.link(node.host(), 7).delay = 100ms;
  for (int round = 0; round < 6; ++round) {
    world.run_for(5s + round * 450ms);
    world.relay(7).back_up_disk();
    auto alone =
        apply({cut(only(7), relays()), block_bodies(world.client_hosts(), relays() & ~only(7))});
    const Block& block = mine();
    pool.submit(block);
    ASSERT_TRUE(world.run_until([&] { return node.holds(block); }, kClientDeadline));
    pool.stop(false);
    world.relay(7).harm_disk(DiskFault::old);
    alone.lift();
    world.relay(7).start();
    // The checker fails the story if it announces less.
    EXPECT_TRUE(arrives(block, 15s));
    pool.start();
  }
}

class LyingRelay : public Story, public testing::WithParamInterface<size_t> {};

TEST_P(LyingRelay, DoesNotKeepBlocksFromAClientThoughItIsTheNearest) {
  world.network.link(node.host(), 0).delay = 1ms;
  const auto lies = apply({lying_relay(world, 0, Lie(GetParam()))});
  for (int count = 0; count < 4; ++count) {
    world.run_for(2s);
    const Block& block = mine_on(*node.tip());
    pool.submit(block);
    EXPECT_TRUE(arrives(block, 2s));
    world.run_for(100ms);
    EXPECT_EQ(node.tip(), &block);
  }
}
INSTANTIATE_TEST_SUITE_P(EachLie, LyingRelay, testing::Range<size_t>(0, kLies));

// The later tip came by a quicker way, and does not connect without the earlier one.
TEST_F(Staleness, ATipThatWasOvertakenOnItsWayStillEndsFreshness) {
  const Block& held = publish(mine());
  const Block& earlier = mine();
  const Block& later = mine();
  const Instant heard = node.clock.now();
  client::Freshness freshness(node.client().headers(), 2, heard);
  const auto status_at = [&](Instant now) {
    freshness.on_attested(1, {.mark = 1, .tip = held.header, .work = held.work}, now, now);
    freshness.update(held.work, now);
    return freshness.status();
  };
  ASSERT_EQ(status_at(heard), Status::fresh);
  freshness.on_announced(0, later.header, later.work, heard);
  freshness.on_announced(0, earlier.header, earlier.work, heard);
  EXPECT_EQ(status_at(heard + 1s), Status::fresh);
  EXPECT_EQ(status_at(heard + 5s), Status::stale);
}

}  // namespace
}  // namespace tessera::sim
