#include "slowpath/intake/places.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "slowpath/intake/ration.h"

namespace tessera::slowpath {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Optional;
using testing::SizeIs;

Party node(uint64_t ticket, const std::string& host) {
  return Party::of({.session = {{.id = ticket}}}, wire::parse_endpoint(host).value());
}
Party pool(uint16_t number, const std::string& host = "10.0.0.1") {
  return Party::of(
      {.session = {{.id = number}}, .kind = fastpath::SenderKind::pool, .member = number},
      wire::parse_endpoint(host).value());
}
Party in_network(uint64_t number) {
  return node(number, fmt::format("20.{}.{}.1", number % 256, number / 256));
}
ledger::Hash block(uint64_t number) { return ledger::sha256(bytes_of(number)); }

constexpr size_t kMost = 1024;
const Place kHonest{node(9999, "10.0.0.1"), block(9999), 27};

// Downloads of this size that fill the memory, all of them on trial.
std::vector<Place> filled(size_t units, const std::function<Place(uint64_t)>& make) {
  std::vector<Place> places;
  while (places.size() * units < kMost) places.emplace_back(make(places.size())).units = units;
  return places;
}

TEST(Places, NobodyGoesWhileThereIsRoom) {
  const std::array held{Place{pool(1), block(1), kMost - 1, true}};
  EXPECT_THAT(make_way(held, {pool(2), block(2), 27}, kMost), Optional(IsEmpty()));
}

TEST(Places, WhoeverHoldsMostGivesWayAndCannotTakeItBack) {
  const std::vector<std::function<Place(uint64_t)>> crowds{
      [](uint64_t n) { return Place{node(1, fmt::format("20.{}.0.1", n % 256)), block(n)}; },
      [](uint64_t n) { return Place{node(n, fmt::format("20.0.0.{}", n % 256)), block(n)}; },
      [](uint64_t n) { return Place{node(n, "10.0.0.2"), block(n)}; },
      [](uint64_t n) { return Place{node(1, "10.0.0.1"), block(n)}; },
      [](uint64_t n) { return Place{in_network(n), block(1)}; },
      [](uint64_t n) { return Place{in_network(n), block(n), 0, true}; }};
  for (size_t row = 0; row < crowds.size(); ++row) {
    for (const size_t units : {4, 64}) {
      std::vector<Place> held = filled(units, crowds[row]);
      ASSERT_THAT(make_way(held, kHonest, kMost), Optional(SizeIs(1))) << row;
      held.push_back(kHonest);
      held.back().on_trial = false;
      const auto gone = make_way(held, crowds[row](held.size()), kMost);
      EXPECT_THAT(gone.value_or(std::vector<size_t>{}),
                  testing::Not(testing::Contains(held.size() - 1)))
          << row;
    }
  }
}

TEST(Places, APoolIsOneWhateverItsAddresses) {
  const auto held =
      filled(64, [](uint64_t n) { return Place{pool(1, fmt::format("20.{}.0.1", n)), block(n)}; });
  const Place blind_orphan{.party = pool(2), .block = block(99), .stray = true, .proven = false};
  EXPECT_THAT(make_way(held, blind_orphan, kMost), Optional(SizeIs(1)));
  EXPECT_EQ(make_way(held, {pool(1, "30.0.0.1"), block(99)}, kMost), std::nullopt);
}

TEST(Places, AmongEqualsTheSlowestGoesOnceItsTrialIsOver) {
  auto held = filled(64, [](uint64_t n) { return Place{in_network(n), block(n)}; });
  EXPECT_EQ(make_way(held, kHonest, kMost), std::nullopt);
  held[3].on_trial = held[5].on_trial = false;
  held[3].speed = 1000;
  EXPECT_THAT(make_way(held, kHonest, kMost), Optional(ElementsAre(5)));
}

class Rations : public testing::Test {
 protected:
  // What these askers get to spend in 20 s, asking in turn.
  Duration flood(const std::function<Ration::Asker(uint64_t)>& asker) {
    Duration spent{};
    for (uint64_t n = 0; n < 200'000; ++n, now += 100us) {
      if (!ration.allows(asker(n), now)) continue;
      ration.spend(asker(n), 10ms, now);
      spent += 10ms;
    }
    return spent;
  }
  bool serves_honest() const { return ration.allows({kHonest.party, kHonest.block}, now); }

  Ration ration{{1, 2}};
  Instant now{1h};
};

TEST_F(Rations, NoTicketHostNetworkOrHeaderTakesAnothersPart) {
  const std::vector<std::function<Ration::Asker(uint64_t)>> crowds{
      [](uint64_t n) { return Ration::Asker{node(1, "10.0.0.1"), block(n)}; },
      [](uint64_t n) { return Ration::Asker{node(n, "10.0.0.2"), block(n)}; },
      [](uint64_t n) {
        return Ration::Asker{node(n, fmt::format("10.0.1.{}", n % 256)), block(n)};
      },
      [](uint64_t n) {
        return Ration::Asker{node(n, fmt::format("[2001:db8:{:x}::1]:1", n % 65536)), block(n)};
      },
      [](uint64_t n) { return Ration::Asker{in_network(n % 65536), block(1)}; },
      [](uint64_t n) { return Ration::Asker{in_network(n % 65536), block(n), false}; }};
  for (size_t row = 0; row < crowds.size(); ++row) {
    EXPECT_GT(flood(crowds[row]), 19s) << row;
    EXPECT_TRUE(serves_honest()) << row;
    now += 1min;
  }
}

TEST_F(Rations, AllTogetherGetTwiceTheBudget) {
  EXPECT_LT(flood([](uint64_t n) { return Ration::Asker{in_network(n % 65536), block(n)}; }),
            2 * 20s + 6s);
}

TEST_F(Rations, ADebtIsCapped) {
  const Ration::Asker stray{in_network(1), block(1), false};
  ration.spend(stray, 1h, now);
  EXPECT_FALSE(ration.allows(stray, now + 999ms));
  EXPECT_TRUE(ration.allows(stray, now + 1s));
}

}  // namespace
}  // namespace tessera::slowpath
