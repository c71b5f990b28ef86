// A port in front of a bottleneck, and askers who report what they lose.
#include <gtest/gtest.h>

#include <deque>

#include "transfer/port_model.h"

namespace tessera::transfer {
namespace {

TEST(Port, KeepsItsRulesWhateverItIsTold) {
  Tally met = play_seeds<PortModel>(500, 200);
  for (const char* name : {"cut", "cut under the floor", "undone"})
    EXPECT_GT(met[name], 100U) << name;
}

TEST(Port, UpkeepDelaysDataButLeavesItMostOfTheRate) {
  Port port(1e6);
  const Instant now{};
  port.review(now);
  port.charge(1000, now);
  port.on_upkeep(1000);
  EXPECT_EQ(port.free_at(), now + 2ms);
  for (int count = 0; count < 1000; ++count) port.on_upkeep(1000);
  EXPECT_LT(port.free_at(), now + Port::kPeriod / 4);

  const Instant before = port.free_at();
  port.review(now + Port::kPeriod);
  port.on_upkeep(1000);
  EXPECT_EQ(port.free_at(), before + 1ms);
}

// The parameter is how many periods late the reports come.
class Bottleneck : public testing::TestWithParam<size_t> {
 protected:
  static constexpr double kCeiling = mbit_to_bytes_per_s(1000);

  // Returns the mean rate. Rates and capacities are shares of the ceiling.
  double run(Duration span) {
    double sum = 0;
    const auto periods = span / Port::kPeriod;
    for (auto left = periods; left > 0; --left) {
      const double offered = std::min(rate(), demand);
      const double loss = 1 - std::min(capacity / offered, 1.0) * (1 - path_loss);
      const auto sent = static_cast<uint32_t>(offered * kCeiling * to_seconds(Port::kPeriod) /
                                              kWireBytesPerDatagram);
      port.on_sent(sent);
      reports_.push_back(std::binomial_distribution(sent, std::max(loss, claimed_loss))(dice_));
      port.on_lost(reports_.front());
      reports_.pop_front();
      now = port.review(now);
      sum += rate();
      lowest = std::min(lowest, rate());
    }
    return sum / static_cast<double>(periods);
  }
  double rate() const { return port.rate() / kCeiling; }

  Port port{kCeiling, 0.5};
  double capacity = 1;
  double demand = 1;
  double path_loss = 0;
  double claimed_loss = 0;
  double lowest = 1;
  Instant now;

 private:
  std::deque<uint32_t> reports_ = std::deque<uint32_t>(GetParam());
  std::mt19937 dice_{1};
};
INSTANTIATE_TEST_SUITE_P(Late, Bottleneck, testing::Values(0, 1, 2));

TEST_P(Bottleneck, TheRateSettlesNearTheCapacity) {
  path_loss = 0.005;
  for (const double share : {0.9, 0.6, 0.75}) {
    capacity = share;
    run(10s);
    EXPECT_NEAR(run(20s), share, share / 10);
  }
  EXPECT_TRUE(port.strained(now));
}

// The small packets that come with each block take a fifth of the port for a moment.
TEST_P(Bottleneck, BriefBurstsDoNotRatchetItDown) {
  double mean = 0;
  for (int block = 0; block < 100; ++block) {
    capacity = 0.6;
    run(Port::kPeriod);
    capacity = 0.75;
    mean = run(3 * Port::kPeriod);
  }
  EXPECT_GT(mean, 0.9 * capacity);
}

TEST_P(Bottleneck, AfterARoughCutItSettlesFarUnderTheFloor) {
  for (const double share : {0.3, 0.1, 0.04}) {
    capacity = share;
    port.cut(rate() / (1.5 * share));
    run(10s);
    EXPECT_NEAR(run(20s), share, share / 10);
  }
}

TEST_P(Bottleneck, LiarsDoNotPushItUnderTheFloor) {
  for (const double claim : {0.05, 1.0, 0.3, 0.0, 0.9}) {
    claimed_loss = claim;
    run(20s);
  }
  EXPECT_GE(lowest, 0.5);
  EXPECT_LT(lowest, 1);
}

TEST_P(Bottleneck, AskersCannotSlowAnIdlePortDown) {
  demand = 0.05;
  claimed_loss = 1;
  run(60s);
  EXPECT_EQ(lowest, 1);
}

TEST_P(Bottleneck, ThePathsOwnLossDoesNotKeepItDown) {
  for (const double loss : {0.05, 0.1, 0.3}) {
    path_loss = loss;
    run(30s);
    EXPECT_GT(run(60s), 0.9) << loss;
  }
}

TEST_P(Bottleneck, ThePathsOwnLossDoesNotKeepAnEarlierCut) {
  capacity = 0.7;
  run(20s);
  capacity = 1;
  path_loss = 0.1;
  run(30s);
  EXPECT_GT(run(60s), 0.9);
}

TEST_P(Bottleneck, ThePathsOwnLossDoesNotHideThePorts) {
  path_loss = 0.1;
  run(30s);
  capacity = 0.6;
  run(15s);
  EXPECT_NEAR(run(20s), capacity, capacity / 10);
}

TEST_P(Bottleneck, ABusyPortRecoversWithinAMinuteAndSlowlyAtFirst) {
  capacity = 0.1;
  port.cut(8);
  run(20s);
  capacity = 1;
  EXPECT_LT(run(1s), 0.15);
  run(1min);
  EXPECT_EQ(rate(), 1);
}

TEST_P(Bottleneck, AnIdlePortForgetsACutInMinutes) {
  capacity = 0.6;
  run(20s);
  demand = 0.001;
  EXPECT_LT(run(30s), 0.7);
  run(15min);
  EXPECT_EQ(rate(), 1);
}

}  // namespace
}  // namespace tessera::transfer
