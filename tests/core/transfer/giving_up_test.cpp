// When a block is given up, and when that is withdrawn: hearing.h and verdicts.h.
#include "transfer/following.h"

namespace tessera::transfer {
namespace {

using ledger::Entry;
using testing::IsEmpty;
using testing::SizeIs;

// The client lacks kOld blocks that are deep enough to be given up. A block comes as soon as it is
// described, unless `bodies_come` is unset.
class GivingUp : public Following {
 protected:
  static constexpr ledger::Height kOld = 40;

  GivingUp() {
    optional = false;
    tracker.add_branch(*tip);
    for (const Entry* at = tip; at->height > kOld; at = at->parent) held.insert(at->hash);
  }

  const Entry* at(ledger::Height height) const {
    return ledger::HeaderTree::ancestor(tree.find(tip->hash), height);
  }
  FakeHolder& add_relay(HolderId id, ledger::Height lowest, ledger::Height highest = UINT32_MAX) {
    FakeHolder& relay = add(id, truth);
    relay.lowest_block = lowest;
    relay.highest_block = highest;
    announce(id, at(std::min(highest, tip->height)));
    return relay;
  }
  FakeHolder& add_pruned(HolderId id) { return add_relay(id, kOld + 1); }
  FakeHolder& add_hijacked(HolderId id) {
    FakeHolder& relay = add_relay(id, 1);
    relay.source->usable = false;
    return relay;
  }
  void seek(Duration span) {
    tracker.want(*at(kOld));
    for (const Instant end = now + span; now < end;) {
      run(5ms);
      if (!bodies_come) {
        fetcher.advance(now);
        continue;
      }
      for (const ledger::Hash& block : order()) {
        if (held.insert(block).second) tracker.poke();
      }
    }
  }
  // As in the client's upkeep.
  void ask_after_gaps() {
    RangeSet given_up;
    for (const ledger::Hash& block : unavailable)
      given_up.add({tree.find(block)->height, tree.find(block)->height + 1});
    tracker.ask_after(given_up, now);
    seek(1s);
  }
  size_t lacking() const { return tip->height - held.size(); }

  bool wants(const Entry& entry) const override {
    return Following::wants(entry) && std::ranges::count(unavailable, entry.hash) == 0;
  }
  void on_verdicts_withdrawn(ledger::Height from, Instant /*now*/) override {
    ++withdrawals;
    std::erase_if(unavailable, [&](const auto& block) { return tree.find(block)->height >= from; });
    for (ledger::Height height = from; height <= kOld; ++height) tracker.want(*at(height));
  }
  bool is_awaited(const Entry& entry) const override { return awaited && wants(entry); }
  void on_unavailable(const Entry& entry, bool is_gone) override {
    Following::on_unavailable(entry, is_gone);
    gone += is_gone ? 1 : 0;
  }
  RelaySet running_relays() const override { return running; }
  uint64_t questions_dropped() const override { return drops_all ? ++dropped : 0; }

