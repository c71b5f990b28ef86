#include "neighbours/daily_budget.h"

#include <gtest/gtest.h>

#include "transfer/push/daily_need.h"

namespace tessera::neighbours {
namespace {

constexpr uint64_t kLimit = 30'000'000'000;
constexpr WallTime kMidnight{std::chrono::sys_days(std::chrono::year(2100) / 1 / 1)};
constexpr int kNetworks = 100;
constexpr wire::Network kCutOff = wire::kIpv4Network | 0xffff00;

class Day : public testing::Test {
 protected:
  // A block every 30 s, for which the networks together ask for `bytes`. Returns what they get.
  double play(Duration length, double bytes) {
    double got = 0;
    for (const Duration end = gone + length; gone < end; gone += 30s) {
      budget.set_time(kMidnight + std::chrono::floor<std::chrono::seconds>(gone));
      for (wire::Network each = 1; each <= kNetworks; ++each)
        got += ask(wire::kIpv4Network | each << 8, bytes / kNetworks);
    }
    return got;
  }
  double ask(wire::Network network, double bytes) {
    const bool sent =
        budget.has_data_for(network, 0, Instant(gone)) &&
        budget.spend(DailyBudget::Use::data, network, static_cast<size_t>(bytes), Instant(gone));
    return sent ? bytes : 0;
  }
  double hijack(double bytes) {
    budget.on_cut_off(kCutOff, Instant(gone));
    return ask(kCutOff, bytes);
  }
  void restart() { budget = {kLimit, budget.to_save()}; }

  DailyBudget budget{kLimit, {}};
  Duration gone{};
  // What the pace allows for each block, and in an hour.
  const double block = transfer::even_pace(kLimit) * 30;
  const double hour = 120 * block;
};

TEST_F(Day, ABudgetThatSufficesTurnsNobodyAwayAtAnyHour) {
  for (int hours = 0; hours < 48; ++hours) {
    EXPECT_NEAR(play(1h, 0.99 * block), 0.99 * hour, 1) << hours;
    EXPECT_EQ(budget.turned_away_percent(), 0) << hours;
    if (hours % 5 == 0) restart();
  }
}

TEST_F(Day, AShortageSlowsEveryHourAlikeAndLeavesTheReserve) {
  play(2h, 4 * block);
  for (int hours = 2; hours < 48; ++hours) {
    EXPECT_NEAR(play(1h, 4 * block), hour, 0.1 * hour) << hours;
    EXPECT_NEAR(budget.turned_away_percent(), 75, 12) << hours;
    EXPECT_GE(budget.left(), kLimit / 2) << hours;
  }
  EXPECT_GT(hijack(1e6), 0);
}

TEST_F(Day, RestartsGainNothingInAShortage) {
  play(2h, 4 * block);
  for (int hours = 2; hours < 24; ++hours) {
    restart();
    EXPECT_NEAR(play(1h, 4 * block), hour, 0.25 * hour) << hours;
  }
}

TEST_F(Day, AHijackLowersThePaceAndStopsNobodyWhileTheRestSuffices) {
  play(1h, 0.5 * block);
  ASSERT_GT(hijack(5e9), 0);
  for (int hours = 1; hours < 24; ++hours) EXPECT_NEAR(play(1h, 0.5 * block), 0.5 * hour, 1);
}

TEST_F(Day, OneGreedyNetworkTurnsNoOtherAway) {
  for (uint64_t order = 0; order < 5; ++order) {
    budget = {kLimit, {}, order};
    gone = {};
    double got = 0;
    while (gone < 6h) {
      got += play(30s, 0.3 * block);
      for (int request = 0; request < 20; ++request) ask(kCutOff, 1e6);
    }
    EXPECT_GT(got, 0.95 * 0.3 * 6 * hour) << order;
  }
}

TEST_F(Day, ServersTurnAwayDifferentNetworks) {
  const Spending spent{
      std::chrono::floor<std::chrono::days>(kMidnight),
      DailyBudget::spent_after(12h, kLimit, 2 * block / 30) - static_cast<uint64_t>(hour / 4)};
  int welcomes = 0;
  for (uint64_t order = 0; order < 200; ++order) {
    budget = {kLimit, spent, order};
    budget.set_time(kMidnight + 12h);
    welcomes += budget.has_data_for(kCutOff, 0, Instant()) ? 1 : 0;
  }
  EXPECT_NEAR(welcomes, 2 * (100 - budget.turned_away_percent()), 25);
  EXPECT_NEAR(welcomes, 100, 50);
}

TEST_F(Day, TheLabBeginsWhereADayWouldHaveLed) {
  for (const double asked : {0.5 * block, 4 * block}) {
    budget = {kLimit, {}};
    gone = {};
    play(18h, asked);
    EXPECT_NEAR(static_cast<double>(DailyBudget::spent_after(18h, kLimit, asked / 30)),
                static_cast<double>(budget.spent()), 0.2 * hour);
  }
}

}  // namespace
}  // namespace tessera::neighbours
