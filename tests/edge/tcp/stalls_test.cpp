#include "tcp/stalls.h"

#include <gtest/gtest.h>

namespace tessera::tcp {
namespace {

bool reads_show_stalls(Duration gap, size_t bytes, bool within_frame, Duration rtt) {
  Stalls stalls;
  bool shown = false;
  for (int read = 0; read < 5; ++read)
    shown |= stalls.on_read(bytes, within_frame, rtt, Instant{read * gap});
  return shown;
}

TEST(Stalls, AreTimeoutsInARow) { EXPECT_TRUE(reads_show_stalls(250ms, 3000, true, 50ms)); }
TEST(Stalls, AreNoSlowStart) { EXPECT_FALSE(reads_show_stalls(600ms, 14'000, true, 600ms)); }
TEST(Stalls, AreNoThinLinesLosses) { EXPECT_FALSE(reads_show_stalls(250ms, 30'000, true, 50ms)); }
TEST(Stalls, AreNoIdleSpells) { EXPECT_FALSE(reads_show_stalls(1s, 300, false, 50ms)); }

}  // namespace
}  // namespace tessera::tcp
