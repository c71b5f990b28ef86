#include "transfer/fetch/path_estimator.h"

#include <gtest/gtest.h>

namespace tessera::transfer {
namespace {

TEST(PathEstimator, FollowsARouteThatGetsShorterAtOnceAndLongerInTime) {
  PathEstimator path;
  path.on_answer(80ms);
  path.on_answer(20ms);
  EXPECT_EQ(path.rtt(), 20ms);
  path.on_answer(200ms);
  EXPECT_LT(path.rtt(), 50ms);
  EXPECT_GT(path.timeout(), 200ms);
  for (int i = 0; i < 60; ++i) path.on_answer(200ms);
  EXPECT_GT(path.rtt(), 195ms);
  EXPECT_LT(path.timeout(), 230ms);
}

TEST(PathEstimator, AKnownQueueIsNoReasonToWaitLonger) {
  PathEstimator path;
  path.on_answer(40ms);
  path.on_answer(540ms, 500ms);
  EXPECT_EQ(path.timeout(), 65ms);
}

TEST(PathEstimator, BacksOffOnceForEachStallAndStartsAfreshAtAnAnswer) {
  PathEstimator path(40ms);
  Instant now{};
  for (int flight = 0; flight < 5; ++flight) path.on_timeout(now, now + 70ms);
  EXPECT_EQ(path.misses(), 1U);
  EXPECT_EQ(path.backoff(), 0ms);
  for (int miss = 0; miss < 20; ++miss, now += 1s) path.on_timeout(now + 1s, now + 1s);
  EXPECT_TRUE(path.seems_dead());
  EXPECT_GT(path.expected_time(), 5s);
  EXPECT_LT(path.timeout(), 300ms);
  path.on_answer(40ms);
  EXPECT_EQ(path.timeout(), 65ms);
}

TEST(PathEstimator, APathThatAnswersAndDeliversNothingGetsDear) {
  PathEstimator path;
  for (int request = 0; request < 6; ++request) {
    path.on_round_trip(5ms);
    path.on_delivery(0.01);
  }
  EXPECT_GT(path.expected_time(), 1s);
}

}  // namespace
}  // namespace tessera::transfer
