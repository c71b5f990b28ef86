#include <gmock/gmock.h>

#include "fastpath/order_model.h"
#include "fastpath/seniority.h"

namespace tessera::fastpath {
namespace {

constexpr uint32_t kBlockDatagrams = 160;
// A relay sends a thousand blocks of the usual size in 2.5 s.
constexpr double kPortBytesPerS = 1000 * 1'500'000 / 2.5;

class Ordering : public testing::Test, protected Rig {
 protected:
  Ordering()
      : Rig(kPortBytesPerS, {.waiting_requests = 1, .share_lines = 1024, .ticket_slots = 65'536}) {
    publish();
  }

  void publish() {
    const store::ValidBlock block = mint.next(size_t{kBlockDatagrams} * wire::kPieceBytes);
    tip = tag_of(block->hash(), block->bytes().size());
    cache.publish(*block.block(), {}, false);
    cache.announce({}, 0, {}, {}, now);
  }
  Place take(double blocks, Purpose purpose = Purpose::new_block) {
    const BlockTag page{1, wire::kMostForecastBytes / 5 * 4};  // Its share is a whole forecast.
    const Asker asker{ticket, from, purpose,
                      purpose == Purpose::new_block  ? tip
                      : purpose == Purpose::forecast ? page
                                                     : BlockTag{}};
    order.charge(asker, std::lround(blocks * kBlockDatagrams), now);
    return order.place(asker, 0, now);
  }

  Mint mint;
  BlockTag tip;
  wire::Credential ticket{.id = 1, .admitted = 5000, .epoch = 1};
  wire::Endpoint from = address_number(1);
};

TEST(Order, KeepsSharesAndDebtsWithinItsModelsBounds) {
  Tally met = play_seeds<OrderModel>(200, 900);
  for (const char* name : {"in share", "in debt", "background", "refunded in debt"})
    EXPECT_GT(met[name], 100U) << name;
}

TEST_F(Ordering, PoolsGoFirstThenNodesThenLateBlocksForecastsAndBackgroundWork) {
  const wire::Credential pool{.id = 2};
  const wire::Credential junior{.id = 3, .admitted = 9000, .epoch = 1};
  std::ranges::for_each(state.cohorts.ends, [](auto& end) { end = 6000; });
  const auto place = [&](const wire::Credential& whose, Purpose purpose, uint32_t blocks = 1) {
    return order.place({whose, from, purpose, tip}, blocks * kBlockDatagrams, now);
  };
  const std::array places{place(pool, Purpose::new_block),      place(ticket, Purpose::new_block),
                          place(ticket, Purpose::missed_block), place(junior, Purpose::new_block),
                          place(junior, Purpose::new_block, 4), place(ticket, Purpose::late_block),
                          place(pool, Purpose::forecast),       place(ticket, Purpose::forecast),
                          place(ticket, Purpose::new_block, 5)};
  EXPECT_EQ(std::ranges::adjacent_find(places, std::greater_equal()), places.end())
      << testing::PrintToString(places);
}

TEST_F(Ordering, EachSixteenthBeyondTheShareCostsAPlace) {
  EXPECT_EQ(take(1.25), Order::kSeniors);
  EXPECT_EQ(take(1), Order::kSeniors + 16);
  EXPECT_EQ(take(2), Order::kBackground);
  EXPECT_EQ(take(1000), Order::kPlaces - 1);
}

TEST_F(Ordering, ATinyBlockCannotBeTakenWithoutEnd) {
  tip = {1, wire::kPieceBytes};
  for (int i = 0; i < 100; ++i) take(0.1);
  EXPECT_GE(take(0), Order::kBackground);
}

TEST_F(Ordering, NeitherANewTicketNorANewPortClearsADebt) {
  const Place place = take(2.25);
  ++ticket.id;
  EXPECT_EQ(take(0), place);
  --ticket.id;
  ++from.port;
  EXPECT_EQ(take(0), place);
}

TEST_F(Ordering, QuickBlocksAddUpButSharesCannotBeSaved) {
  for (int block = 0; block < 3; ++block, publish()) EXPECT_EQ(take(1.25), Order::kSeniors);
  for (int block = 0; block < 3; ++block) {
    now += kDeadline;
    publish();
  }
  EXPECT_EQ(take(2.25), Order::kSeniors + 16);
}

TEST_F(Ordering, OldBlocksAndForecastsCostNoPlaceForNewBlocks) {
  EXPECT_EQ(take(3, Purpose::old_block), Order::kSeniors);
  const double forecast =
      std::round(1.0 * wire::kMostForecastBytes / kBlockDatagrams / wire::kPieceBytes);
  EXPECT_EQ(take(forecast, Purpose::forecast), Order::kForecasts);
  EXPECT_GE(take(3, Purpose::old_block), Order::kBackground);
  EXPECT_GE(take(1, Purpose::forecast), Order::kBackground);
  EXPECT_EQ(take(1), Order::kSeniors);
}

TEST_F(Ordering, ThousandsBehindOneAddressGoLastButAreNoBackgroundWork) {
  for (; ticket.id < 3000; ++ticket.id, ++from.port) take(1);
  EXPECT_THAT(take(0),
              testing::AllOf(testing::Gt(Order::kSeniors), testing::Lt(Order::kForecasts)));
}

TEST_F(Ordering, CohortsFollowTheCountOfOlderTicketsInUse) {
  Seniority seniority({*keyring, cache, port, state, order, sizes}, now, kWall);
  const auto poll_from = [&](uint32_t first) {
    for (uint32_t i = first; i <= 30'000; ++i) seniority.witness({.id = i, .admitted = i}, now);
    seniority.review(now += Seniority::kTick);
  };
  poll_from(1);
  EXPECT_NEAR(state.cohorts.ends[31], 1000, 20);
  EXPECT_NEAR(state.cohorts.ends[51], 10'545, 200);
  EXPECT_EQ(state.cohorts.of(900), 0);
  EXPECT_EQ(state.cohorts.of(1060), 1);

  now += 16s;
  state.peers_heard = 7;
  poll_from(10'001);
  EXPECT_NEAR(state.cohorts.ends[31], 18'000, 200);
}

TEST_F(Ordering, SeniorsWhoSwampTheRelayLeaveTheGatesFirstQueuesToTheirElders) {
  Seniority seniority({*keyring, cache, port, state, order, sizes}, now, kWall);
  const auto boundary_after = [&](Duration span, uint32_t crowds_datagrams_per_review) {
    for (const Instant end = now + span; now < end; seniority.review(now += Seniority::kTick)) {
      for (uint32_t i = 1; i <= 400; ++i) seniority.witness({.id = i, .admitted = 10}, now);
      for (uint32_t i = 0; i < crowds_datagrams_per_review; ++i) {
        seniority.witness({.id = 1000 + i % 400, .admitted = 20}, now);
      }
    }
    return state.gate_senior_before.load();
  };
  EXPECT_EQ(boundary_after(3s, 5000), UINT32_MAX);
  EXPECT_EQ(boundary_after(1s, 12'000), 20);
  EXPECT_EQ(boundary_after(10s, 400), 20);
  EXPECT_EQ(boundary_after(7s, 400), UINT32_MAX);
}

}  // namespace
}  // namespace tessera::fastpath
