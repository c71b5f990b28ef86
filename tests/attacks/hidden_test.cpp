// A pool with hidden addresses, whose public one is hijacked.
#include "attacks/story.h"
#include "wire/reach.h"
#include "wire/report.h"

namespace tessera::sim {
namespace {

using client::Route;

class Hidden : public Story {
 protected:
  void SetUp() override {
    Story::SetUp();
    world.run_for(8s);
    ASSERT_THAT(line().neighbours(), testing::Contains(server.serving_port()));
  }

  HiddenLine& line(size_t number = 0) { return hider.hidden[number]; }
  Hosts others() const { return relays() | only(server.host()); }
  Hosts lines() { return only(line(0).host()) | only(line(1).host()); }
  Interference hijack() { return separate(only(hider.host()), others()); }
  size_t exposed() { return line(0).blocks_sent() + line(1).blocks_sent(); }
  bool saves(const Block& block, Duration limit) {
    hider.submit(block);
    return world.run_until([&] { return hider.result(block) != nullptr; }, limit) &&
           hider.result(block)->state == Submitted::saved;
  }

  ClientHost& server = world.add_client({.serves_mbit = 200});
  ClientHost& hider = world.add_client({.pool_key = 1, .hidden_addresses = 2});
};

TEST_F(Hidden, ItLearnsThereAndStaysFresh) {
  auto cut = hijack();
  const auto no_relay = separate(lines(), relays());
  EXPECT_TRUE(world.run_until([&] { return hider.joined().route() == Route::hidden; }, 8s));
  const Block& block = publish(mine());
  EXPECT_EQ(hider.tip(), &block);
  EXPECT_EQ(hider.status(), Status::fresh);
  EXPECT_NE(hider.client().tip().hash, block.hash) << "its public address must not tell of it";

  cut.lift();
  EXPECT_TRUE(world.run_until([&] { return hider.client().tip().hash == block.hash; }, 5s));
  EXPECT_TRUE(world.run_until([&] { return hider.joined().route() == Route::relay; }, 5s));
  const auto deliveries = std::ranges::count_if(world.observer.history(), [&](const auto& record) {
    return record.kind == check::Record::Kind::have && record.block == block.hash;
  });
  EXPECT_EQ(deliveries, world.clients.size());
  EXPECT_EQ(exposed(), 0);
}

TEST_F(Hidden, ItFetchesThePoolsOwnBlockLikeAnyNode) {
  const Block& block = mine();
  hider.learn(miner::loose_transactions(*block.block));
  ASSERT_TRUE(saves(block, 1s));
  world.run_for(10s);
  EXPECT_EQ(exposed(), 0);
  const client::Client& hidden = hider.joined().hidden(0);
  EXPECT_EQ(hidden.tip().hash, block.hash);
  EXPECT_GE(hidden.counters().data_bytes, block.bytes.size());
  EXPECT_NE(hidden.memory().relays[0].ticket->credential.id,
            hider.joined().hidden(1).memory().relays[0].ticket->credential.id);
}

TEST_F(Hidden, ItsReportsDoNotShowThatItStartedWithThePool) {
  world.run_for(20s);
  const auto uptime_of = [&](const Hosts& client) {
    int64_t uptime_ds = 0;
    const auto overhear = [&](Packet& packet) {
      if (wire::type_of(packet.bytes) != wire::Type::poll) return true;
      for (const wire::Rider& rider : wire::riders_of(packet.bytes)) {
        if (rider.type == wire::Report::kType)
          uptime_ds = wire::parse<wire::ReportWithReach>(rider.message).value().report.uptime_ds;
      }
      return true;
    };
    const auto tap = apply({{client, relays(), Harm::none, overhear}});
    EXPECT_TRUE(world.run_until([&] { return uptime_ds != 0; }, wire::kReportPeriod));
    return uptime_ds * 100ms;
  };
  const Duration pools = uptime_of(only(hider.host()));
  EXPECT_GT(std::chrono::abs(uptime_of(only(line().host())) - pools), 1h);
}

TEST_F(Hidden, ABlockLeavesFromThereOnlyAfterAWaitAndTheNextAtOnce) {
  const auto cut = hijack();
  world.run_for(6s);
  const Block& first = mine();
  EXPECT_FALSE(saves(first, 950ms));
  EXPECT_EQ(exposed(), 0);
  EXPECT_TRUE(world.run_until([&] { return hider.result(first) != nullptr; }, 600ms));
  EXPECT_TRUE(saves(mine(), 500ms));
  EXPECT_EQ(line(0).blocks_sent(), 2);
  EXPECT_EQ(line(1).blocks_sent(), 0);

  const auto taken = separate(only(line(0).host()), others());
  world.run_for(6s);
  EXPECT_TRUE(saves(mine(), 4s));
  EXPECT_EQ(line(1).blocks_sent(), 1);
}

TEST_F(Hidden, ABlockThatGetsOutOneWayExposesNothing) {
  const auto deaf = apply({cut(others(), only(hider.host()))});
  world.run_for(100ms);
  EXPECT_TRUE(saves(mine({.bytes = 1000}), 2s));
  world.run_for(10s);
  EXPECT_EQ(exposed(), 0);
}

// Until the way opens, nothing tells this from a hijack that lasts.
class LateWayOut : public Hidden, public testing::WithParamInterface<int> {};

TEST_P(LateWayOut, ExposesNothing) {
  const auto deaf = apply({cut(others(), only(hider.host()))});
  auto mute = apply({cut(only(hider.host()), others())});
  world.run_for(10s);
  const Duration opens_after = GetParam() * 1ms;
  if (opens_after <= 0s) mute.lift();
  world.run_for(std::max<Duration>(-opens_after, 0s));
  const Block& block = mine({.bytes = 1000});
  hider.submit(block);
  world.run_for(std::max<Duration>(opens_after, 0s));
  mute.lift();
  EXPECT_TRUE(world.run_until([&] { return pool.holds(block); }, 2s));
  world.run_for(10s);
  EXPECT_EQ(exposed(), 0);
}
INSTANTIATE_TEST_SUITE_P(MsAfterTheBlock, LateWayOut, testing::Values(-100, 0, 250, 450));

TEST_F(Hidden, NorDoesOneOfWhichItHearsOnlyThroughANeighbour) {
  const auto deaf = apply({cut(others(), only(hider.host()))});
  const auto no_relay = separate(lines(), relays());
  world.run_for(8s);
  const Block& block = mine();
  EXPECT_TRUE(saves(block, 10s));
  world.run_for(60s);
  EXPECT_EQ(pool.tip(), &block);
  EXPECT_EQ(exposed(), 0);
}

TEST_F(Hidden, ItsBlindPushesEndOnceTheBlockHasComeThere) {
  const auto deaf = apply({cut(others(), only(hider.host()))});
  world.run_for(8s);
  ASSERT_TRUE(saves(mine(), 2s));
  world.run_for(600ms);
  size_t large = 0;
  const auto count = apply({{only(hider.host()), others(), Harm::none, [&](Packet& packet) {
                               large += packet.bytes.size() > 1000;
                               return true;
                             }}});
  world.run_for(20s);
  EXPECT_EQ(large, 0U);
}

TEST_F(Hidden, NorDoesAnothersThatItHasHeardOfAndIsStillFetching) {
  const auto cut = hijack();
  const auto no_relay = separate(lines(), relays());
  world.run_for(8s);
  auto slow = apply({block_bodies(only(server.host()), lines())});
  const Block& block = mine();
  pool.submit(block);
  world.run_for(500ms);
  hider.submit(block);
  world.run_for(3500ms);
  slow.lift();
  world.run_for(10s);
  EXPECT_EQ(hider.tip(), &block);
  EXPECT_EQ(exposed(), 0);
}

TEST_F(Hidden, NorDoesABacklogThatIsOutWhenItsLineReturns) {
  const Block& fork = publish(mine());
  const auto cut = hijack();
  auto down = separate(lines(), others());
  const auto backlog = world.blocks.mine_branch(fork, 2 * wire::kForkWindow);
  for (const Block* block : backlog) pool.submit(*block);
  world.run_for(20s);
  for (const Block* block : backlog) hider.submit(*block);
  world.run_for(8s);
  down.lift();
  world.run_for(20s);
  EXPECT_EQ(hider.tip(), backlog.back());
  EXPECT_EQ(exposed(), 0);
}

TEST_F(Hidden, NorDoesOneThatIsOutWhenItsLineFindsANeighbour) {
  const Block& fork = publish(mine());
  const auto cut = hijack();
  const auto no_relay = separate(lines(), relays());
  auto down = separate(lines(), others());
  const auto backlog = world.blocks.mine_branch(fork, 5);
  for (const Block* block : backlog) hider.submit(*block);
  for (const Block* block : backlog) pool.submit(*block);
  world.run_for(10s);
  down.lift();
  world.run_for(20s);
  EXPECT_EQ(hider.tip(), backlog.back());
  EXPECT_EQ(exposed(), 0);
}

TEST_F(Hidden, NorDoesALoserThatCameThereBeforeARestart) {
  const Block& fork = publish(mine());
  publish(mine());
  const Block& loser = publish(mine_on(fork));
  const auto cut = hijack();
  hider.stop();
  hider.start();
  world.run_for(15s);
  EXPECT_TRUE(saves(loser, 10s));
  EXPECT_EQ(exposed(), 0);
}

TEST_F(Hidden, NorDoesADeepForkUntilItHasMoreWork) {
  const Block& fork = publish(mine());
  for (const Block* block : world.blocks.mine_branch(fork, wire::kForkWindow + 10)) publish(*block);
  const auto cut = hijack();
  const auto branch = world.blocks.mine_branch(fork, wire::kForkWindow + 11);
  for (const Block* block : std::span(branch).first(branch.size() - 1)) hider.submit(*block);
  world.run_for(12s);
  EXPECT_EQ(exposed(), 0);
  hider.submit(*branch.back());
  EXPECT_TRUE(world.run_until([&] { return node.tip() == branch.back(); }, 20s));
  EXPECT_EQ(line(1).blocks_sent(), 0);
}

TEST_F(Hidden, TheLowestBlockOfADeepForkThatGotOutOneWayIsSaved) {
  const Block& fork = publish(mine());
  for (const Block* block : world.blocks.mine_branch(fork, wire::kForkWindow + 4)) publish(*block);
  const auto deaf = apply({cut(others(), only(hider.host()))});
  const auto branch = world.blocks.mine_branch(fork, wire::kForkWindow + 5);
  {
    const auto unheard = apply({cut(others(), lines())});
    for (const Block* block : branch) hider.submit(*block);
    ASSERT_TRUE(world.run_until([&] { return node.tip() == branch.back(); }, 20s));
  }
  ASSERT_TRUE(world.run_until([&] { return hider.result(*branch.back()) != nullptr; }, 5s));
  world.run_for(6s);
  const client::SubmitResult* lowest = hider.result(*branch.front());
  EXPECT_TRUE(lowest != nullptr && lowest->state == Submitted::saved);
}

TEST_F(Hidden, NorDoesOneThatEveryRelayPutsOff) {
  const Block& parent = mine();
  const Block& child = mine_on(parent);
  hider.submit(child);
  world.run_for(15s);
  EXPECT_EQ(exposed(), 0);
  publish(parent);
  EXPECT_TRUE(arrives(child, 5s));
}

TEST_F(Hidden, NorDoesOneThatEveryRelayPutsOffButOneThatIsDown) {
  world.relay(2).kill();
  world.run_for(8s);
  hider.submit(mine_on(mine()));
  world.run_for(15s);
  EXPECT_EQ(exposed(), 0);
}

// To the others it looks as if it were down.
TEST_F(Hidden, ABlockLeavesForARelayApartThatAloneHasItsParent) {
  const auto apart = separate(~only(server.host()) & ~only(pool.host()) & ~only(2), only(2));
  const auto behind = separate(only(server.host()) | only(pool.host()),
                               only(0) | only(1) | only(hider.host()) | only(node.host()));
  const auto no_catching_up = apply({block_bodies(lines(), only(0) | only(1))});
  world.run_for(8s);
  const Block& parent = mine();
  pool.submit(parent);
  world.run_for(5s);
  const Block& child = mine_on(parent);
  hider.submit(child);
  EXPECT_TRUE(world.run_until([&] { return world.relay(2).holds(child); }, 9s));
}

TEST_F(Hidden, ABlockThatTheRelaysInReachPutOffLeavesForThoseBehindANeighbour) {
  const auto apart = separate(only(hider.host()) | lines(), only(2));
  const auto alone = separate(only(hider.host()), only(server.host()));
  world.run_for(8s);
  hider.submit(mine_on(mine()));
  world.run_for(9s);
  EXPECT_EQ(exposed(), 1);
}

TEST_F(Hidden, ABlockThatCameThereLeavesIfTheRelaysInReachLackIt) {
  const Block& block = mine();
  {
    const auto split = separate(only(0), relays() | only(server.host()) | only(node.host()));
    pool.submit(block, {.first = {0}, .only_first = true});
    const auto mute = apply({block_bodies(~relays(), only(1) | only(2))});
    ASSERT_TRUE(
        world.run_until([&] { return hider.joined().hidden(0).tip().hash == block.hash; }, 5s));
    pool.stop(false);
    hider.stop();
    world.relay(0).kill();
  }
  const auto cut = hijack();
  hider.start();
  world.run_for(5s);
  EXPECT_TRUE(saves(block, 9s));
}

// As pools' seed 381211934. The dead relay's last word, that it holds the block, stands for ever.
TEST_F(Hidden, ABlockWhoseOnlyHolderDiedLeavesAgainAlthoughARivalHasWon) {
  for (const HiddenLine& each : hider.hidden) world.network.link(0, each.host()).delay = 1ms;
  world.run_for(15s);
  auto split = separate(
      only(0), (relays() & ~only(0)) | only(pool.host()) | only(node.host()) | only(server.host()));
  const auto one_relay = separate(only(hider.host()), others() & ~only(0));
  const Block& lost = mine();
  hider.submit(lost, {.timeout = 60s});
  ASSERT_TRUE(world.run_until(
      [&] {
        return hider.joined().hidden(0).tip().hash == lost.hash &&
               hider.joined().hidden(1).tip().hash == lost.hash;
      },
      1s));
  world.relay(0).kill();
  const auto cut = hijack();
  const Block& rival = mine({.parent = lost.header.parent, .bytes = 1000, .variant = 1});
  pool.submit(rival);
  pool.submit(mine_on(rival));
  EXPECT_TRUE(world.run_until([&] { return world.relay(1).holds(lost); }, 12s));
}

// No deadline holds for an early block, nor by a hidden address for another's. The checker does not
// know those, so here it may miss them, and nothing else.
class HiddenAndNotOwed : public Hidden {
 protected:
  void submit_unowed(const Block& block, const client::SubmitOptions& options = {}) {
    hider.submit(block, options);
    about_unowed.push_back(testing::HasSubstr(brief(block.hash)));
  }
  void TearDown() override {
    for (const Violation& violation : world.observer.violations()) {
      EXPECT_THAT(violation.what, testing::AnyOfArray(about_unowed));
      EXPECT_THAT(violation.severity, testing::AnyOf(Severity::late, Severity::undelivered));
    }
  }

