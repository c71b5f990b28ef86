#include "tcp/fallback.h"

#include <gmock/gmock.h>

#include <set>

namespace tessera::tcp {
namespace {

using Way = Fallback::Way;

class Fallbacks : public testing::Test {
 protected:
  Fallbacks() { fallback.set_listed(listed); }

  Fallback::Choice after(Duration time, Way way, bool fresh) {
    fallback.update(way, fresh, records, now);
    fallback.update(way, fresh, records, now += time);
    return fallback.choice();
  }
  Fallback::Choice engage() {
    const Fallback::Choice choice = after(Fallback::kGrace, Way::none, false);
    records.fill({.connected = now});
    return choice;
  }

  const std::vector<wire::HostPort> listed{{"a", 1}, {"b", 1}, {"c", 1}, {"d", 1}, {"e", 1}};
  const Fallback::Choice nothing;
  Instant now{1h};
  Fallback fallback{1, false, now};
  std::array<Fallback::Record, Fallback::kPlaces> records;
};

TEST_F(Fallbacks, ItTurnsOnlyWithoutAWayAndBackOnlyForASteadyOne) {
  EXPECT_EQ(after(Fallback::kGrace - 1ms, Way::none, false), nothing);
  EXPECT_EQ(after(1h, Way::other, true), nothing);
  const Fallback::Choice chosen = engage();
  EXPECT_TRUE(chosen[0] && chosen[1] && chosen[0] != chosen[1]);
  EXPECT_EQ(after(Fallback::kSteady - 1ms, Way::other, true), chosen);
  EXPECT_EQ(after(1h, Way::listed, true), chosen);
  EXPECT_EQ(after(Fallback::kSteady, Way::other, true), nothing);
}

TEST_F(Fallbacks, ServersThatLeadNowhereAllHaveTheirTurn) {
  std::set<std::string> tried;
  engage();
  for (int trial = 0; trial < 3; ++trial) {
    for (const auto& each : after(Fallback::kTrial, Way::none, false)) {
      if (each) tried.insert(each->host);
    }
  }
  EXPECT_EQ(tried.size(), listed.size());
}

TEST_F(Fallbacks, SoDoThoseOfALongList) {
  std::vector<wire::HostPort> many(3 * Fallback::kPlaces);
  for (uint16_t port = 0; wire::HostPort & each : many) each = {"a", ++port};
  fallback.set_listed(many);
  std::set<uint16_t> tried;
  engage();
  for (int trial = 0; trial < 5; ++trial) {
    for (const auto& each : after(Fallback::kTrial, Way::none, false)) {
      if (each) tried.insert(each->port);
    }
  }
  EXPECT_EQ(tried.size(), many.size());
}

TEST_F(Fallbacks, SilentOnesHoldUpNoOtherAndOnlyTheBestStay) {
  after(Fallback::kGrace, Way::none, false);
  after(Fallback::kWidening, Way::none, false);
  const Fallback::Choice wide = after(Fallback::kWidening, Way::none, false);
  EXPECT_THAT(wide, testing::IsSupersetOf(listed));
  records[2] = {.connected = now, .bytes = 500};
  records[3] = {.connected = now, .bytes = 100, .guides = true};
  records[4] = {.connected = now, .bytes = 9000};
  EXPECT_EQ(after(Fallback::kTrial / 2, Way::listed, true),
            (Fallback::Choice{std::nullopt, std::nullopt, std::nullopt, wide[3], wide[4]}));
}

TEST_F(Fallbacks, ASlowWayGetsTheHelpOfTwo) {
  after(0s, Way::slow, true);
  const Fallback::Choice choice = after(1h, Way::slow, true);
  EXPECT_EQ(std::ranges::count(choice, true, &Fallback::Choice::value_type::has_value),
            Fallback::kServers);
}

TEST_F(Fallbacks, AClientThatCatchesUpKeepsItsSupplier) {
  const Fallback::Choice before = engage();
  records[1].bytes = 1'000'000;
  const Fallback::Choice later = after(Fallback::kTrial, Way::listed, false);
  EXPECT_NE(later[0], before[0]);
  EXPECT_EQ(later[1], before[1]);
}

TEST_F(Fallbacks, OneThatFailsOrLeavesTheListGivesWayAtOnce) {
  const Fallback::Choice before = engage();
  records[0] = {.failed = true};
  fallback.update(Way::listed, true, records, now);
  EXPECT_NE(fallback.choice()[0], before[0]);
  records[0] = {};
  fallback.set_listed(std::vector{before[1].value()});
  EXPECT_EQ(after(0s, Way::listed, true), (Fallback::Choice{std::nullopt, before[1]}));
}

}  // namespace
}  // namespace tessera::tcp
