#include "fastpath/holdouts.h"

#include <gtest/gtest.h>

#include <memory>
#include <numeric>

namespace tessera::fastpath {
namespace {

using Reason = Holdouts::Reason;

class Holding : public testing::Test {
 protected:
  // These two have one place.
  static constexpr uint64_t kFirst = 1 << 20;
  static constexpr uint64_t kSecond = 2 << 20;

  void poll_for(Duration time, std::initializer_list<std::pair<uint64_t, Reason>> clients) {
    for (const Instant end = now + time; now < end;) {
      now += 1s;
      for (const auto& [client, reason] : clients) holdouts->on_poll(client, 0, reason, now);
    }
  }
  uint32_t left(bool block_passed = false) const {
    const auto counts = holdouts->count(block_passed, now).by_reason;
    return std::reduce(counts.begin(), counts.end());
  }

  std::unique_ptr<Holdouts> holdouts = std::make_unique<Holdouts>();
  Instant now{1h};
};

TEST_F(Holding, OnlyALastingNeedCountsAndOnlyUntilTheClientIsGone) {
  poll_for(2s, {{kFirst, Reason::only_relay}});
  EXPECT_EQ(left(), 0);
  poll_for(1s, {{kFirst, Reason::only_relay}});
  EXPECT_EQ(left(), 1);
  holdouts->on_gone(kFirst);
  EXPECT_EQ(left(), 0);
}

TEST_F(Holding, SilenceIsNoLeave) {
  poll_for(3s, {{kFirst, Reason::blocks}});
  now += Holdouts::kLongestSilence;
  EXPECT_EQ(left(true), 1);
  poll_for(1s, {});
  EXPECT_EQ(left(true), 0);
}

TEST_F(Holding, AClientThatGoesHidesNoneThatSharesItsPlace) {
  poll_for(3s, {{kFirst, Reason::only_relay}, {kSecond, Reason::blocks}});
  holdouts->on_gone(kFirst);
  for (int second = 0; second < 10; ++second, poll_for(1s, {{kSecond, Reason::blocks}}))
    EXPECT_EQ(left(), 1) << second;
}

TEST_F(Holding, NorDoesOneThatSaysNothing) {
  poll_for(3s, {{kFirst, Reason::unsaid}});
  EXPECT_EQ(left(true), 0);
  poll_for(3s, {{kFirst, Reason::unsaid}, {kSecond, Reason::only_relay}});
  EXPECT_EQ(left(true), 1);
}

}  // namespace
}  // namespace tessera::fastpath
