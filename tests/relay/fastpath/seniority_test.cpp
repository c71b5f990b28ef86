#include "fastpath/seniority.h"

#include <gtest/gtest.h>

#include "fastpath/rig.h"

namespace tessera::fastpath {
namespace {

// The port sends 100 whole blocks in half the deadline. Ticket N was admitted at time N.
class Seniors : public testing::Test, protected Rig {
 protected:
  static constexpr uint32_t kBlockBytes = 400'000;
  static constexpr uint32_t kWhole = kBlockBytes / wire::kPieceBytes;

  Seniors() : Rig(60e6, {.waiting_requests = 8, .share_lines = 64, .ticket_slots = 16'384}) {
    next_block(kBlockBytes, 0);
  }

  // Tickets from `hungry` on ask for all of it, and the others for a fiftieth.
  uint32_t next_block(size_t bytes, uint32_t hungry, Duration wait = 4s) {
    const store::ValidBlock block = mint.next(bytes);
    cache.publish(*block.block(), {}, true);
    cache.announce({}, 0, {}, block->hash(), now);
    for (uint32_t n = 1; n <= tickets; ++n) {
      seniority.witness({n, n, 1}, now);
      seniority.on_asked({n, n, 1}, n >= hungry ? kWhole : kWhole / 50);
    }
    for (const Instant end = now + wait; now < end;) seniority.review(now += Seniority::kTick);
    return state.seniors;
  }

  Mint mint;
  uint32_t tickets = 1200;
  Seniority seniority{{*keyring, cache, port, state, order, sizes}, now, kWall};
};

TEST_F(Seniors, ThoseWhoTakeLittleAreAllSeniorUntilAHerd) {
  EXPECT_NEAR(state.seniors, 100, 1);
  EXPECT_NEAR(next_block(kBlockBytes, UINT32_MAX), 400, 1);
  EXPECT_NEAR(next_block(kBlockBytes, UINT32_MAX), tickets, 30);
  EXPECT_EQ(state.cohorts.of(tickets - 1), 0U);
  EXPECT_NEAR(next_block(kBlockBytes, 0, Seniority::kTick), 100, 1);
}

TEST_F(Seniors, TheyEndWhereACrowdThatTakesWholeBlocksBegins) {
  for (int i = 0; i < 3; ++i) next_block(kBlockBytes, 700);
  EXPECT_EQ(state.cohorts.of(670), 0U);
  EXPECT_GT(state.cohorts.of(705), 0U);
}

TEST_F(Seniors, NeitherSmallBlocksNorNewcomersAddToThem) {
  EXPECT_NEAR(next_block(20'000, UINT32_MAX), 100, 1);
  tickets = 300;
  next_block(kBlockBytes, UINT32_MAX, 1s);
  const uint32_t late = seniority.admission_time(now);
  for (uint64_t id = 5000; id < 5050; ++id) seniority.witness({id, late, 1}, now);
  seniority.review(now += 3s);
  EXPECT_EQ(state.cohorts.of(299), 0U);
  EXPECT_GT(state.cohorts.of(late), 0U);
}

}  // namespace
}  // namespace tessera::fastpath
