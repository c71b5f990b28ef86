// The share of the mining power that one relay takes for dark.
#include <gmock/gmock.h>

#include "overview/miners_exchange.h"
#include "overview/network.h"
#include "overview/views/summary.h"

namespace tessera::overview {
namespace {

using testing::ElementsAre;
using Way = Mining::Way;
using Said = wire::Life::State;

class DarkShare : public testing::Test {
 protected:
  DarkShare() {
    for (const char* name : {"north", "south", "idle"}) roster.pools.push_back({name});
    restart({});
    mining.begin_anew();
  }

  void restart(const Mining::Table& kept, const std::vector<Mining::Table>& peers = {}) {
    mining = {};
    mining.set_roster(roster);
    mining.set_stated(stated);
    kept.empty() ? mining.doubt_all(now) : mining.restore(kept);
    const Mining::Table own = mining.miners();
    std::vector<const Mining::Table*> tables{&own};
    for (const Mining::Table& table : peers) tables.push_back(&table);
    mining.adopt(tables, now);
    started = now;
  }
  void run(Duration time) {
    for (const Instant end = now + time; now < end;) {
      now += 1s;
      for (const std::string& pool : heard) {
        mining.on_life(pool, life(), Way::direct, now);
      }
      mining.review(started, now);
    }
  }
  // Of each ten blocks, north mines so many and south three.
  void mine(int tens, int norths = 6) {
    for (int i = 0; i < 10 * tens; ++i) {
      run(1s);
      mining.on_block(next_block(), i % 10 < norths ? "north" : i % 10 >= 7 ? "south" : "", now);
    }
  }
  wire::Life life(Said state = Said::served, uint32_t program = 0) const {
    return {now.time_since_epoch() / 1ms, state, program};
  }
  ledger::Hash next_block() { return ledger::sha256(bytes_of(++blocks_mined)); }
  int dark() const { return mining.unheard(now).back(); }

