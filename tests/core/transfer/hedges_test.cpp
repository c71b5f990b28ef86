// The rules of hedges.cpp, and what a failed check leaves standing.
#include <gmock/gmock.h>

#include "transfer/download_stage.h"

namespace tessera::transfer {
namespace {

class Hedging : public testing::Test, protected DownloadStage {
 protected:
  uint32_t bytes_asked_of(size_t supplier) const {
    uint32_t bytes = 0;
    for (const Asked& each : asked) bytes += each.supplier == supplier ? each.bytes() : 0;
    return bytes;
  }
  ptrdiff_t requests_for(wire::Part part) const {
    return std::ranges::count(asked, part, [](const Asked& each) { return each.request.part; });
  }
};

TEST_F(Hedging, TheRestOfAReplyThatStopsGoesToASecondHolder) {
  know_all_but_each(20);
  add_neighbour(Manner::halting, 20ms);
  add_neighbour(Manner::honest, 40ms);
  EXPECT_TRUE(run_for(250ms));
  EXPECT_EQ(counters.timeouts, 0U);
}

TEST_F(Hedging, ALastRequestThatGoesFarIsOvertakenByANearHolder) {
  know_all_but_each(20);
  add_neighbour(Manner::honest, 300ms);
  Supplier& near = add_neighbour(Manner::honest, 20ms);
  near.claims = false;
  ASSERT_FALSE(run_for(50ms));
  download->add_claim(near.source, {}, now);
  EXPECT_TRUE(run_for(100ms));
  EXPECT_FALSE(asked.front().withdrawn);
}

TEST_F(Hedging, ALagOfTheLineMakesNoHolderSeemQuickerThanAnother) {
  know_all_but_each(20);
  for (const Duration rtt : {20ms, 30ms, 40ms}) add_neighbour(Manner::honest, rtt);
  link->on_answer({.asked = now - 300ms}, 20ms, now);
  ASSERT_GT(link->lag(), 200ms);
  EXPECT_TRUE(run_for(200ms));
  EXPECT_EQ(bytes_asked_of(1) + bytes_asked_of(2), 0U);
}

TEST_F(Hedging, AStrandedClientLosesNoRoundTripToAUselessSketch) {
  link->start_over(mbit_to_bytes_per_s(1000));
  know_all_but_each(2);
  suppliers.stranded = true;
  add_neighbour(Manner::honest, 200ms);
  EXPECT_TRUE(run_for(350ms));
}

TEST_F(Hedging, ANearSketchIsWaitedFor) {
  know_all_but_each(20);
  suppliers.stranded = true;
  add_neighbour(Manner::honest, 40ms);
  ASSERT_TRUE(run_for(1s));
  EXPECT_LT(bytes_asked_of(0), prepared.info().body_bytes / 4);
}

TEST_F(Hedging, ASmallRequestsSpareGoesToAnotherNeighbour) {
  know_all_but_each(200);
  add_neighbour(Manner::silent, 40ms);
  add_neighbour(Manner::honest, 50ms);
  start();
  download->take_checked(wire::Part::sketch, 0, prepared.bytes(wire::Part::sketch), now);
  EXPECT_TRUE(run_for(60ms));
}

TEST_F(Hedging, ACarriedRelayTakesOverFromALateNeighbour) {
  suppliers.stranded = true;
  add_neighbour(Manner::halting, 20ms);
  add_relay(Manner::honest, 60ms);
  run_for(200ms);
  EXPECT_GT(download->bytes_received(), wire::kMaxRequestBytes / 4);
  EXPECT_EQ(counters.timeouts, 0U);
}

TEST_F(Hedging, AFewGapsGoToANeighbourOnceARelaysPromiseHasRunOut) {
  know_all_but_each(SIZE_MAX);
  add_relay(Manner::promising, 20ms);
  add_neighbour(Manner::honest, 20ms).source->handicap = 150ms;
  start();
  download->take_checked(wire::Part::sketch, 0, prepared.bytes(wire::Part::sketch), now);
  ASSERT_FALSE(run_for(100ms));
  EXPECT_TRUE(run_for(150ms));
}

TEST_F(Hedging, ALostDatagramDoesNotWaitForAFarRelay) {
  link->start_over(mbit_to_bytes_per_s(3));  // No spare is worth its time.
  know_all_but_each(35);
  add_relay(Manner::honest, 250ms);
  add_neighbour(Manner::honest, 120ms).source->handicap = 200ms;
  start();
  download->take_checked(wire::Part::sketch, 0, prepared.bytes(wire::Part::sketch), now);
  lost_datagram = 3;
  EXPECT_TRUE(run_for(450ms));
}

TEST_F(Hedging, NoBytesAreAskedTwiceInAHerd) {
  add_neighbour(Manner::halting, 20ms);
  add_neighbour(Manner::honest, 40ms);
  start();
  download->note_herd();
  run_for(200ms);
  EXPECT_LE(bytes_asked_of(0) + bytes_asked_of(1), prepared.info().body_bytes);
}

TEST_F(Hedging, ALiarDoesNotCostTheSketchThatARelayHasSent) {
  know_all_but_each(SIZE_MAX);
  add_neighbour(Manner::tampering, 20ms);
  add_neighbour(Manner::honest, 100ms);
  start();
  download->take_checked(wire::Part::sketch, 0, prepared.bytes(wire::Part::sketch), now);
  EXPECT_TRUE(run_for(200ms));
  EXPECT_EQ(counters.failed_checks, 1U);
  EXPECT_EQ(requests_for(wire::Part::sketch), 0);
}

TEST_F(Hedging, ALiarDoesNotCostWhatAnotherIsSending) {
  link->start_over(mbit_to_bytes_per_s(1000));
  add_neighbour(Manner::tampering, 20ms).source->path.on_rate(mbit_to_bytes_per_s(20));
  add_neighbour(Manner::honest, 60ms).source->path.on_rate(mbit_to_bytes_per_s(20));
  ASSERT_TRUE(run_for(2s));
  EXPECT_GT(counters.failed_checks, 0U);
  EXPECT_LE(bytes_asked_of(1), prepared.info().body_bytes);
}

}  // namespace
}  // namespace tessera::transfer
