// Each limit, just inside and just outside. The miner's tests break every rule once, end to end.
#include "ledger/rules.h"

#include <gtest/gtest.h>

#include "miner/assembly.h"

namespace tessera::ledger {
namespace {

using miner::Draft;

class Rules : public testing::Test {
 protected:
  static constexpr BlockContext kContext{.height = 200, .median_time = 1'600'000'000};

  BlockPtr block_of(const std::vector<Draft>& drafts) const {
    miner::BlockParts parts{.header = params_.genesis, .coinbase = coinbase_};
    for (const Draft& draft : drafts) parts.transactions.push_back(parse_transaction(draft.sign()));
    return parse_block(miner::assemble(parts)).block;
  }
  Violation check(const std::vector<Draft>& drafts) const {
    return check_spending(*block_of(drafts), kContext, params_, {coin_}).violation;
  }
  Violation check() const { return check({payment_}); }
  Draft child() const {
    return {.inputs = {{{payment_.txid(), 0}}}, .outputs = {{800, miner::script_paying(1)}}};
  }

  ChainParams params_ = ChainParams::regtest();
  Coin coin_{
      .at = {{{1}}, 0}, .value = 1000, .height = 100, .median_time = kContext.median_time - 1024};
  Draft coinbase_{
      .inputs = {{kNoOutPoint}}, .outputs = {{0, {}}}, .input_script = height_script(200)};
  Draft payment_{.inputs = {{coin_.at}}, .outputs = {{900, miner::script_paying(0)}}};
};

TEST_F(Rules, TheCoinbaseMayTakeTheHalvedRewardAndTheFees) {
  coinbase_.outputs[0].value = 25 * kCoin + 100;
  EXPECT_EQ(check(), Violation::none);
  ++coinbase_.outputs[0].value;
  EXPECT_EQ(check(), Violation::overpay);
}

TEST_F(Rules, AmountsCannotWrap) {
  payment_.outputs[0].value = 1000;
  EXPECT_EQ(check(), Violation::none);
  payment_.outputs = {{kMaxMoney, {}}};
  EXPECT_EQ(check(), Violation::overspend);
  payment_.outputs.push_back({1, {}});
  EXPECT_EQ(check(), Violation::bad_amount);
}

TEST_F(Rules, RewardsMatureAfterExactly100Blocks) {
  coin_.is_reward = 1;
  EXPECT_EQ(check(), Violation::none);
  coin_.height = 101;
  EXPECT_EQ(check(), Violation::immature_spend);
}

TEST_F(Rules, LockTimes) {
  for (const uint32_t now : {kContext.height, kContext.median_time}) {
    payment_.lock_time = now;
    payment_.sequence = UINT32_MAX;
    EXPECT_EQ(check(), Violation::none);
    --payment_.sequence;
    EXPECT_EQ(check(), Violation::not_final);
    --payment_.lock_time;
    EXPECT_EQ(check(), Violation::none);
  }
}

TEST_F(Rules, RelativeLockTimes) {
  for (const uint32_t longest : {100U, 1U << 22 | 2}) {
    payment_.sequence = longest;
    EXPECT_EQ(check(), Violation::none);
    ++payment_.sequence;
    EXPECT_EQ(check(), Violation::sequence_locked);
  }
}

TEST_F(Rules, SignatureOperationsAreCountedOutsidePushes) {
  payment_.outputs.push_back({0, Bytes(19'999, 0xac)});
  payment_.outputs.push_back({0, {2, 0xac, 0xae, 0x4c, 1, 0xac, 0x4d, 9, 0, 0xac}});
  EXPECT_EQ(check(), Violation::none);
  payment_.outputs.push_back({0, {0xad}});
  EXPECT_EQ(check(), Violation::too_many_sigops);
}

TEST_F(Rules, CoinsAreSpentOnceAndOnlyAfterTheyAreMade) {
  EXPECT_EQ(check({payment_, child()}), Violation::none);
  EXPECT_EQ(check({child(), payment_}), Violation::missing_input);
  Draft twice = child();
  twice.inputs.push_back(twice.inputs[0]);
  EXPECT_EQ(check({payment_, twice}), Violation::double_spend);
  payment_.outputs[0].script = {0x51};  // Anyone could spend this in Bitcoin.
  EXPECT_EQ(check({payment_, child()}), Violation::missing_input);
}

TEST_F(Rules, TheUndoRecordRestoresTheCoinsExactly) {
  const BlockPtr block = block_of({payment_, child()});
  const CoinChange change = check_spending(*block, kContext, params_, {coin_}).change;
  ASSERT_EQ(change.spent.size(), 2);
  EXPECT_EQ(to_hex(bytes_of(change.spent[0])), to_hex(bytes_of(coin_)));
  EXPECT_EQ(change.created.back().value, 800);

  const CoinChange restored = CoinChange::restore(*block, kContext, change.undo_record());
  const auto hex = [](const Coin& coin) { return to_hex(bytes_of(coin)); };
  EXPECT_TRUE(std::ranges::equal(restored.spent, change.spent, {}, hex, hex));
  EXPECT_TRUE(std::ranges::equal(restored.created, change.created, {}, hex, hex));
  EXPECT_EQ(CoinChange::restore(*block, kContext, {}).spent[0].at, coin_.at);
}

TEST_F(Rules, OnlyInputsFromEarlierBlocksAreLookedUp) {
  EXPECT_EQ(earlier_inputs(*block_of({payment_, child()})), OutPointSet{coin_.at});
}

TEST(HeightScript, IsTheShortestPush) {
  const std::map<Height, std::string> scripts{
      {1, "51"},       {16, "60"},           {17, "0111"},         {127, "017f"},
      {128, "028000"}, {32'768, "03008000"}, {702'861, "038db90a"}};
  for (const auto& [height, script] : scripts) EXPECT_EQ(to_hex(height_script(height)), script);
}

}  // namespace
}  // namespace tessera::ledger
