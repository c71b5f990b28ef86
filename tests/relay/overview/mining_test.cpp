// The share of the mining power that one relay takes for dark.
#include "overview/mining.h"

#include <gmock/gmock.h>

namespace tessera::overview {
namespace {

using testing::ElementsAre;
using Said = wire::Life::State;

class DarkShare : public testing::Test {
 protected:
  DarkShare() {
    for (const char* name : {"north", "south", "idle"}) roster.pools.push_back({name});
    restart({});
  }

  void restart(std::span<const Miner> kept) {
    mining = {};
    mining.set_roster(roster);
    mining.adopt(kept);
    started = now;
  }
  void run(Duration time) {
    for (const Instant end = now + time; now < end;) {
      now += 1s;
      for (const std::string& pool : heard) {
        mining.on_heard(pool, false, now);
        mining.on_life(pool, life(), true, now);
      }
      mining.review(started, now);
    }
  }
  // Of each ten blocks, north mines so many and south three.
  void mine(int tens, int norths = 6) {
    for (int i = 0; i < 10 * tens; ++i) {
      run(1s);
      mining.on_block(i % 10 < norths ? "north" : i % 10 >= 7 ? "south" : "", now);
    }
  }
  wire::Life life(Said state = Said::served) const { return {now.time_since_epoch() / 1ms, state}; }
  int dark() const { return mining.unheard(now).back(); }

  wire::Roster roster;
  Mining mining;
  std::set<std::string> heard{"north", "south"};
  Instant now{1000h};
  Instant started;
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
    mining.on_life("north", life(), false, now);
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
  mining.on_heard("north", false, now);
  run(20s);
  EXPECT_EQ(dark(), 60);
}

TEST_F(DarkShare, ARunOfBlocksIsThatOfThePoolWhichOfferedTheFirst) {
  run(1s);
  for (const auto& [pool, blocks] : {std::pair("north", 30), {"south", 10}}) {
    for (int i = 0; i < blocks; ++i) mining.on_block(i == 0 ? pool : "", now += 5ms);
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
  run(1s);
  EXPECT_THAT(mining.unheard(now), ElementsAre(60, 60, 60, 60));
}

TEST_F(DarkShare, APoolThatHasClosedHoldsNobodyForEver) {
  mine(10);
  run(1s);
  heard.clear();
  mining.on_life("south", life(Said::leaving), true, now);
  mining.on_heard("south", false, now + 100ms);
  run(1min);
  EXPECT_EQ(dark(), 60) << "south has said that it leaves";
  EXPECT_EQ(mining.unheard(now + kGone).back(), 0);
  roster.pools.erase(roster.pools.begin());
  mining.set_roster(roster);
  EXPECT_EQ(dark(), 0);
}

TEST_F(DarkShare, OldSignsThatAPeerPassesOnOneByOneHideNothing) {
  mine(10);
  run(1s);
  heard.erase("north");
  wire::Life kept = life();
  for (int i = 0; i < 10; ++i) {
    run(5s);
    kept.time_ms += 100;
    mining.on_life("north", kept, false, now);
  }
  EXPECT_EQ(dark(), 60);
  mining.on_life("north", life(Said::deaf), false, now);
  EXPECT_EQ(dark(), 60) << "it gets no blocks";
  mining.on_life("north", life(), false, now);
  EXPECT_EQ(dark(), 0);
}

}  // namespace
}  // namespace tessera::overview
