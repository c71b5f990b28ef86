#include "slowpath/mesh/trickle.h"

#include <gtest/gtest.h>

namespace tessera::slowpath {
namespace {

TEST(Trickle, APeerIsFaintFromABreakUntilItSeemsDead) {
  Trickle trickle;
  Instant now(1h);
  for (int beat = 0; beat < 20; ++beat) trickle.on_heartbeat({}, now += kBeatPeriod);
  EXPECT_FALSE(trickle.is_faint(now + 3 * kBeatPeriod));
  EXPECT_TRUE(trickle.is_faint(now + 3s));
  EXPECT_FALSE(trickle.is_faint(now += 4s));
  trickle.on_heartbeat({}, now);
  EXPECT_TRUE(trickle.is_faint(now + 11s));
  EXPECT_FALSE(trickle.is_faint(now + 12s));
}

}  // namespace
}  // namespace tessera::slowpath
