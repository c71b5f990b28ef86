#include "trunk/peer_clock.h"

#include <gtest/gtest.h>

namespace tessera::trunk {
namespace {

class PeerClockTest : public testing::Test {
 protected:
  // A beat there and one back. Returns how long the second is thought to have taken.
  Duration exchange(Duration there, Duration back) {
    far_.hear(near_.beat(now_), now_ + there + ahead_);
    now_ += there + 50ms;
    const Beat beat = far_.beat(now_ + ahead_);
    return near_.hear(beat, now_ += back);
  }

  PeerClock near_;
  PeerClock far_;
  Instant now_{1s};
  Duration ahead_ = 1000s;
};

TEST_F(PeerClockTest, ItKnowsNothingUntilItsOwnBeatIsEchoed) {
  near_.hear(far_.beat(now_ + ahead_), now_);
  EXPECT_FALSE(near_.offset());
  exchange(3ms, 1ms);
  EXPECT_EQ(near_.offset().value().ahead, ahead_ + 1ms);
  EXPECT_EQ(near_.offset().value().doubt, 2ms);
}

TEST_F(PeerClockTest, AQueueInOneDirectionIsLagAndMovesNoClock) {
  exchange(1ms, 1ms);
  for (int beat = 0; beat < 100; ++beat) EXPECT_EQ(exchange(1ms, 400ms), 400ms);
  EXPECT_EQ(near_.offset().value().ahead, ahead_);
}

TEST_F(PeerClockTest, ItFollowsADriftThoughItsFirstBeatWasTheQuickest) {
  exchange(100us, 100us);
  for (int beat = 0; beat < 10'000; ++beat, ahead_ += 2us) exchange(1ms, 1ms);
  EXPECT_LT(abs(near_.offset().value().ahead - ahead_), 10us);
}

}  // namespace
}  // namespace tessera::trunk
