#include "miner/miner.h"

#include "base/error.h"
#include "ledger/rules.h"
#include "store/fixture.h"

namespace tessera::miner {
namespace {

using ledger::ChainParams;
using store::IsAccepted;

void expect_refusal(store::Rig& rig, Flaw flaw, size_t bytes) {
  SCOPED_TRACE(fmt::format("{} {} {}", rig.params.name, to_string(flaw), bytes));
  const Mined mined = rig.miner.mine({.bytes = bytes, .flaw = flaw});
  EXPECT_FALSE(mined.valid);
  EXPECT_EQ(has_claimed_work(mined.header, mined.hash, rig.params), flaw != Flaw::no_work);
  if (mined.block) {
    EXPECT_THAT(rig.chain->accept(mined.block), store::IsInvalid(flaw.reason()));
  } else {
    EXPECT_EQ(to_string(ledger::parse_block(mined.bytes).fault), flaw.reason());
  }
  const Mined child = rig.miner.mine({.parent = mined.hash, .bytes = bytes});
  EXPECT_FALSE(child.valid);
  EXPECT_FALSE(rig.chain->accept(child.block).block);
}

TEST(Miner, EachFlawBreaksItsOwnRuleAndIsNeverHeld) {
  for (const ChainParams& params : {ChainParams::tessera(), ChainParams::regtest()}) {
    store::Rig rig({}, params);
    for (const Flaw flaw : all_flaws(params)) {
      EXPECT_EQ(flaw_named(to_string(flaw)), flaw);
      for (const size_t bytes : {0, 3000}) expect_refusal(rig, flaw, bytes);
      rig.grow(1);
    }
    EXPECT_EQ(held_by(rig.reopen()), store::hashes_of(rig.blocks));
  }
  EXPECT_EQ(all_flaws(ChainParams::regtest()).size(), 26);
  EXPECT_FALSE(flaw_named("mixed"));
}

TEST(Miner, FlawsDoNotDependOnTheDate) {
  store::Rig rig({}, ChainParams::tessera());
  for (int count = 0; count < 12; ++count) {
    ASSERT_THAT(rig.chain->accept(rig.miner.mine({.time = 4'000'000'000}).block), IsAccepted());
  }
  for (const Flaw flaw : all_flaws(rig.params)) expect_refusal(rig, flaw, 0);
}

TEST(Miner, BlocksHaveExactlyTheSizeAskedFor) {
  store::Rig rig{store::Options{}};
  for (size_t bytes = 200; bytes < 100'000; bytes += 1 + bytes / 20) {
    const Mined mined = rig.miner.mine({.bytes = bytes, .huge_transactions = bytes % 5 == 0});
    EXPECT_EQ(mined.bytes.size(), bytes);
    ASSERT_THAT(rig.chain->accept(mined.block), IsAccepted());
  }
  EXPECT_EQ(rig.miner.mine().block->transactions().size(), 1);
  EXPECT_THROW(rig.miner.mine({.bytes = 4'000'001}), InputError);
}

TEST(Miner, FullBlocksHaveTheStatedMixAndNeedNoMoreFunding) {
  const ChainParams params = ChainParams::tessera();
  Miner miner(params, {.seed = 7, .spare_bytes = 100'000, .threads = 2});
  store::MemoryDisk disk;
  store::Chain chain(disk, params, {.threads = 2});
  EXPECT_EQ(miner.prefix().size(), params.maturity);
  for (const auto& block : miner.prefix()) ASSERT_THAT(chain.accept(block), IsAccepted());
  for (int round = 0; round < 3; ++round) {
    const Mined mined = miner.mine({.bytes = 1'500'000});
    size_t inputs = 0;
    for (const auto& tx : loose_transactions(*mined.block)) {
      inputs += ledger::fields_of(tx->bytes()).inputs.size();
    }
    EXPECT_NEAR(mined.block->transactions().size(), 4000, 400);
    EXPECT_NEAR(inputs, 7000, 400);
    ASSERT_THAT(chain.accept(mined.block), IsAccepted());
  }
  const Mined largest = miner.mine({.bytes = params.max_block_bytes, .huge_transactions = true});
  EXPECT_LT(largest.block->transactions().size(), 60);
  EXPECT_THAT(chain.accept(largest.block), IsAccepted());
  const auto spare = miner.spare_transactions(100'000);
  EXPECT_GT(spare.size(), 100);
  EXPECT_THAT(chain.precheck(spare), testing::Each(store::Precheck::valid));
}

TEST(Miner, TheSeedAloneDecidesTheBytes) {
  const auto mine = [](uint64_t seed, unsigned threads) {
    return Miner(store::quick_params(), {.seed = seed, .block_bytes = 30'000, .threads = threads})
        .mine({.bytes = 30'000})
        .bytes;
  };
  EXPECT_EQ(mine(1, 0), mine(1, 4));
  EXPECT_NE(mine(1, 0), mine(2, 0));
}

TEST(Miner, SiblingsShareTransactionsUnlessTheirVariantsDiffer) {
  Miner miner(store::quick_params(), {.block_bytes = 3000});
  const ledger::Hash parent = miner.tip();
  const auto sibling = [&](uint64_t variant) {
    return miner.mine({.parent = parent, .bytes = 3000, .time = 1'800'000'000, .variant = variant});
  };
  const std::array blocks{sibling(0), sibling(0), sibling(1)};
  EXPECT_NE(blocks[0].hash, blocks[1].hash);
  EXPECT_EQ(blocks[0].block->transactions()[1].txid, blocks[1].block->transactions()[1].txid);
  EXPECT_NE(blocks[0].block->transactions()[1].txid, blocks[2].block->transactions()[1].txid);
  EXPECT_EQ(blocks[0].header.time, 1'800'000'000);
  EXPECT_EQ(miner.tip(), blocks[0].hash);
}

TEST(Miner, ARivalSharesAllButItsOwnTransactions) {
  Miner miner(ledger::ChainParams::tessera(), {.block_bytes = 200'000, .spare_bytes = 20'000});
  const Mined first = miner.mine({.bytes = 200'000});
  const Mined rival =
      miner.mine({.parent = first.header.parent, .bytes = 200'000, .own_bytes = 20'000});
  std::map<ledger::OutPoint, ledger::Hash> spenders;
  for (const ledger::TxPtr& tx : loose_transactions(*first.block)) {
    for (const auto& input : ledger::fields_of(tx->bytes()).inputs)
      spenders[input.spends] = tx->txid();
  }
  size_t shared = 0;
  size_t conflicts = 0;
  for (const ledger::TxPtr& tx : loose_transactions(*rival.block)) {
    const auto found = spenders.find(ledger::fields_of(tx->bytes()).inputs[0].spends);
    if (found != spenders.end())
      (found->second == tx->txid() ? shared : conflicts) += tx->bytes().size();
  }
  EXPECT_EQ(rival.bytes.size(), 200'000);
  EXPECT_NEAR(shared, 180'000, 3'000);
  EXPECT_LT(conflicts, 3'000);  // The last few shared ones are cut to fit.
}

}  // namespace
}  // namespace tessera::miner