  wire::Roster roster;
  PoolPercent stated;
  Mining mining;
  std::set<std::string> heard{"north", "south"};
  Instant now{1000h};
  Instant started;
  uint64_t blocks_mined = 0;
};

TEST_F(DarkShare, ItRisesByStepsAndEndsWhenThePoolIsHeard) {
  mine(10);
  run(1s);
  EXPECT_THAT(mining.unheard(now), ElementsAre(0, 0, 0, 0));
  heard.erase("north");
  run(6s);
  EXPECT_THAT(mining.unheard(now), ElementsAre(60, 60, 0, 0));
  run(14s);
  EXPECT_THAT(mining.unheard(now), ElementsAre(60, 60, 60, 60));
  EXPECT_THAT(mining.dark_pools(now), ElementsAre("north"));
  heard.insert("north");
  run(1s);
  EXPECT_THAT(mining.unheard(now), ElementsAre(0, 0, 0, 0));
}

TEST_F(DarkShare, MissingBlocksFadeItNeitherInThisCutNorInTheNext) {
  mine(10);
  run(1s);
  for (int cut = 0; cut < 2; ++cut) {
    heard.erase("north");
    mine(600, 0);
    EXPECT_EQ(dark(), 60);
    heard.insert("north");
    run(5s);
  }
}

TEST_F(DarkShare, NorDoesADetourOnWhichItsBlocksComeByOthers) {
  mine(10);
  run(1s);
  heard.erase("north");
  for (int i = 0; i < 600; ++i) {
    mine(1, 0);
    mining.on_life("north", life(), Way::signed_only, now);
    ASSERT_EQ(dark(), 0);
  }
  run(20s);
  EXPECT_EQ(dark(), 60);
}

TEST_F(DarkShare, TheStatedShareGivesWayToBlocks) {
  mining.set_stated({{"north", 20}, {"south", 30}});
  run(1s);
  EXPECT_NEAR(mining.share_of("north"), 0.2, 1e-9);
  mine(144);
  EXPECT_NEAR(mining.share_of("north"), 0.4, 0.001);
  mine(1000);
  EXPECT_NEAR(mining.share_of("north"), 0.6, 0.001);
}

TEST_F(DarkShare, APoolThatWasNeverHeardCountsOnlyWithAStatedShare) {
  mine(1);
  run(30s);
  EXPECT_THAT(mining.unheard(now), ElementsAre(0, 0, 0, 0));
  mining.set_stated({{"idle", 25}});
  run(20s);
  EXPECT_EQ(dark(), 25);
}

TEST_F(DarkShare, APoolThatOnlySubmitsIsNotMissedUntilItHasFollowed) {
  heard.erase("north");
  mine(10);
  run(1min);
  EXPECT_EQ(dark(), 0);
  mining.on_subscribed("north", Way::direct, now);
  run(20s);
  EXPECT_EQ(dark(), 60);
}

TEST_F(DarkShare, ARunOfBlocksIsThatOfThePoolWhichOfferedTheFirst) {
  run(1s);
  for (const auto& [pool, blocks] : {std::pair("north", 30), {"south", 10}}) {
    for (int i = 0; i < blocks; ++i) mining.on_block(next_block(), i == 0 ? pool : "", now += 5ms);
    run(1s);
  }
  EXPECT_NEAR(mining.share_of("north"), 0.75, 1e-9);
}

TEST_F(DarkShare, ARestartKeepsItAndMakesNobodyElseDark) {
  mine(10);
  run(1s);
  heard.erase("north");
  run(20s);
  const std::vector<Miner> kept = mining.miners();
  now += 10min;
  restart(kept);
  mining.review(started, now);
  EXPECT_THAT(mining.unheard(now), ElementsAre(90, 90, 90, 60));
  EXPECT_FALSE(mining.knows(now));
  run(1s);
  EXPECT_TRUE(mining.knows(now));
  EXPECT_THAT(mining.unheard(now), ElementsAre(60, 60, 60, 60));
}

TEST_F(DarkShare, APoolThatHasClosedHoldsNobodyForEver) {
  mine(10);
  run(1s);
  heard.clear();
  mining.on_life("south", life(Said::leaving), Way::direct, now);
  mining.on_life("south", life(), Way::direct, now + 100ms);
  run(1min);
  EXPECT_EQ(dark(), 60) << "south has said that it leaves";
  run(Mining::kLeave);
  EXPECT_EQ(dark(), 90) << "it may have come back to a hijack";
  EXPECT_EQ(mining.unheard(now + kGone).back(), 0);
  roster.pools.erase(roster.pools.begin());
  mining.set_roster(roster);
  EXPECT_EQ(dark(), 30);
}

TEST_F(DarkShare, ALeaveSpeaksOnlyForItsOwnProgram) {
  mine(10);
  mining.on_life("north", life(Said::served, 1), Way::direct, now);
  run(1s);
  heard.erase("north");
  mining.on_life("north", life(Said::leaving, 1), Way::direct, now);
  run(20s);
  EXPECT_EQ(dark(), 60);

  mining.on_life("north", life(Said::served, 2), Way::direct, now);
  run(1s);
  mining.on_life("north", life(Said::leaving, 2), Way::direct, now);
  run(1min);
  EXPECT_EQ(dark(), 0) << "the third has replaced the first";
}

TEST_F(DarkShare, AClaimCountsThoughAPeerWasJustQuicker) {
  run(1s);
  for (int i = 0; i < 8; ++i) {
    const ledger::Hash block = next_block();
    mining.on_block(block, "", now);
    mining.on_claim(block, "north", now + (i < 6 ? 10ms : 2s));
    mining.on_claim(block, "south", now + (i < 6 ? 20ms : 2s));
    run(3s);
  }
  EXPECT_NEAR(mining.share_of("north"), 0.75, 1e-9);
  EXPECT_EQ(mining.share_of("south"), 0);
}

TEST_F(DarkShare, APoolThatGivesNoSignsIsNotMissedBetweenItsSubscriptions) {
  heard.erase("north");
  for (int i = 0; i < 5; ++i) {
    mining.on_subscribed("north", Way::direct, now);
    run(9s);
    EXPECT_THAT(mining.unheard(now), ElementsAre(0, 0, 0, 0));
  }
  run(11s);
  EXPECT_EQ(dark(), 50);
}

TEST_F(DarkShare, OldSignsThatAPeerPassesOnOneByOneHideNothing) {
  mine(10);
  run(1s);
  heard.erase("north");
  wire::Life kept = life();
  for (int i = 0; i < 10; ++i) {
    run(5s);
    kept.time_ms += 100;
    mining.on_life("north", kept, Way::signed_only, now);
  }
  EXPECT_EQ(dark(), 60);
  mining.on_life("north", life(Said::cut_off), Way::signed_only, now);
  EXPECT_EQ(dark(), 60) << "it gets no blocks";
  run(1s);
  mining.on_life("north", life(), Way::signed_only, now);
  EXPECT_EQ(dark(), 0);
}

TEST(Summary, HasNoDarkShareWhileTheRelayCannotKnowIt) {
  Network net;
  Mining& mining = net.relays[0]->mining();
  const Instant start = net.now;
  const auto shown = [&](Duration later) {
    mining.review(start, start + later);
    return summary_of(*net.relays[0], start + later)["dark_mining_percent"];
  };
  const Mining::Table outdated{
      {"north", Miner::State::heard, start - 1min, 60, 100, 1, start - 1min}};
  mining.restore(outdated);
  EXPECT_EQ(shown(0s), nullptr);
  mining.adopt({&outdated}, start);
  EXPECT_EQ(shown(19s), nullptr);
  EXPECT_EQ(shown(20s), 60);
}

// North is dark, and the relay comes back with an empty disk, or with one from before north mined.
class Returning : public DarkShare {
 protected:
  Returning() {
    run(1s);
    old = mining.miners();
    run(Mining::kCurrent);
    mine(10);
    run(1s);
    last_sign = life();
    heard.erase("north");
    run(1min);
    honest = mining.miners();
  }

