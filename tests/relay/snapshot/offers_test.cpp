#include "snapshot/offers.h"

#include <gtest/gtest.h>

namespace tessera::snapshot {
namespace {

TEST(Offers, AnAnswerCountsOnlyForItsSnapshotAndWhileItsPeerIsAhead) {
  const ledger::Hash named{{1}};
  Offers offers;
  offers.receive(1, {.nonce = name_of(named)});
  EXPECT_FALSE(offers.continue_from(named));
  offers.receive(2, {.nonce = name_of(named), .continues_snapshot = true});
  EXPECT_TRUE(offers.continue_from(named));
  EXPECT_FALSE(offers.continue_from(ledger::Hash{{2}}));
  offers.keep_only(std::array<wire::RelayId, 1>{1});
  EXPECT_FALSE(offers.continue_from(named));
}

TEST(Offers, TheDeepestIsKnownOnceEveryPeerHasAnswered) {
  const std::array<wire::RelayId, 3> peers{1, 2, 3};
  Offers offers;
  offers.receive(1, {.lowest_block = UINT32_MAX});
  offers.receive(3, {.lowest_block = 500});
  EXPECT_FALSE(offers.deepest(peers));
  offers.receive(2, {.lowest_block = 400});
  const Offers::Deepest deepest = offers.deepest(peers).value();
  EXPECT_EQ(deepest.lowest_block, 400);
  EXPECT_EQ(deepest.maker, 2);
}

}  // namespace
}  // namespace tessera::snapshot
