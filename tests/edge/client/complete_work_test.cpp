// Up to where a client lacks nothing, which is what its freshness rests on.
#include <gtest/gtest.h>

#include "client/chain/lineage.h"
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

TEST_F(CompleteWork, FollowsAChainBackToTheBranchOnWhichANewClientStarted) {
  const Entry& first = mine_on(mine_on(*base));
  const Entry& rival = mine_on(mine_on(*base));
  const Entry& next = mine_on(first);
  Progress progress(tree, {}, listener);
  progress.on_tip_heard(first);
  for (const Entry* entry : {rival.parent, &rival, &first, &next}) progress.on_held(*entry, now);
  progress.advance(now + 5s);
  EXPECT_EQ(progress.complete_work(), next.work);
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
  EXPECT_EQ(progress.take_earlier_start(), loser.height);
}

TEST_F(CompleteWork, AnOldTipThatIsHeardFirstAfterARestartMakesNothingOwed) {
  const Entry& old = mine_on(*base);
  const Entry& tip = mine_on(mine_on(mine_on(old)));
  for (const Memory& memory :
       {Memory{.confirmed_work = tip.work},
        Memory{.owed_from = tip.height, .lineage = lineage_of(tip), .confirmed_work = tip.work}}) {
    Progress progress(tree, {.memory = memory}, listener);
    for (const Entry* heard : {&old, &tip}) progress.on_tip_heard(*heard);
    progress.on_held(tip, now);
    EXPECT_FALSE(progress.lacks(*tip.parent));
    EXPECT_EQ(progress.complete_work(), tip.work);
  }
}

}  // namespace
}  // namespace tessera::client
