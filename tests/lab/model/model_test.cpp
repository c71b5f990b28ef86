#include <gtest/gtest.h>

#include "model/impairments.h"
#include "model/on_path.h"
#include "model/type_names.h"
#include "wire/channel.h"

namespace tessera::model {
namespace {

// Other words here would turn every recorded seed and scenario into another.
TEST(Dice, DrawWhatTheyAlwaysHave) {
  EXPECT_EQ(Dice(5489).roll(), 14514284786278117030U);
  std::seed_seq words{7U, 1U, 3U, 2U};
  EXPECT_EQ(Dice(uint64_t{1} << 32 | 7, 3, 2U).roll(), std::mt19937_64(words)());
  EXPECT_EQ(SmallDice(0, 0U).roll(), 0xe220a8397b1dcdafU);
}

TEST(Link, LosesRepeatsAndHoldsBackItsShares) {
  const Link link{.delay = 10ms, .jitter = 1ms, .loss = 0.5, .duplication = 0.2, .reordering = 0.3};
  Dice dice(1);
  std::array<int, 3> copies{};
  int late = 0;
  for (int i = 0; i < 100'000; ++i) {
    ++copies.at(link.copies(dice));
    const Duration time = link.transit(dice);
    ASSERT_TRUE(time >= 10ms && time <= 11ms + kReorderDelay);
    late += time > 11ms ? 1 : 0;
  }
  EXPECT_NEAR(copies[0], 50'000, 1000);
  EXPECT_NEAR(copies[2], 10'000, 1000);
  EXPECT_NEAR(late, 29'500, 1000);
}

TEST(Replayer, PicksEachKindAlikeAndKeepsTheLatest) {
  const Bytes data{wire::kVersion, uint8_t(wire::Type::data)};
  const Bytes poll{wire::kVersion, uint8_t(wire::Type::poll)};
  Replayer<int> replayer;
  Dice dice(1);
  EXPECT_EQ(replayer.pick(dice), nullptr);
  replayer.place_for(poll, 2) = 0;
  for (int copy = 1; copy <= 9; ++copy) replayer.place_for(data, 2) = copy;
  std::map<int, int> picks;
  for (int i = 0; i < 10'000; ++i) ++picks[*replayer.pick(dice)];
  EXPECT_EQ(picks.size(), 3);
  EXPECT_NEAR(picks[0], 5000, 300);
  EXPECT_NEAR(picks[8], 2500, 300);
  EXPECT_NEAR(picks[9], 2500, 300);
}

TEST(Policer, PassesItsBurstAndThenItsRate) {
  Policer policer(1000, 10);
  const auto passed = [&](Duration at) {
    int count = 0;
    while (policer.passes(1, Instant{at})) ++count;
    return count;
  };
  EXPECT_EQ(passed(0s), 10);
  EXPECT_EQ(passed(3500us), 3);
  EXPECT_EQ(passed(1h), 10);
}

TEST(TypeName, IsTheEnumeratorsOrElseTheNumber) {
  EXPECT_EQ(type_name(wire::Type::hello), "hello");
  EXPECT_EQ(type_name(wire::Type::poll_reply), "poll_reply");
  EXPECT_EQ(type_name(wire::Type{0xfe}), "0xfe");
}

}  // namespace
}  // namespace tessera::model
