#include "slowpath/mesh/trickle.h"

#include <gtest/gtest.h>

namespace tessera::slowpath {
namespace {

TEST(Trickle, APeerIsFaintFromABreakUntilItSeemsDead) {
  Trickle trickle;
  Instant now(1h);
  for (int beat = 0; beat < 20; ++beat) trickle.on_heartbeat({}, true, now += kBeatPeriod);
  EXPECT_FALSE(trickle.is_faint(now + 3 * kBeatPeriod));
  EXPECT_TRUE(trickle.is_faint(now + 3s));
  EXPECT_FALSE(trickle.is_faint(now += 4s));
  trickle.on_heartbeat({}, true, now);
  EXPECT_TRUE(trickle.is_faint(now + 11s));
  EXPECT_FALSE(trickle.is_faint(now + 12s));
}

TEST(Trickle, ADeafPeerIsFaintThoughAllArrive) {
  Trickle trickle;
  Instant now(1h);
  for (int beat = 0; beat < 20; ++beat) trickle.on_heartbeat({}, false, now += kBeatPeriod);
  EXPECT_TRUE(trickle.is_faint(now));
}

TEST(Trickle, ALuckyRunEndsOneBreakButNotThoseThatRecur) {
  Trickle trickle;
  Instant now(1h);
  trickle.on_heartbeat({}, true, now);
  for (const bool recurs : {false, true}) {
    now += 1s;
    for (int beat = 0; beat < 40; ++beat) trickle.on_heartbeat({}, true, now += kBeatPeriod);
    EXPECT_EQ(trickle.is_faint(now), recurs);
  }
}

}  // namespace
}  // namespace tessera::slowpath
