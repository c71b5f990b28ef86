#include "slowpath/intake/splits.h"

#include <gmock/gmock.h>

#include "transfer/fixtures.h"

namespace tessera::slowpath {
namespace {

using enum fastpath::SenderKind;
using testing::ElementsAre;
using transfer::RangeSet;

constexpr uint64_t kOfferer = 7;

class SplitsTest : public testing::Test {
 protected:
  explicit SplitsTest(const ledger::Block& its = *transfer::sample_prepared()->block())
      : block(its) {}

  wire::Range range_of(size_t index) const {
    const ledger::BlockTx& transaction = block.transactions()[index];
    return {transaction.offset, transaction.offset + transaction.size};
  }
  // All but the fifth.
  void send_ahead(const std::function<bool(size_t)>& is_public) {
    for (size_t index = 0; const ledger::TxPtr& each : miner::loose_transactions(block)) {
      if (++index == 5) continue;
      mempool.add(each, 0, {.is_public = is_public(index)});
      recent.add(each->wtxid(), {});
    }
  }
  // Index 0 stands for all.
  void name(uint64_t namer, size_t index, fastpath::SenderKind kind = pool) {
    const auto has = [&](const ledger::BlockTx& each) {
      return index == 0 || each.offset == range_of(index).begin;
    };
    name(namer, transfer::Split(block, has), kind);
  }
  void name(uint64_t namer, const transfer::Split& named, fastpath::SenderKind kind = pool) {
    transfer::Recorder recorder;
    wire::Channel channel{&recorder};
    named.send(channel, block.hash());
    EXPECT_TRUE(splits.named_by(kind).take(
        namer, wire::Sealed::split(recorder.sent.back().second).value().payload));
  }
  std::vector<wire::Range> split() const {
    return splits.of(block, RangeSet(range_of(5)), kOfferer).ranges(block).ranges();
  }

  const ledger::Block& block;
  transfer::Mempool mempool;
  RecentTransactions recent;
  Splits splits{mempool, recent};
};

TEST_F(SplitsTest, ARelaysOwnIsWhatItLackedOrWasSentAsPrivate) {
  send_ahead([](size_t index) { return index != 9; });
  EXPECT_THAT(split(), ElementsAre(range_of(5), range_of(9)));
}

TEST_F(SplitsTest, MarksCountForNothingIfMostSayPrivate) {
  send_ahead([](size_t index) { return index == 9; });
  EXPECT_THAT(split(), ElementsAre(range_of(5)));
}

TEST_F(SplitsTest, ARelayThatIsSentNothingAheadTakesAllForPublic) {
  EXPECT_THAT(split(), ElementsAre());
}

TEST_F(SplitsTest, TheFirstThatAMemberNamesStands) {
  send_ahead([](size_t /*index*/) { return true; });
  name(kOfferer, 16, node);
  name(2, 17);
  name(3, 18);
  name(2, 19);
  EXPECT_THAT(split(), ElementsAre(range_of(17)));
}

TEST_F(SplitsTest, WhatWasSentAsPrivateIsAddedToAPoolsAndNotToAPeers) {
  send_ahead([](size_t index) { return index != 9; });
  name(kOfferer, 17);
  EXPECT_THAT(split(), ElementsAre(range_of(9), range_of(17)));
  name(2, 18, peer);
  EXPECT_THAT(split(), ElementsAre(range_of(18)));
}

TEST_F(SplitsTest, APoolsThatIsFarTooLargeGivesWayToTheRelaysOwn) {
  send_ahead([](size_t /*index*/) { return true; });
  name(kOfferer, 0);
  EXPECT_THAT(split(), ElementsAre(range_of(5)));
}

TEST_F(SplitsTest, APoolsOfTwiceWhatTheRelayLackedStandsIfThatWasMuch) {
  const auto sixth = static_cast<uint32_t>(block.bytes().size() / 6);
  for (size_t index = 0; const ledger::TxPtr& each : miner::loose_transactions(block)) {
    if (range_of(++index).begin < sixth) continue;
    mempool.add(each, 0, {.is_public = true});
    recent.add(each->wtxid(), {});
  }
  const transfer::Split named(block, [&](const auto& each) { return each.offset < 2 * sixth; });
  name(kOfferer, named);
  EXPECT_EQ(splits.of(block, RangeSet({0, sixth}), kOfferer).ranges(block).ranges(),
            named.ranges(block).ranges());
}

TEST_F(SplitsTest, ABodyThatCameWithoutItsSketchIsJudgedByTheMempool) {
  send_ahead([](size_t /*index*/) { return true; });
  name(kOfferer, 0);
  const RangeSet all({0, static_cast<uint32_t>(block.bytes().size())});
  EXPECT_THAT(splits.of(block, all, kOfferer).ranges(block).ranges(), ElementsAre(range_of(5)));
}

TEST_F(SplitsTest, ANodesCountsOnlyIfItBroughtTheBlockAndIsNotFarTooLarge) {
  send_ahead([](size_t /*index*/) { return true; });
  name(kOfferer + 1, 16, node);
  name(kOfferer + 2, 0, node);
  EXPECT_THAT(split(), ElementsAre(range_of(5)));
  EXPECT_THAT(splits.of(block, RangeSet(range_of(5)), kOfferer + 2).ranges(block).ranges(),
              ElementsAre(range_of(5)));
  name(kOfferer, 17, node);
  EXPECT_THAT(split(), ElementsAre(range_of(17)));
}

// The relay lacks the first 600 KB.
class LargeSplits : public SplitsTest {
 protected:
  static constexpr uint32_t kLacked = 600'000;

  static const ledger::Block& large_block() {
    constexpr size_t kBytes = 2'000'000;
    static const ledger::BlockPtr mined =
        miner::Miner(ledger::ChainParams::tessera(), {.seed = 1, .block_bytes = kBytes})
            .mine({.bytes = kBytes})
            .block;
    return *mined;
  }
  LargeSplits() : SplitsTest(large_block()) {
    for (size_t index = 0; const ledger::TxPtr& each : miner::loose_transactions(block)) {
      if (range_of(++index).begin < kLacked) continue;
      mempool.add(each, 0, {.is_public = true});
      recent.add(each->wtxid(), {});
    }
  }
  transfer::Split up_to(uint32_t end) const {
    return {block, [&](const auto& each) { return each.offset < end; }};
  }
  transfer::Split chosen() const { return splits.of(block, RangeSet({0, kLacked}), kOfferer); }
};

TEST_F(LargeSplits, APoolsStandsIfItAddsLittle) {
  name(kOfferer, up_to(kLacked + 100'000));
  EXPECT_EQ(chosen(), up_to(kLacked + 100'000));
}

TEST_F(LargeSplits, APoolsThatWouldMakeTheHeadHalfAsLargeAgainGivesWay) {
  name(kOfferer, up_to(kLacked + 300'000));
  EXPECT_EQ(chosen(), up_to(kLacked));
}

TEST_F(LargeSplits, RelaysThatChoseAtOnceEndWithTheLeastUnlessThatIsFarLess) {
  const transfer::Split own = up_to(kLacked + 300'000);
  name(1, up_to(kLacked + 310'000), peer);
  name(2, own, peer);
  name(3, up_to(kLacked), peer);
  EXPECT_EQ(splits.better_than(own, block), std::nullopt);
  name(4, up_to(kLacked + 280'000), peer);
  name(5, up_to(kLacked + 290'000), peer);
  EXPECT_EQ(splits.better_than(own, block), up_to(kLacked + 280'000));
}

}  // namespace
}  // namespace tessera::slowpath