  std::vector<testing::Matcher<std::string>> about_unowed;
};

// It is dated so many hours ahead. With 0, nobody has its parent.
class HiddenUnsavable : public HiddenAndNotOwed, public testing::WithParamInterface<int> {
 protected:
  const Block& unsavable() {
    if (GetParam() == 0) return mine_on(mine());
    return mine({.bytes = 1000, .time = block_time(world.now() + GetParam() * 1h)});
  }
};

TEST_P(HiddenUnsavable, ExposesOnlyTheFirstAddress) {
  const auto cut = hijack();
  submit_unowed(unsavable());
  world.run_for(30s);
  EXPECT_EQ(line(1).blocks_sent(), 0);
}

TEST_P(HiddenUnsavable, AlsoIfThatHasOnlyNeighbours) {
  const auto cut = hijack();
  const auto no_relay = separate(lines(), relays());
  world.run_for(8s);
  submit_unowed(unsavable());
  world.run_for(30s);
  EXPECT_EQ(line(1).blocks_sent(), 0);
}

TEST_P(HiddenUnsavable, AndNoneIfThePublicAddressHasAsGoodAWay) {
  const auto no_relay = separate(only(hider.host()) | lines(), relays());
  world.run_for(8s);
  submit_unowed(unsavable());
  world.run_for(30s);
  EXPECT_EQ(exposed(), 0);
}

INSTANTIATE_TEST_SUITE_P(HoursAhead, HiddenUnsavable, testing::Values(0, 3, 5));

TEST_F(Hidden, ABlockThatOneRelayServesBackAndKeepsFromTheMeshLeavesAfterARival) {
  for (const HiddenLine& each : hider.hidden) world.network.link(0, each.host()).delay = 1ms;
  world.run_for(15s);
  const auto split = separate(only(0), ~(only(0) | only(hider.host()) | lines()));
  const auto one_relay = separate(only(hider.host()), others() & ~only(0));
  const auto deaf = apply({cut(others(), only(hider.host()))});
  const Block& block = mine();
  hider.submit(block);
  ASSERT_TRUE(world.run_until([&] { return hider.holds(block); }, 1s));
  pool.submit(mine({.parent = block.header.parent, .bytes = 1000, .variant = 1}));
  EXPECT_TRUE(world.run_until([&] { return world.relay(1).holds(block); }, 10s));
  EXPECT_EQ(exposed(), 1);
}

TEST_F(HiddenAndNotOwed, AnothersBlockLeavesOnlyOnceThePoolHasBuiltOnIt) {
  const auto cut = hijack();
  const Block& first = mine();
  const Block& second = mine_on(first);
  submit_unowed(first, {.foreign = true});
  submit_unowed(second, {.foreign = true});
  world.run_for(20s);
  EXPECT_EQ(exposed(), 0);
  EXPECT_TRUE(saves(mine_on(second), 2s));
  EXPECT_EQ(line(1).blocks_sent(), 0);
}

TEST_F(Hidden, ItFetchesNoForecastsIfThePoolWantsNone) {
  ClientHost& frugal = world.add_client({.pool_key = 2, .forecasts = false, .hidden_addresses = 1});
  Hosts askers;
  const auto note = [&](HostId host) -> Tap {
    return {only(host), relays(), Harm::none, [&askers, host](Packet& packet) {
              if (wire::type_of(packet.bytes) == wire::Type::forecast) askers.set(host);
              return true;
            }};
  };
  const auto taps = apply({note(frugal.hidden[0].host()), note(line().host())});
  hider.stop();
  world.start_all();
  world.run_for(10s);
  EXPECT_EQ(askers, only(line().host()));
}

TEST_F(Hidden, APathThatDropsOnlyBlocksCannotLoseOne) {
  const auto choked = apply({block_bodies(only(hider.host()), others())});
  EXPECT_TRUE(saves(mine(), 8s));
  EXPECT_EQ(exposed(), 1);
}

TEST_F(Hidden, ASecondLineHasTheBlockInTimeIfTheFirstDropsItToo) {
  const auto choked = apply({block_bodies(only(hider.host()) | only(line(0).host()), others())});
  EXPECT_TRUE(saves(mine(), 11s));
  EXPECT_EQ(exposed(), 2);
}

class HiddenOnThinLines : public Hidden {
 protected:
  void narrow(HostId host, double mbit) { world.network.set_line(host, {.up_mbit = mbit}); }
  // Nothing is owed in time on such a line.
  Interference slow = apply({{only(hider.host()) | lines(), others(), Harm::impairs,
                              [](const Packet&) { return true; }}});
};

TEST_F(HiddenOnThinLines, AnUploadThatMakesHeadwayExposesNothing) {
  narrow(hider.host(), 0.7);
  EXPECT_TRUE(saves(mine({.bytes = 990'000}), 25s));
  EXPECT_EQ(exposed(), 0);
}

TEST_F(HiddenOnThinLines, NorDoesItExposeTheSpare) {
  const auto cut = hijack();
  for (const HiddenLine& each : hider.hidden) narrow(each.host(), 0.7);
  world.run_for(6s);
  EXPECT_TRUE(saves(mine({.bytes = 990'000}), 25s));
  EXPECT_EQ(exposed(), 1);
}

TEST_F(HiddenOnThinLines, ATrickleKeepsNoBlockIn) {
  narrow(hider.host(), 0.25);
  EXPECT_TRUE(saves(mine({.bytes = 990'000}), 9s));
  EXPECT_EQ(exposed(), 1);
}

// The block is found so long after all lines have gone. The hidden ones come back first.
class Outage : public Hidden, public testing::WithParamInterface<int> {};

TEST_P(Outage, ExposesNothing) {
  auto first = hijack();
  world.run_for(700ms);
  auto second = separate(lines(), others());
  world.run_for(GetParam() * 1ms);
  const Block& block = mine();
  hider.submit(block);
  world.run_for(12s);
  second.lift();
  world.run_for(1500ms);
  first.lift();
  EXPECT_TRUE(world.run_until([&] { return saved(block) || pool.holds(block); }, 3s));
  world.run_for(10s);
  EXPECT_EQ(exposed(), 0);
}
INSTANTIATE_TEST_SUITE_P(MsBeforeTheBlock, Outage, testing::Values(0, 500, 1000, 1500, 2000, 5000));

TEST_F(Hidden, NorDoesAHostThatStoodStill) {
  auto cut = hijack();
  const Block& block = mine();
  hider.submit(block);
  world.run_for(100ms);
  hider.pause();
  world.run_for(8s);
  hider.resume();
  world.run_for(500ms);
  cut.lift();
  EXPECT_TRUE(world.run_until([&] { return pool.holds(block); }, 3s));
  EXPECT_EQ(exposed(), 0);
}

TEST_F(Hidden, LinesThatComeAndGoKeepNoBlockIn) {
  const auto cut = hijack();
  const Block& block = mine();
  for (int turn = 0; turn < 5 && !pool.holds(block); ++turn) {
    auto down = separate(lines(), others());
    world.run_for(5s);
    if (turn == 0) hider.submit(block);
    down.lift();
    world.run_for(2s);
  }
  EXPECT_TRUE(pool.holds(block));
}

TEST_F(Hidden, LaterBlocksThatGetThroughDoNotPutOffOneThatIsStuck) {
  const auto choked = apply({{only(hider.host()), others(), Harm::impairs,
                              [](const Packet& packet) { return packet.bytes.size() < 800; }}});
  const Block& stuck = mine();
  hider.submit(stuck);
  world.run_for(5s);
  hider.submit(mine({.parent = stuck.header.parent, .bytes = 400}));
  EXPECT_TRUE(world.run_until([&] { return hider.result(stuck) != nullptr; }, 3s));
}

TEST_F(Hidden, ALineThatBeginsLateStillBringsWhatThePoolMissed) {
  hider.stop(false);
  auto down = separate(lines(), others());
  hider.start();
  ASSERT_TRUE(becomes(hider, Status::fresh, 3s));
  world.run_for(1s);
  const auto cut = hijack();
  const Block& first = mine();
  const Block& second = mine_on(first);
  pool.submit(first);
  pool.submit(second);
  world.run_for(6s);
  down.lift();
  EXPECT_TRUE(world.run_until([&] { return hider.holds(first) && hider.holds(second); }, 5s));
}

// The public client's first tip is above a block that the user is owed.
TEST_F(Hidden, APublicAddressThatBeginsLateIsNotFreshAboveAGap) {
  hider.stop(false);
  auto cut = hijack();
  hider.start();
  ASSERT_TRUE(becomes(hider, Status::fresh, 5s));
  const auto down = separate(lines(), others());
  const Block& first = mine();
  const Block& second = mine_on(first);
  pool.submit(first);
  pool.submit(second);
  world.run_for(6s);
  ASSERT_EQ(hider.status(), Status::stale);
  cut.lift();
  ASSERT_TRUE(becomes(hider, Status::fresh, 5s));
  EXPECT_TRUE(hider.holds(first));
  EXPECT_TRUE(hider.holds(second));
}

TEST_F(Hidden, AGapBelowThePublicAddressesFirstTipOutlastsARestart) {
  hider.stop(false);
  auto cut = hijack();
  hider.start();
  ASSERT_TRUE(becomes(hider, Status::fresh, 5s));
  const auto down = separate(lines(), others());
  auto choked = apply({block_bodies(others(), only(hider.host()))});
  const Block& first = mine();
  const Block& second = mine_on(first);
  pool.submit(first);
  pool.submit(second);
  world.run_for(1s);
  cut.lift();
  ASSERT_TRUE(world.run_until([&] { return hider.client().headers().find(second.hash); }, 5s));
  hider.stop();
  choked.lift();
  hider.start();
  EXPECT_TRUE(world.run_until([&] { return hider.holds(first) && hider.holds(second); }, 5s));
}

// The hidden addresses reach only a relay that is cut off from the block.
TEST_F(Hidden, ATipThatOnlyThePublicAddressHearsOfMustComeThoughThatCannotConnectIt) {
  auto cut = hijack();
  const Block& parent = mine();
  pool.submit(parent);
  ASSERT_TRUE(arrives(parent, 5s));
  const auto split = separate(only(0), relays());
  const auto apart =
      separate(lines() | only(server.host()) | only(node.host()), only(0) | only(hider.host()));
  const auto away = separate(only(pool.host()), others() & ~only(0));
  const auto mute = apply({sim::cut(only(hider.host()), others())});
  cut.lift();
  pool.submit(mine_on(parent));
  EXPECT_TRUE(becomes(hider, Status::stale, kStaleDeadline + 200ms));
}

TEST_F(Hidden, AfterARestartInAHijackItStillKnowsItsNeighbours) {
  const Block& before = publish(mine());
  const auto cut = hijack();
  const auto no_relay = separate(lines(), relays());
  hider.stop();
  hider.start();
  EXPECT_EQ(hider.joined().tip().hash, before.hash);
  world.run_for(client::JoinedClient::kLatestStart);
  publish(mine());
}

TEST_F(Hidden, ARestartInAHijackDoesNotSayThatNoWayIsLeft) {
  const auto cut = hijack();
  const auto no_relay = separate(lines(), relays());
  // The hidden clients start after a random delay.
  for (int restart = 0; restart < 10; ++restart) {
    hider.stop();
    hider.start();
    ASSERT_TRUE(world.run_until([&] { return hider.joined().route().has_value(); }, 8s));
    EXPECT_EQ(hider.joined().route(), Route::hidden);
  }
}

// The checks of every seed can fail.
TEST(HiddenLines, AreCaughtShowingAKeyOrANewBlock) {
  World world({});
  ClientHost& pool = world.add_client({.pool_key = 0, .hidden_addresses = 1});
  struct Leak final : wire::Outbox {
    explicit Leak(HiddenLine& its_line) : line(its_line) {}
    void send_train(const wire::Path& path, ByteView train, size_t stride) override {
      line.send(path.remote, train, stride);
    }
    HiddenLine& line;
  } leak(pool.hidden[0]);
  world.start_all();
  world.run_for(1s);
  wire::Channel channel{.outbox = &leak, .path = {world.roster->relays[0].addresses[0]}};
  channel.session.credential.epoch = 1;
  channel.send(wire::Poll{});
  EXPECT_THAT(world.observer.violations(), testing::IsEmpty());
  channel.send(wire::Offer{});
  EXPECT_EQ(world.observer.violations().size(), 1);
  channel.session.credential.epoch = 0;
  channel.send(wire::Poll{});
  EXPECT_EQ(world.observer.violations().size(), 2);
}

}  // namespace
}  // namespace tessera::sim
