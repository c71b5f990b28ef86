#include "slowpath/forecast/candidates.h"

#include <gmock/gmock.h>

#include "transfer/coding/page.h"

namespace tessera::slowpath {
namespace {

using Transactions = std::vector<ledger::TxPtr>;
using testing::IsEmpty;

class Choice : public testing::Test {
 protected:
  static constexpr size_t kTxBytes = 10'000;
  static constexpr wire::PoolId kJunkPool = 9;

  // `share` of the capacity in new transactions, named by these pools.
  Transactions arrive(double share, ledger::Amount rate, const std::vector<wire::PoolId>& pools) {
    const Bytes script(kTxBytes);
    Transactions transactions(std::lround(share * static_cast<double>(capacity) / kTxBytes));
    for (ledger::TxPtr& transaction : transactions) {
      transaction = ledger::parse_transaction(
          ledger::encode({.inputs = {{.spends = {{}, made++}}}, .outputs = {{0, script}}}));
      for (const wire::PoolId pool : pools) {
        candidates.on_named(transfer::brief_id(transaction->wtxid()), pool);
      }
      mempool.add(transaction, pools.front());
      candidates.add(transaction, pools.front(), now);
      candidates.on_checked(*transaction, rate * std::ssize(transaction->bytes()));
    }
    return transactions;
  }
  void mine(const Transactions& transactions) {
    candidates.on_block(*transfer::make_page(transactions));
  }
  double share_of(const Transactions& transactions) const {
    return static_cast<double>(transactions.size() * kTxBytes) / static_cast<double>(capacity);
  }

  transfer::Mempool mempool;
  Candidates candidates{mempool};
  const size_t capacity = candidates.capacity();
  Instant now{};
  uint32_t made = 0;
};

TEST_F(Choice, TakesTheBestPayingAndTheRestWhenABlockMakesRoom) {
  const Transactions cheap = arrive(0.5, 1, {1, 2});
  const Transactions dear = arrive(0.6, 10, {1, 2});
  const Transactions middling = arrive(0.4, 5, {1, 2});
  EXPECT_THAT(candidates.choose(),
              testing::AllOf(testing::IsSupersetOf(dear),
                             testing::Each(testing::Not(testing::AnyOfArray(cheap)))));
  arrive(0.1, 1, {3});
  EXPECT_THAT(candidates.choose(), IsEmpty()) << "a pool's own must pay as well";
  mine(dear);
  EXPECT_THAT(candidates.choose(), testing::IsSupersetOf(cheap));
}

TEST_F(Choice, FillsOnceFromABulkAndGivesItUpWhenBlocksPassItOver) {
  double chosen = 0;
  for (int part = 0; part < 6; ++part, now += 100ms) {
    arrive(0.5, 1, {1, 2});
    chosen += share_of(candidates.choose());
  }
  EXPECT_NEAR(chosen, 1, 0.02);
  now += 1s;
  const Transactions later = arrive(0.6, 1, {1, 2});
  EXPECT_EQ(candidates.choose(), later);
  mine(later);
  EXPECT_THAT(candidates.choose(), IsEmpty());
}

TEST_F(Choice, LetsOnePoolsJunkDisplaceNothingAndBoundsIt) {
  double junk = 0;
  for (ledger::Amount block = 0; block < 4; ++block) {
    for (ledger::Amount round = 1; round <= 4; ++round, now += 2s) {
      arrive(1, 1000 << (2 * round), {kJunkPool, kJunkPool});
      junk += share_of(candidates.choose());
    }
    Transactions honest = arrive(0.3, 1, {1});
    std::ranges::copy(arrive(0.3, 1, {2, 3}), std::back_inserter(honest));
    EXPECT_EQ(candidates.choose(), honest);
    mine(honest);
  }
  EXPECT_GT(junk, 1);
  EXPECT_LT(junk, 5.1);
}

TEST_F(Choice, TakesNothingUncheckedOrNeverAdded) {
  const Transactions first = arrive(0.01, 1, {1});
  mine(first);
  EXPECT_FALSE(candidates.on_checked(*first.front(), 1));
  candidates.add(first.front(), 1, now);
  EXPECT_THAT(candidates.choose(), IsEmpty());
}

}  // namespace
}  // namespace tessera::slowpath
