// Up to where a client lacks nothing, which is what its freshness rests on.
#include <gmock/gmock.h>

#include "client/chain/progress.h"
#include "miner/miner.h"

namespace tessera::client {
namespace {

using ledger::Entry;

class CompleteWork : public testing::Test {
 protected:
  CompleteWork() {
    for (const auto& block : miner.prefix()) tree.add(block->header(), WallTime::max());
    base = tree.find(miner.tip());
  }
  const Entry& mine_on(const Entry& parent) {
    const miner::Mined mined = miner.mine({.parent = parent.hash, .bytes = 1000});
    tree.add(mined.block->header(), WallTime::max());
    return *tree.find(mined.hash);
  }

  miner::Miner miner{ledger::ChainParams::tessera(), {.block_bytes = 5000}};
  ledger::HeaderTree tree{ledger::ChainParams::tessera()};
  const Entry* base = nullptr;
  Listener listener;
  const Instant now{1s};
};

TEST_F(CompleteWork, DoesNotWaitForANewClientsHistory) {
  const Entry& tip = mine_on(mine_on(mine_on(*base)));
  Progress progress(tree, {.history = 2}, listener);
  progress.on_tip_heard(tip);
  progress.on_held(tip, now);
  progress.advance(now + 5s);
  EXPECT_EQ(progress.complete_work(), tip.work);
}

TEST_F(CompleteWork, WaitsForEachBlockAboveTheFirstTipWhileTheHistoryIsOpen) {
  const Entry& first = mine_on(mine_on(mine_on(*base)));
  const Entry& tip = mine_on(mine_on(first));
  Progress progress(tree, {.history = 2}, listener);
  progress.on_tip_heard(first);
  for (const Entry* entry : {&first, &tip}) progress.on_held(*entry, now);
  progress.advance(now + 5s);
  EXPECT_EQ(progress.complete_work(), first.work);
  progress.on_held(*tip.parent, now + 5s);
  EXPECT_EQ(progress.complete_work(), tip.work);
}

TEST_F(CompleteWork, WaitsForTheAnnouncedBranchThoughARivalComesFirst) {
  const Entry& start = mine_on(*base);
  const Entry& winner = mine_on(mine_on(start));
  const Entry& loser = mine_on(mine_on(start));
  Progress progress(tree, {}, listener);
  progress.on_tip_heard(start);
  progress.on_held(start, now);
  progress.on_tip_heard(winner);
  for (const Entry* entry : {loser.parent, &loser}) progress.on_held(*entry, now);
  progress.advance(now + 5s);
  EXPECT_EQ(&progress.tip(), &start);
  EXPECT_EQ(progress.complete_work(), start.work);
  progress.on_tip_heard(loser);  // The first relay may have lied.
  EXPECT_EQ(&progress.tip(), &loser);
  EXPECT_EQ(progress.complete_work(), loser.work);
}

TEST_F(CompleteWork, WantsAllBetweenALaggingFirstTipAndTheNamedStart) {
  const Entry& lagging = mine_on(*base);
  const Entry& between = mine_on(lagging);
  const Entry& named = mine_on(between);
  Options options;
  options.memory.record.owe_from(nullptr, named.height);
  Progress progress(tree, options, listener);
  progress.on_tip_heard(lagging);
  progress.on_held(lagging, now);
  ASSERT_THAT(progress.take_wanted(), testing::IsEmpty());
  progress.on_held(named, now);  // A relay's headers have listed it.
  progress.on_tip_heard(named);
  EXPECT_THAT(progress.take_wanted(), testing::ElementsAre(&between));
}

TEST_F(CompleteWork, FollowsAChainBackToTheBranchOnWhichANewClientStarted) {
  const Entry& first = mine_on(mine_on(*base));
  const Entry& rival = mine_on(mine_on(*base));
  const Entry& next = mine_on(first);
  Progress progress(tree, {}, listener);
  for (const Entry* tip : {&first, &rival}) progress.on_tip_heard(*tip);
  for (const Entry* entry : {rival.parent, &rival, &first, &next}) progress.on_held(*entry, now);
  progress.advance(now + 5s);
  // The user has had another block of that height.
  EXPECT_THAT(progress.take_wanted(), testing::Contains(first.parent));
  EXPECT_EQ(progress.complete_work(), rival.work);
  progress.on_held(*first.parent, now + 5s);
  EXPECT_EQ(progress.complete_work(), next.work);
}

TEST_F(CompleteWork, AWholeRivalDoesNotStandInForTheTipsParent) {
  const Entry& tip = mine_on(mine_on(*base));
  const Entry& rival = mine_on(mine_on(*base));
  Progress progress(tree, {.memory = {.tip = base->hash}}, listener);
  progress.on_tip_heard(tip);
  progress.on_held(tip, now);
  progress.advance(now + 5s);
  for (const Entry* entry : {&rival, rival.parent}) progress.on_held(*entry, now + 5s);
  EXPECT_EQ(&progress.tip(), &tip);
  EXPECT_EQ(progress.complete_work(), base->work);
  progress.on_held(*tip.parent, now + 5s);
  EXPECT_EQ(progress.complete_work(), tip.work);
}

// A bridge that restarts has only its floor, and must learn where relays that lag stand.
TEST_F(CompleteWork, AClientWithNoTipGetsARelaysTipBelowItsFloorButDoesNotFollowIt) {
  const Entry& lagging = mine_on(*base);
  const Entry& last = mine_on(mine_on(lagging));
  Progress progress(tree, {.memory = {.record = Deliveries({.floor = last.work})}}, listener);
  progress.on_tip_heard(lagging);
  EXPECT_TRUE(progress.lacks(lagging));
  progress.on_held(lagging, now);
  progress.advance(now + 5s);
  EXPECT_FALSE(progress.lacks(lagging));
  EXPECT_FALSE(progress.has_tip());
}

TEST_F(CompleteWork, AnOldRacesLoserIsNotANewClientsFirstTip) {
  const Entry& loser = mine_on(*base);
  const Entry& tip = mine_on(mine_on(mine_on(*base)));
  Progress progress(tree, {}, listener);
  progress.on_tip_heard(tip);
  progress.on_held(loser, now);
  progress.advance(now + 5s);
  ASSERT_FALSE(progress.has_tip());

  // Unless some relay has it as its tip, since the other may never come.
  progress.on_tip_heard(loser);
  EXPECT_EQ(&progress.tip(), &loser);
  EXPECT_EQ(progress.record().values().start, loser.height);
}

TEST_F(CompleteWork, AnOldTipThatIsHeardFirstAfterARestartMakesNothingOwed) {
  const Entry& old = mine_on(*base);
  const Entry& tip = mine_on(mine_on(mine_on(old)));
  Deliveries without_tip = Deliveries::up_to(tree, tip);
  without_tip.owe_from(&tip, tip.height);
  for (const Deliveries& record : {Deliveries({.floor = tip.work}), without_tip}) {
    Progress progress(tree, {.memory = {.record = record}}, listener);
    for (const Entry* heard : {&old, &tip}) progress.on_tip_heard(*heard);
    progress.on_held(tip, now);
    EXPECT_FALSE(progress.lacks(*tip.parent));
    EXPECT_EQ(progress.complete_work(), tip.work);
  }
}

// The client has had `base`. The next block is given up, and the one above it is the tip.
class CompleteWorkWithAHole : public CompleteWork, public Listener {
 protected:
  CompleteWorkWithAHole() {
    progress.on_tip_heard(tip);
    progress.take_wanted();
    progress.on_unavailable(hole);
  }
  void on_gap(ledger::Height /*first*/, ledger::Height /*last*/) override { ++gaps; }

