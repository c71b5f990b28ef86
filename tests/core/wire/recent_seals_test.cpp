#include "wire/recent_seals.h"

#include <gtest/gtest.h>

#include "wire/messages.h"

namespace tessera::wire {
namespace {

bool repeats(RecentSeals& seals, uint32_t counter, const Path& path = {}) {
  DatagramBuffer buffer;
  return seals.repeats(Sealed::split(Channel{.counter = counter}.seal(buffer, Poll{})).value(),
                       path);
}

TEST(RecentSeals, KnowNearlyAllOfARecordingOfHalfTheirSize) {
  constexpr uint32_t kRecorded = 1 << 15;
  RecentSeals seals(size_t{2} * kRecorded, {1, 2});
  for (uint32_t counter = 0; counter < kRecorded; ++counter) ASSERT_FALSE(repeats(seals, counter));
  uint32_t forgotten = 0;
  for (uint32_t counter = 0; counter < kRecorded; ++counter) forgotten += !repeats(seals, counter);
  EXPECT_LT(forgotten, kRecorded / 50);
}

TEST(RecentSeals, ACopyAtAnotherLocalAddressIsNotTheOriginal) {
  RecentSeals seals(1024, {1, 2});
  EXPECT_FALSE(repeats(seals, 1, {.local = 1}));
  EXPECT_FALSE(repeats(seals, 1));
  EXPECT_TRUE(repeats(seals, 1));
}

}  // namespace
}  // namespace tessera::wire