  // Each takes one way to hide north or to accuse the idle pool, and keeps to the truth otherwise.
  std::vector<Mining::Table> lies() const {
    const std::vector<std::function<void(Miner&)>> ways{
        [](Miner& north) { north.pool = "stranger"; },
        [](Miner& north) { north.state = Miner::State::left; },
        [](Miner& north) { north.state = Miner::State::only_submits; },
        [](Miner& north) { north.mined = 0; },
        [](Miner& north) { north.mined = north.seen; },
        [](Miner& north) { north.life_ms = 0; },
        [](Miner& north) { north.life_ms -= 3'600'000; },
        [this](Miner& north) { north.heard = now - kGone + 5s; },
        [this](Miner& north) { north = {north.pool, Miner::State::heard, now, north.mined, 100}; }};
    std::vector<Mining::Table> tables{{}, honest};
    tables.back().push_back({"idle", Miner::State::dark, now, 100, 100});
    for (const auto& alter : ways) alter(tables.emplace_back(honest).front());
    return tables;
  }
  // What it tells in half a minute, in which the liar passes on north's last signs. -1: nothing.
  std::set<int> told() {
    std::set<int> percents;
    wire::Life sign = last_sign;
    for (int second = 0; second < 30; ++second, ++sign.time_ms) {
      mining.on_life("north", sign, Way::signed_only, now);
      run(1s);
      percents.insert(mining.knows(now) ? dark() : -1);
    }
    return percents;
  }