  const Entry& hole = mine_on(*base);
  const Entry& tip = mine_on(hole);
  int gaps = 0;
  Progress progress{tree, {.memory = {.tip = base->hash}}, *this};
};

TEST_F(CompleteWorkWithAHole, NoGapIsToldOnAVerdictThatWasWithdrawn) {
  progress.withdraw_verdicts({hole.height, UINT32_MAX});
  progress.on_held(tip, now);
  progress.advance(now + 5s);
  EXPECT_EQ(gaps, 0);
  EXPECT_EQ(progress.complete_work(), base->work);
  EXPECT_THAT(progress.take_wanted(), testing::Contains(&hole));
}

TEST_F(CompleteWorkWithAHole, AGapIsLackingWhileItIsSoughtAndIsToldOnce) {
  progress.on_held(tip, now);
  for (const bool comes : {false, true}) {
    ASSERT_EQ(progress.complete_work(), tip.work);
    progress.withdraw_verdicts({hole.height, UINT32_MAX});
    EXPECT_THAT(progress.take_wanted(), testing::Contains(&hole));
    EXPECT_EQ(progress.complete_work(), base->work);
    comes ? progress.on_held(hole, now) : progress.on_unavailable(hole);
  }
  EXPECT_EQ(progress.complete_work(), tip.work);
  EXPECT_TRUE(progress.record().values().gaps.empty());
  EXPECT_EQ(gaps, 1);
}

}  // namespace
}  // namespace tessera::client
