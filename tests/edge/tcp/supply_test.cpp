#include "tcp/supply.h"

#include <gmock/gmock.h>

namespace tessera::tcp {
namespace {

using Way = Fallback::Way;

class Supplies : public testing::Test {
 protected:
  Way after(Duration time, uint64_t bytes) {
    standing.bytes += bytes;
    return supply.judge(standing, now += time);
  }
  Way after_a_block(uint64_t bytes, uint64_t by_listed) {
    standing.complete = standing.complete + ledger::work_of(0x207fffff);
    standing.listed_bytes += by_listed;
    return after(1s, bytes);
  }

  Supply supply;
  Supply::Standing standing{.answers = Way::other};
  Instant now{1h};
};

TEST_F(Supplies, AWayThatBringsNothingOfWhatIsOverdueIsNone) {
  EXPECT_EQ(after(1h, 0), Way::other);
  standing.in_want = true;
  EXPECT_EQ(after(0s, Supply::kLeastBytes - 1), Way::none);
  EXPECT_EQ(after(0s, 1), Way::other);
  EXPECT_EQ(after(Supply::kSpell, 0), Way::none);
}

TEST_F(Supplies, OneThatTricklesIsSlowUntilABlockIsWhole) {
  standing.in_want = true;
  EXPECT_EQ(after(0s, Supply::kLeastBytes), Way::other);
  EXPECT_EQ(after(Supply::kPatience, Supply::kLeastBytes), Way::slow);
  EXPECT_EQ(after_a_block(0, 0), Way::other);
}

TEST_F(Supplies, ListedServersAreNeededUntilTheOtherWayBringsASizeableBlock) {
  EXPECT_EQ(after_a_block(500'000, 490'000), Way::listed);
  EXPECT_EQ(after(1h, 0), Way::listed);
  EXPECT_EQ(after_a_block(300, 0), Way::listed);
  EXPECT_EQ(after_a_block(500'000, 10'000), Way::other);
}

TEST_F(Supplies, AWayThatReturnsNeedNotWaitForABlock) {
  standing.answers = Way::listed;
  after_a_block(500'000, 500'000);
  standing.answers = Way::other;
  EXPECT_EQ(after(1s, 0), Way::other);
}

TEST_F(Supplies, NorIsItJudgedByABlockThatWasUnderWayAsItReturned) {
  standing.answers = Way::listed;
  after(1s, 0);
  standing.answers = Way::other;
  EXPECT_EQ(after_a_block(500'000, 500'000), Way::other);
  after(Supply::kPatience, 0);
  EXPECT_EQ(after_a_block(500'000, 500'000), Way::listed);
}

}  // namespace
}  // namespace tessera::tcp
