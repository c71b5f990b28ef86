// Up to where a client lacks nothing, which is what its freshness rests on.
#include <gtest/gtest.h>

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

}  // namespace
}  // namespace tessera::client
