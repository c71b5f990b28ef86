#include "fastpath/load.h"

#include <gmock/gmock.h>

namespace tessera::fastpath {
namespace {

class RelayLoad : public testing::Test {
 protected:
  // Polls come at this part of their limit.
  void run(Duration time, double part, const Load::Tables& tables = {}) {
    for (const Instant end = now + time; now < end; now += 100ms) {
      fast->events.add(Event::polls, static_cast<uint64_t>(limits.polls_per_s * part / 10));
      load.advance(tables, now);
    }
  }
  std::vector<std::string_view> reached() const {
    std::vector<std::string_view> names;
    for (const Load::Limit& limit : load.limits()) {
      if (limit.reached()) names.push_back(limit.name);
    }
    return names;
  }

  Instant now{1000s};
  const Limits limits = Limits::of({});
  const std::unique_ptr<State> fast = std::make_unique<State>();
  transfer::Port port{1e9};
  Load load{limits, *fast, port, limits.servers};
};

TEST_F(RelayLoad, NoCountMakesItCrowded) {
  fast->tickets = 143'500;
  run(20s, 0.9, {.subscribers = 143'500});
  EXPECT_FALSE(load.crowded(now));
  EXPECT_THAT(reached(), testing::IsEmpty());
}

TEST_F(RelayLoad, TheRarerPollsOfACrowdedRelayDoNotEndIt) {
  run(10s, 1.05);
  EXPECT_TRUE(load.crowded(now));
  run(30s, 1.05 * 3 / 4);
  EXPECT_TRUE(load.crowded(now));
  run(10s, 0.5);
  EXPECT_FALSE(load.crowded(now));
}

TEST_F(RelayLoad, ALimitThatWasReachedForAMomentIsShownForAMinute) {
  run(59s, 0);
  fast->waiting = limits.fast.waiting_requests;
  run(100ms, 0);
  fast->waiting = 0;
  run(1min, 0);
  EXPECT_THAT(reached(), testing::ElementsAre("requests"));
  run(1min, 0);
  EXPECT_THAT(reached(), testing::IsEmpty());
}

TEST(RelayLimits, FollowTheClientsThePortAndTheChain) {
  const Limits usual = Limits::of({.port_bytes_per_s = 1.25e9});
  const Limits large = Limits::of({.clients = 400'000, .port_bytes_per_s = 1.25e9});
  EXPECT_GT(large.fast.waiting_requests, 2 * usual.fast.waiting_requests);
  EXPECT_GT(large.servers, 2 * usual.servers);
  const Limits slow = Limits::of({.clients = 400'000, .port_bytes_per_s = 1e7});
  EXPECT_LT(slow.fast.waiting_requests, large.fast.waiting_requests);
  EXPECT_LT(slow.polls_per_s, large.polls_per_s);
  EXPECT_GT(Limits::of({.block_interval_s = 2}).fast.share_lines, usual.fast.share_lines);
}

}  // namespace
}  // namespace tessera::fastpath
