#include "miner/miner.h"

#include "base/error.h"
#include "ledger/rules.h"
#include "store/fixture.h"

namespace tessera::miner {
namespace {

using ledger::BodyFault;
using ledger::ChainParams;
using ledger::HeaderVerdict;
using ledger::Violation;
using store::IsAccepted;

const std::map<Flaw, std::string_view> kExpectedReasons{
    {Flaw::no_work, to_string(HeaderVerdict::no_work)},
    {Flaw::bad_version, to_string(HeaderVerdict::bad_version)},
    {Flaw::bad_bits, to_string(HeaderVerdict::bad_bits)},
    {Flaw::too_old, to_string(HeaderVerdict::too_old)},
    {Flaw::wrong_body, to_string(BodyFault::wrong_merkle_root)},
    {Flaw::wrong_commitment, to_string(BodyFault::wrong_witness_commitment)},
    {Flaw::uncommitted_witness, to_string(BodyFault::uncommitted_witness)},
    {Flaw::too_large, to_string(Violation::too_large)},
    {Flaw::too_heavy, to_string(Violation::too_heavy)},
    {Flaw::no_coinbase, to_string(Violation::no_coinbase)},
    {Flaw::second_coinbase, to_string(Violation::second_coinbase)},
    {Flaw::bad_coinbase_size, to_string(Violation::bad_coinbase_size)},
    {Flaw::bad_coinbase_height, to_string(Violation::bad_coinbase_height)},
    {Flaw::no_outputs, to_string(Violation::no_outputs)},
    {Flaw::bad_amount, to_string(Violation::bad_amount)},
    {Flaw::not_final, to_string(Violation::not_final)},
    {Flaw::too_many_sigops, to_string(Violation::too_many_sigops)},
    {Flaw::missing_input, to_string(Violation::missing_input)},
    {Flaw::double_spend, to_string(Violation::double_spend)},
    {Flaw::immature_spend, to_string(Violation::immature_spend)},
    {Flaw::sequence_locked, to_string(Violation::sequence_locked)},
    {Flaw::unsupported_spend, to_string(Violation::unsupported_spend)},
    {Flaw::overspend, to_string(Violation::overspend)},
    {Flaw::overpay, to_string(Violation::overpay)},
    {Flaw::wrong_key, to_string(Violation::wrong_key)},
    {Flaw::bad_signature, to_string(Violation::bad_signature)},
};

void expect_refusal(store::Rig& rig, Flaw flaw, size_t bytes) {
  SCOPED_TRACE(fmt::format("{} {} {}", rig.params.name, to_string(flaw), bytes));
  const Mined mined = rig.miner.mine({.bytes = bytes, .flaw = flaw});
  EXPECT_FALSE(mined.valid);
  EXPECT_EQ(has_claimed_work(mined.header, mined.hash, rig.params), flaw != Flaw::no_work);
  if (mined.block) {
    EXPECT_THAT(rig.chain->accept(mined.block), store::IsInvalid(kExpectedReasons.at(flaw)));
  } else {
    EXPECT_EQ(to_string(ledger::parse_block(mined.bytes).fault), kExpectedReasons.at(flaw));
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
  EXPECT_EQ(all_flaws(ChainParams::regtest()).size(), kExpectedReasons.size());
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

}  // namespace
}  // namespace tessera::miner
