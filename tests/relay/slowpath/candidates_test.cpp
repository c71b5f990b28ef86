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

  // `share` of the capacity in new transactions.
  Transactions arrive(double share, ledger::Amount rate, bool seconded = true) {
    const Bytes script(kTxBytes);
    Transactions transactions(std::lround(share * static_cast<double>(capacity) / kTxBytes));
    for (ledger::TxPtr& transaction : transactions) {
      transaction = ledger::parse_transaction(
          ledger::encode({.inputs = {{.spends = {{}, made++}}}, .outputs = {{0, script}}}));
      mempool.add(transaction);
      candidates.add(*transaction, now);
      candidates.on_checked(*transaction, rate * std::ssize(transaction->bytes()));
      if (seconded) second(transaction);
    }
    return transactions;
  }
  size_t second(const ledger::TxPtr& transaction) {
    return candidates.on_seconded(transfer::brief_id(transaction->wtxid()));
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

TEST_F(Choice, KeepsNothingThatHasLeftTheMempool) {
  const Transactions kept = arrive(0.2, 1);
  const std::weak_ptr evicted = arrive(0.01, 5).front();
  const ledger::Hash wtxid = evicted.lock()->wtxid();
  mempool.remove(wtxid);
  EXPECT_TRUE(evicted.expired());
  EXPECT_THAT(candidates.choose(),
              testing::AllOf(testing::IsSupersetOf(kept), testing::Each(testing::NotNull())));
  EXPECT_FALSE(candidates.contains(wtxid));
}

TEST_F(Choice, TakesTheBestPayingAndTheRestWhenABlockMakesRoom) {
  const Transactions cheap = arrive(0.5, 1);
  const Transactions dear = arrive(0.6, 10);
  const Transactions middling = arrive(0.4, 5);
  EXPECT_THAT(candidates.choose(),
              testing::AllOf(testing::IsSupersetOf(dear),
                             testing::Each(testing::Not(testing::AnyOfArray(cheap)))));
  arrive(0.1, 1);
  EXPECT_THAT(candidates.choose(), IsEmpty());
  mine(dear);
  EXPECT_THAT(candidates.choose(), testing::IsSupersetOf(cheap));
}

TEST_F(Choice, FillsOnceFromABulkAndGivesItUpWhenBlocksPassItOver) {
  double chosen = 0;
  for (int part = 0; part < 6; ++part, now += 100ms) {
    arrive(0.5, 1);
    chosen += share_of(candidates.choose());
  }
  EXPECT_NEAR(chosen, 1, 0.02);
  now += 1s;
  const Transactions later = arrive(0.6, 1);
  EXPECT_EQ(candidates.choose(), later);
  mine(later);
  EXPECT_THAT(candidates.choose(), IsEmpty());
}

TEST_F(Choice, TakesNoJunkThatIsNotSecondedAndLetsItDisplaceNothing) {
  for (ledger::Amount block = 0; block < 4; ++block) {
    for (ledger::Amount round = 1; round <= 4; ++round, now += 2s) {
      arrive(1, 1000 << (2 * round), false);
      EXPECT_THAT(candidates.choose(), IsEmpty());
    }
    const Transactions honest = arrive(0.6, 1, false);
    for (const ledger::TxPtr& transaction : honest) EXPECT_GT(second(transaction), kTxBytes);
    EXPECT_EQ(candidates.choose(), honest);
    mine(honest);
  }
}

TEST_F(Choice, KeepsABacklogThatPaysALittleLessThanABlockTook) {
  const Transactions backlog = arrive(0.9, 100);
  now += 5s;
  const Transactions dearer = arrive(1, 103);
  EXPECT_THAT(candidates.choose(), testing::Each(testing::AnyOfArray(dearer)));
  mine(dearer);
  EXPECT_EQ(candidates.choose(), backlog);
}

TEST_F(Choice, GoesByWeightWhereTheChainDoes) {
  const Bytes bulk(kTxBytes);
  Bytes witness{1};
  ledger::append_sized(witness, bulk);
  const Transactions both{
      ledger::parse_transaction(ledger::encode({.inputs = {{}}, .outputs = {{0, bulk}}})),
      ledger::parse_transaction(
          ledger::encode({.inputs = {{.witness = witness}}, .outputs = {{0, {}}}}))};
  for (const bool by_weight : {false, true}) {
    Candidates choice(mempool, by_weight);
    for (ledger::Amount fee = 20'000; const ledger::TxPtr& transaction : both) {
      mempool.add(transaction);
      choice.add(*transaction, now);
      choice.on_checked(*transaction, std::exchange(fee, fee / 2));
      choice.on_seconded(transfer::brief_id(transaction->wtxid()));
    }
    EXPECT_EQ(choice.choose().at(0), both[by_weight]);
  }
}

TEST_F(Choice, TakesNothingUncheckedOrNeverAdded) {
  const Transactions first = arrive(0.01, 1);
  mine(first);
  EXPECT_EQ(candidates.on_checked(*first.front(), 1), 0U);
  candidates.add(*first.front(), now);
  EXPECT_EQ(second(first.front()), 0U);
  EXPECT_THAT(candidates.choose(), IsEmpty());
}

}  // namespace
}  // namespace tessera::slowpath