  Mining::Table old;
  Mining::Table honest;
  wire::Life last_sign;
};

TEST_F(Returning, OneLiarAmongThreePeersNeitherHidesNorRaisesTheShare) {
  const Instant start = now;
  for (const Mining::Table& lie : lies()) {
    for (const Mining::Table& own : {Mining::Table(), old}) {
      now = start;
      restart(own, {lie, honest, honest});
      EXPECT_THAT(told(), ElementsAre(60));
    }
  }
}

TEST_F(Returning, BesideOneHonestPeerItTellsTheTruthOrNothing) {
  const Instant start = now;
  for (const Mining::Table& lie : lies()) {
    for (const Mining::Table& own : {Mining::Table(), old}) {
      now = start;
      restart(own, {lie, honest});
      EXPECT_THAT(told(), testing::Each(testing::AnyOf(60, -1)));
    }
  }
  now = start;
  restart(old, {honest, honest});
  EXPECT_THAT(told(), ElementsAre(60));
}

TEST_F(Returning, IfOnlyOnePeerHasKeptItsDiskThatDoesNotOutweighTheStatedShares) {
  stated = {{"north", 60}, {"south", 30}};
  const Instant start = now;
  for (const Mining::Table& lie : lies()) {
    now = start;
    restart({}, {lie, {}});
    run(20s);
    EXPECT_TRUE(!mining.knows(now) || (dark() >= 60 && dark() < 65)) << dark();
  }
  stated["idle"] = 10;
  now = start;
  restart({}, {honest, {}});
  run(20s);
  EXPECT_TRUE(mining.knows(now)) << "the peer has no word of that pool";
  EXPECT_EQ(dark(), 70);
}

TEST_F(Returning, WithNoStatedSharesItBelievesNoLonePeerAndIsNoWitnessForIt) {
  const Instant start = now;
  std::vector<Mining::Table> tables = lies();
  tables.push_back(honest);
  for (const Mining::Table& lone : tables) {
    now = start;
    restart({}, {lone});
    EXPECT_THAT(told(), ElementsAre(-1));
    const Mining::Table emptied = mining.miners();
    restart(emptied, {lone});
    EXPECT_THAT(told(), ElementsAre(-1)) << "after a restart";
    restart({}, {lone, emptied, emptied});
    EXPECT_THAT(told(), ElementsAre(-1)) << "at the next emptied relay";
    restart(emptied, {lone, honest, honest});
    EXPECT_THAT(told(), ElementsAre(60)) << "once witnesses are back";
  }
}

TEST_F(Returning, ItKnowsWhileAllAreHeardAndOfAShareOnceItHasCountedThat) {
  honest.front().mined = 0;
  restart({}, {honest});
  mining.on_block(next_block(), "idle", now);
  for (const int tens : {27, 2}) {
    heard.insert("north");
    run(1s);
    EXPECT_THAT(told(), ElementsAre(0));
    mine(tens);
    heard.erase("north");
    run(20s);
    EXPECT_EQ(mining.knows(now), tens == 2);
  }
  EXPECT_NEAR(dark(), 60, 1);
}

TEST_F(Returning, ItsDoubtEndsWithStatedSharesAShorterRosterOrADay) {
  restart({}, {honest});
  run(20s);
  const Mining doubting = mining;
  ASSERT_FALSE(mining.knows(now));
  mining.set_stated({{"north", 55}, {"south", 30}});
  EXPECT_THAT(told(), ElementsAre(55));
  mining = doubting;
  run(kGone);
  EXPECT_TRUE(mining.knows(now));
  now = started;
  mining = doubting;
  roster.pools = {{"south"}};
  mining.set_roster(roster);
  run(20s);
  EXPECT_TRUE(mining.knows(now));
}

TEST_F(Returning, ALonePeerCannotPassOffOldSignsAsNew) {
  stated = {{"north", 60}, {"south", 30}};
  honest.front() = {"north", Miner::State::heard, now, 60, 100, last_sign.time_ms, now};
  restart({}, {honest});
  for (int second = 0; second < 30; ++second) {
    run(1s);
    last_sign.time_ms += 1000;
    mining.on_life("north", last_sign, Way::signed_only, now);
  }
  EXPECT_EQ(dark(), 60);
}

TEST_F(Returning, NorSetTheSharesOfANewNetwork) {
  honest.front().mined = 0;
  mining = {};
  mining.set_roster(roster);
  const Mining::Table none;
  mining.adopt({&none, &honest}, now);
  heard.insert("north");
  mine(1);
  run(1s);
  heard.erase("north");
  run(20s);
  EXPECT_THAT(told(), ElementsAre(60));
}

TEST_F(Returning, ItWaitsForEveryPeerThatItHearsAndWeighsALateOne) {
  for (int i = 0; i < 60; ++i) {
    roster.pools.push_back({std::to_string(i)});
    honest.push_back({std::to_string(i), Miner::State::only_submits, now, 0, 100});
  }
  restart(honest);
  Mining knowing = mining;
  Mining hiding;
  mining = {};
  mining.set_roster(roster);
  MinersExchange exchange(mining);
  const auto ask = [&](const std::vector<wire::RelayId>& peers, wire::RelayId answers) {
    for (int page = 0; page < 4; ++page) {
      run(1s);
      const auto asks = exchange.advance(peers, 4, now);
      if (!asks.contains(answers)) continue;
      const MinersExchange its(answers == 0 ? hiding : knowing);
      exchange.on_answer(answers, its.answer(asks.at(answers), now), now);
    }
    return mining.knows(now) ? dark() : -1;
  };
  EXPECT_EQ(ask({0, 1}, 0), -1);
  EXPECT_THAT(mining.miners(), testing::IsEmpty()) << "others must not take it for a witness";
  EXPECT_EQ(ask({0}, 0), 0) << "a new network looks so";
  EXPECT_EQ(ask({0, 1}, 1), 0) << "one witness";
  EXPECT_EQ(ask({0, 1, 2}, 2), 60);
  EXPECT_EQ(mining.miners().size(), honest.size());
}

}  // namespace
}  // namespace tessera::overview
