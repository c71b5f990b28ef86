#include "transfer/fetch/sparing.h"

#include <gtest/gtest.h>

namespace tessera::transfer {
namespace {

constexpr uint32_t kBlock = 1'500'000;
// Eight 10 Gbit/s ports need 2.4 s for such a block.
constexpr double kSecondsPerByte = 1.6e-6;

TEST(Sparing, IsNothingForAFewBytes) {
  const Sparing sparing(kSecondsPerByte, 30'000);
  EXPECT_FALSE(sparing.herd());
  EXPECT_EQ(sparing.length(kBlock, 30'000), 0s);
}

TEST(Sparing, LastsWhileNeighboursAreFasterThanTheRelays) {
  const Sparing sparing(kSecondsPerByte, kBlock);
  EXPECT_EQ(sparing.length(0, kBlock), 1s);
  EXPECT_GT(sparing.length(kBlock / 2, kBlock / 2), 2s);
}

TEST(Sparing, LeavesTheRelaysTimeForTheRestWhateverNeighboursBring) {
  const Sparing sparing(kSecondsPerByte, kBlock);
  for (uint32_t missing = 0; missing <= kBlock; missing += kBlock / 10) {
    EXPECT_LE(sparing.length(10 * kBlock, missing) + from_seconds(kSecondsPerByte * missing), 4s);
  }
}

}  // namespace
}  // namespace tessera::transfer
