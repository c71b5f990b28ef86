#include "tcp/lines.h"

#include <gtest/gtest.h>

namespace tessera::tcp {
namespace {

// A block is overdue for a minute. Returns the lines that the connection has had.
std::vector<size_t> course(const std::vector<double>& bytes_per_s) {
  std::vector<wire::Endpoint> all(bytes_per_s.size(), wire::parse_endpoint("10.0.0.0").value());
  for (uint8_t index = 0; wire::Endpoint & line : all) line.address[15] = index++;
  Lines lines;
  Lines::Standing standing{.line = all[0], .in_want = true};
  std::vector<size_t> taken{0};
  for (Instant now{}; now < Instant{1min}; now += 100ms) {
    standing.bulk += static_cast<uint64_t>(bytes_per_s[taken.back()] / 10);
    if (const auto next = lines.judge(standing, all, now)) {
      standing = {.line = *next, .in_want = true};
      taken.push_back(next->address[15]);
    }
  }
  return taken;
}

using Course = std::vector<size_t>;

TEST(Lines, ASlowOneIsLeftForASoundOne) { EXPECT_EQ(course({5e4, 6e4, 1e6}), Course({0, 1, 2})); }
TEST(Lines, LikeSlowOnesAreTriedOnce) { EXPECT_EQ(course({5e4, 4e4}), Course({0, 1})); }
TEST(Lines, TheClearlyBetterOfTwoSlowOnesIsKept) {
  EXPECT_EQ(course({2e5, 4e4}), Course({0, 1, 0}));
}
TEST(Lines, OneThatWasSlowForTheLastBlockIsTriedAgain) {
  const std::array all{wire::parse_endpoint("10.0.0.1").value(),
                       wire::parse_endpoint("10.0.0.2").value()};
  Lines lines;
  lines.judge({.line = all[0], .in_want = true}, all, Instant{});
  ASSERT_EQ(lines.judge({.line = all[0], .bulk = 50'000, .in_want = true}, all, Instant{1s}),
            all[1]);
  lines.judge({.line = all[1]}, all, Instant{5s});
  lines.judge({.line = all[1], .in_want = true}, all, Instant{9s});
  EXPECT_EQ(lines.judge({.line = all[1], .bulk = 100'000, .in_want = true}, all, Instant{10s}),
            all[0]);
}
TEST(Lines, ABlockThatNobodySendsSaysNothingOfThem) { EXPECT_EQ(course({0, 1e6}), Course({0})); }

}  // namespace
}  // namespace tessera::tcp