  const Entry* tip = grow(truth, truth.root(), kOld + wire::kForkWindow + 1);
  RelaySet running;
  bool bodies_come = true;
  bool awaited = false;
  size_t gone = 0;
  bool drops_all = false;
  mutable uint64_t dropped = 0;
  size_t withdrawals = 0;
};

TEST_F(GivingUp, ALaggingRelaysDenialIsNotYet) {
  add_relay(0, 1, 5);
  add_hijacked(1);
  seek(100s);
  EXPECT_THAT(unavailable, IsEmpty());
  EXPECT_EQ(lacking(), kOld - 5);
}

TEST_F(GivingUp, ARelayThatIsStuckKeepsNobodyWaitingForWhatTheOthersHavePruned) {
  add_relay(0, 1, 5);
  add_pruned(1);
  seek(1s);
  EXPECT_THAT(unavailable, SizeIs(kOld - 5));
}

TEST_F(GivingUp, ADenialFromBeforeARelayCaughtUpCountsForNothing) {
  FakeHolder& lagging = add_relay(0, 1, 0);
  FakeHolder& pruned = add_pruned(1);
  pruned.silent = true;
  seek(3s);
  lagging.silent = true;
  lagging.highest_block = UINT32_MAX;
  announce(0, tip);
  pruned.silent = false;
  seek(3s);
  EXPECT_THAT(unavailable, IsEmpty());
  lagging.silent = false;
  seek(3s);
  EXPECT_EQ(lacking(), 0U);
}

// It denies each block until it has fetched it, and takes two minutes for all.
TEST_F(GivingUp, ANeighbourThatFetchesOneBlockAfterAnotherIsWaitedFor) {
  add_pruned(0);
  add_hijacked(1);
  FakeHolder& neighbour = add(kNeighbour, truth);
  for (neighbour.lowest_block = kOld + 1; neighbour.lowest_block > 0; --neighbour.lowest_block)
    seek(3s);
  EXPECT_THAT(unavailable, IsEmpty());
  EXPECT_EQ(lacking(), 0U);
}

TEST_F(GivingUp, ANeighbourIsAskedEvenIfEveryRelayHasPruned) {
  add_pruned(0);
  add(kNeighbour, truth, 300ms).lowest_block = 31;
  seek(3s);
  EXPECT_THAT(unavailable, SizeIs(30));
  EXPECT_EQ(lacking(), 30U);
}

TEST_F(GivingUp, ADeadRelayAndNeighboursWithNothingKeepNobodyWaitingForGood) {
  add_pruned(0);
  add_hijacked(1);
  add(kNeighbour, truth).has_bodies = false;
  add(kNeighbour + 1, truth).silent = true;
  add(kNeighbour + 2, truth);
  bodies_come = false;
  seek(60s);
  EXPECT_THAT(unavailable, SizeIs(kOld));
}

// One that needs over a minute for a block looks the same until then, and is asked again later.
TEST_F(GivingUp, WhileTheMissingRelayRunsANeighbourWithNothingHasAMinute) {
  add_pruned(0);
  add_hijacked(1);
  running.set();
  FakeHolder& neighbour = add(kNeighbour, truth);
  neighbour.has_bodies = false;
  seek(59s);
  EXPECT_THAT(unavailable, IsEmpty());
  seek(4s);
  EXPECT_THAT(unavailable, SizeIs(kOld));
  neighbour.has_bodies = true;
  ask_after_gaps();
  EXPECT_EQ(lacking(), 0U);
}

TEST_F(GivingUp, ANeighbourThatSendsFalseBytesWithoutEndKeepsNobodyWaitingForGood) {
  add_pruned(0);
  FakeHolder& liar = add(kNeighbour, truth);
  liar.lowest_block = kOld;
  liar.source->neighbour = liar.sends_zeros = true;
  liar.body_bytes = 50'000;
  bodies_come = false;
  seek(100s);
  EXPECT_GT(fetcher.counters().failed_checks, 2U);
  EXPECT_THAT(unavailable, SizeIs(kOld));
}

TEST_F(GivingUp, ANeighbourThatDripsFalseBytesCostsAFewMinutesForAllBlocks) {
  add_pruned(0);
  add_hijacked(1);
  running.set(1);
  FakeHolder& liar = add(kNeighbour, truth, 900ms);
  liar.source->neighbour = liar.sends_zeros = true;
  liar.body_bytes = 1'500'000;
  liar.drip_bytes = 4 * wire::kPieceBytes;
  bodies_come = false;
  seek(7min);
  EXPECT_THAT(unavailable, SizeIs(kOld));
}

TEST_F(GivingUp, ARelayThatHasLeftTheRosterIsNotHeard) {
  add_relay(0, 1, 5);
  tracker.want(*at(kOld));
  tracker.on_description(1, {at(kOld)->hash, true, kOld, info_of(*at(kOld))}, now);
  EXPECT_FALSE(fetching(at(kOld)));
}

// A relay that holds the blocks and is deaf for a long time looks the same as this liar. The
// cautious answer would let one liar keep everyone stale, so the verdict is given, and withdrawn.
TEST_F(GivingUp, ARelayThatIgnoresEveryQuestionDefaultsUntilItAnswers) {
  add_pruned(0);
  FakeHolder& mute = add_relay(1, 1);
  mute.silent = true;
  seek(10s);
  EXPECT_THAT(unavailable, IsEmpty());
  seek(30s);
  EXPECT_THAT(unavailable, SizeIs(kOld));
  ask_after_gaps();
  EXPECT_EQ(withdrawals, 0U) << "so far it may be either";
  mute.silent = false;
  ask_after_gaps();
  EXPECT_EQ(lacking(), 0U);
}

TEST_F(GivingUp, QuestionsThatNeverLeftCountForNothing) {
  add_pruned(0);
  add_relay(1, 1).silent = true;
  drops_all = true;
  seek(100s);
  EXPECT_THAT(unavailable, IsEmpty());
}

// On such a line a relay's polls too may all be lost for a long time.
TEST_F(GivingUp, OnALossyLineARelayMayBeOutOfReachForLonger) {
  add_pruned(0).lost_per_mille = 480;
  add_hijacked(1);
  seek(40s);
  EXPECT_THAT(unavailable, IsEmpty());
  seek(40s);
  EXPECT_THAT(unavailable, SizeIs(kOld));
}

// The others' downloads starve meanwhile.
TEST_F(GivingUp, ARelayThatSuppliesOneBlockAfterAnotherDefaultsOnNone) {
  add_pruned(0);
  add_relay(1, 1);
  bodies_come = false;
  for (ledger::Height height = 1; height <= kOld; ++height) {
    seek(3s);
    held.insert(at(height)->hash);
  }
  EXPECT_THAT(unavailable, IsEmpty());
}

TEST_F(GivingUp, ARelayThatRunsMayBeOutOfReachForAMinute) {
  add_pruned(0);
  add_hijacked(1);
  running.set();
  seek(55s);
  EXPECT_THAT(unavailable, IsEmpty());
  seek(8s);
  EXPECT_THAT(unavailable, SizeIs(kOld));
}

TEST_F(GivingUp, ABlockIsGoneOnceEveryRelayHasDeniedIt) {
  awaited = true;
  add_pruned(0);
  FakeHolder& away = add_pruned(1);
  away.source->usable = false;
  seek(1min);
  EXPECT_THAT(unavailable, IsEmpty());
  away.source->usable = true;
  seek(1s);
  EXPECT_EQ(gone, kOld);
}

TEST_F(GivingUp, EachBlockThatComesRenewsTheOthersReprieve) {
  awaited = true;
  add_pruned(0);
  const FakeHolder& pruned = holders.at(0);
  add_hijacked(1);
  seek(1min);
  const size_t asked = pruned.asked;
  run(Reprieves::kLength - 2min);
  held.insert(at(1)->hash);
  run(Reprieves::kLength - 1s);
  EXPECT_EQ(pruned.asked, asked) << "a block that rests costs nothing";
  EXPECT_THAT(unavailable, IsEmpty());
  run(15s);
  EXPECT_THAT(unavailable, SizeIs(kOld - 1));
  EXPECT_EQ(gone, 0U);
}

class GivingUpUnderLoss : public GivingUp, public testing::WithParamInterface<uint32_t> {};

TEST_P(GivingUpUnderLoss, APathThatLosesHalfEachWayDeniesNothing) {
  add_pruned(0);
  FakeHolder& lossy = add_relay(1, 1);
  lossy.lost_per_mille = 500;
  lossy.loses_questions = true;
  lossy.dice.seed(GetParam());
  seek(60s);
  EXPECT_THAT(unavailable, IsEmpty());
  EXPECT_EQ(lacking(), 0U);
}

// Its few answers say little of the path.
TEST_P(GivingUpUnderLoss, TheOnlyBlockThatIsLackingMayStandStillForLong) {
  for (ledger::Height height = 1; height < kOld; ++height) held.insert(at(height)->hash);
  add_pruned(0);
  FakeHolder& lossy = add_relay(1, 1);
  bodies_come = false;
  seek(500ms);
  ASSERT_TRUE(fetching(at(kOld)));
  lossy.lost_per_mille = 500;
  lossy.loses_questions = true;
  lossy.dice.seed(GetParam());
  seek(40s);
  EXPECT_THAT(unavailable, IsEmpty());
}
INSTANTIATE_TEST_SUITE_P(Seeds, GivingUpUnderLoss, testing::Range(1U, 9U));

TEST_F(GivingUp, AVerdictIsWithdrawnWhenARelayComesIntoReach) {
  add_pruned(0);
  FakeHolder& hijacked = add_hijacked(1);
  seek(12s);
  ASSERT_THAT(unavailable, SizeIs(kOld));
  hijacked.source->usable = true;
  seek(1s);
  EXPECT_EQ(lacking(), 0U);
}

TEST_F(GivingUp, AVerdictIsWithdrawnWhenALaggingRelayCatchesUp) {
  add_pruned(0);
  FakeHolder& lagging = add_relay(1, 1, 5);
  seek(1s);
  for (const ledger::Height height : {ledger::Height{20}, tip->height}) {
    announce(1, at(lagging.highest_block = height));
    seek(11s);
    EXPECT_EQ(lacking(), kOld - std::min(height, kOld));
  }
}

TEST_F(GivingUp, AVerdictIsWithdrawnWhenANeighbourTurnsUpWithTheBlocks) {
  FakeHolder& pruned = add_pruned(0);
  add_hijacked(1);
  seek(12s);
  ASSERT_THAT(unavailable, SizeIs(kOld));
  FakeHolder& neighbour = add(kNeighbour, truth);
  neighbour.has_bodies = false;
  ask_after_gaps();
  EXPECT_EQ(withdrawals, 0U);
  neighbour.has_bodies = true;
  pruned.source->usable = false;
  tracker.on_description(kNeighbour, {at(kOld)->hash, true, kOld, info_of(*at(kOld))}, now);
  seek(2s);
  EXPECT_EQ(withdrawals, 0U) << "with no relay in reach, it might seek them for good";
  pruned.source->usable = true;
  seek(2s);
  EXPECT_EQ(lacking(), 0U);
}

TEST_F(GivingUp, WhatEveryRelayHasPrunedIsNotSoughtAgain) {
  FakeHolder& pruned = add_pruned(0);
  seek(1s);
  pruned.source->usable = false;
  seek(1s);
  pruned.source->usable = true;
  const FakeHolder& neighbour = add(kNeighbour, truth);
  ask_after_gaps();
  EXPECT_THAT(unavailable, SizeIs(kOld));
  EXPECT_EQ(withdrawals, 0U);
  EXPECT_EQ(neighbour.asked, 0U);
}

TEST_F(GivingUp, ALiarThatComesAndGoesWithdrawsVerdictsEverMoreRarely) {
  add_pruned(0);
  FakeHolder& liar = add_hijacked(1);
  liar.silent = true;
  for (int turn = 0; turn < 50; ++turn) {
    seek(12s);
    liar.source->usable = true;
    seek(5ms);
    liar.source->usable = false;
  }
  EXPECT_EQ(withdrawals, 6U);  // after 10, 20, 40, 80 and 160 s
}

}  // namespace
}  // namespace tessera::transfer
