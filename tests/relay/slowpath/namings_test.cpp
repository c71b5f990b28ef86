#include "slowpath/forecast/namings.h"

#include <gmock/gmock.h>

namespace tessera::slowpath {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Naming : public testing::Test {
 protected:
  static constexpr Namings::Sender kPool{1, false};
  static constexpr Namings::Sender kPeer{2, true};

  void hold(bool is_public) { mempool.add(transaction, 0, {.is_public = is_public}); }
  std::vector<wire::Namings> news() { return namings.take_news(now += 1s); }

  const ledger::TxPtr transaction =
      ledger::parse_transaction(ledger::encode({.inputs = {{}}, .outputs = {{0, {}}}}));
  const uint64_t id = transfer::brief_id(transaction->wtxid());
  transfer::Mempool mempool;
  Namings namings{mempool};
  Instant now{};
};

TEST_F(Naming, TakesTwoKnownPools) {
  EXPECT_FALSE(namings.add(id, wire::kUnknownPool, kPool, now));
  EXPECT_FALSE(namings.add(id, 11, kPool, now));
  EXPECT_FALSE(namings.add(id, 11, kPeer, now));
  EXPECT_FALSE(namings.add(id, wire::kUnknownPool, kPeer, now));
  EXPECT_TRUE(namings.add(id, 13, kPeer, now));
  EXPECT_TRUE(namings.add(id + 1, wire::kSeveralPools, kPeer, now));
}

TEST_F(Naming, IsToldOnlyOfAPublicTransactionAndAtMostTwice) {
  hold(false);
  namings.add(id, 11, kPool, now);
  EXPECT_THAT(news(), IsEmpty());
  hold(true);
  namings.add(id, 11, kPool, now);
  EXPECT_EQ(news().at(0).by_one.at(0).pool, 11U);
  namings.add(id, 13, kPool, now);
  EXPECT_THAT(news().at(0).by_several, ElementsAre(id));
  namings.add(id, 15, kPool, now);
  EXPECT_THAT(news(), IsEmpty());
}

TEST_F(Naming, IsNotToldOnceAPeerHasToldOfTwo) {
  hold(true);
  namings.add(id, 11, kPeer, now);
  EXPECT_THAT(news(), IsEmpty());
  namings.add(id, 13, kPool, now);
  namings.add(id, wire::kSeveralPools, kPeer, now);
  EXPECT_THAT(news(), IsEmpty());
}

TEST_F(Naming, SurvivesAFloodOfInventedIdsInBoundedMemory) {
  namings.add(id, 11, kPeer, now);
  for (uint64_t junk = 0; junk < 3 * Namings::kMost; ++junk) namings.add(junk, 13, kPool, now);
  EXPECT_LE(namings.size(), Namings::kMost);
  EXPECT_THAT(news(), IsEmpty());
  EXPECT_TRUE(namings.add(id, 15, kPeer, now));
}

}  // namespace
}  // namespace tessera::slowpath
