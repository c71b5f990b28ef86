// The rules of assembly.h and download.h. fetcher_test.cpp has how long downloads take.
#include <gmock/gmock.h>

#include "transfer/assembly_model.h"
#include "transfer/download_stage.h"
#include "transfer/serve/request_table.h"

namespace tessera::transfer {
namespace {

constexpr Duration kDeadline = 5s;

TEST(Assembly, KeepsAndBlamesAsItsModelDoes) {
  Tally met = play_seeds<AssemblyModel>(200, 600);
  for (const char* name : {"failed with no liar", "named a liar"})
    EXPECT_GT(met[name], 50U) << name;
}

// No segment is checked twice, and a piece may lie across the end of a segment.
TEST(Assembly, FalseRepairDataLeavesCheckedBytesAlone) {
  const PreparedBlock& prepared = *sample_prepared();
  const ByteView truth = prepared.bytes(wire::Part::body);
  const uint32_t edge = segment_range(prepared.info().body_bytes, 0).end;
  ASSERT_NE(edge % wire::kPieceBytes, 0U);
  Assembler assembler;
  Assembly assembly(prepared.info(), assembler);
  assembly.write(0, true, wire::Part::body, 0, truth.first(edge));
  assembly.write(0, false, wire::Part::body, edge + 1, truth.subspan(edge + 1));
  ASSERT_FALSE(assembly.advance());
  const Bytes junk(wire::kPieceBytes, 0xee);
  for (uint32_t group = 0; group < RepairCode(truth.size()).groups(); ++group)
    assembly.write(1, true, wire::Part::body_repair, group * wire::kPieceBytes, junk);
  EXPECT_TRUE(assembly.advance());
  EXPECT_TRUE(std::ranges::equal(assembly.body().first(edge), truth.first(edge)));
}

TEST(Download, KeepsItsInvariantsAndEndsWithTheBlock) {
  Tally met = play_seeds<DownloadModel>(400, 3000);
  for (const char* name :
       {"failed checks", "timeouts", "from neighbours", "withdrawn", "losses reported", "sketches"})
    EXPECT_GT(met[name], 50U) << name;
}

class Downloading : public testing::Test, protected DownloadStage {
 protected:
  Segments all_asked_of(const Supplier& supplier) const {
    Segments segments = 0;
    for (const Asked& each : asked)
      segments |= &all[each.supplier] == &supplier ? segments_in(each.request) : 0;
    return segments;
  }

  const uint32_t body_bytes = prepared.info().body_bytes;
};

TEST_F(Downloading, WithKnownTransactionsItAsksForTheSketchAndThenOnlyTheRest) {
  know_all_but_each(50);
  add_relay(Manner::honest, 40ms);
  ASSERT_TRUE(run_for(1s));
  EXPECT_EQ(asked.front().request.part, wire::Part::sketch);
  uint32_t of_body = 0;
  for (const Asked& each : asked)
    of_body += each.request.part == wire::Part::body ? each.bytes() : 0;
  EXPECT_EQ(of_body, download->novel().bytes());
  EXPECT_LT(of_body, body_bytes / 10);
}

TEST_F(Downloading, TheHeaderAndNotTheDigestsDecidesWhetherTheBodyIsRight) {
  const auto assemble = [&](ByteView described, ByteView written) {
    Assembler assembler;
    Assembly assembly(describe_bytes(described, 0), assembler);
    assembly.write(0, false, wire::Part::body, 0, written);
    const auto failure = assembly.advance();
    EXPECT_NE(failure.has_value(), assembly.block() != nullptr);
    return failure;
  };
  const ByteView truth = prepared.bytes(wire::Part::body);
  Bytes forged(truth.begin(), truth.end());
  forged.back() ^= 1;
  EXPECT_FALSE(assemble(forged, truth));
  EXPECT_EQ(assemble(forged, forged).value().bad, 0);
}

TEST_F(Downloading, ARequestThatMeetsSilenceIsRepeatedEverMoreRarely) {
  Supplier& relay = add_relay(Manner::silent, 40ms);
  run_for(2s);
  const uint64_t early = counters.requests;
  run_for(2s);
  EXPECT_THAT(counters.requests - early, testing::AllOf(testing::Gt(0), testing::Lt(early / 2)));
  EXPECT_LE(asked.size(), 2U);
  relay.manner = Manner::honest;
  EXPECT_TRUE(run_for(kRetryLimit + 1s));
}

TEST_F(Downloading, ARequestLeavesALongQueueAndIsWithdrawn) {
  add_relay(Manner::honest, 20ms).queue = 6s;
  add_relay(Manner::honest, 60ms);
  EXPECT_TRUE(run_for(1s));
  ASSERT_EQ(asked.front().supplier, 0U);
  for (const Asked& each : asked) EXPECT_EQ(each.withdrawn, each.supplier == 0);
}

// Left standing, the repeats would put the client in debt, and so behind any crowd.
TEST_F(Downloading, ARepeatThatHasCrossedAPromisedReplyIsWithdrawn) {
  Supplier& relay = add_relay(Manner::honest, 20ms);
  relay.rtt = 150ms;  // Its replies wait in the port.
  run_for(20ms);
  ASSERT_TRUE(download->on_status(
      {asked.front().request.token, wire::RequestStatus::State::queued, 10}, now));
  run_for(relay.rtt);
  ASSERT_GT(counters.timeouts, 0U);
  ASSERT_GE(download->bytes_received(), asked.front().bytes());
  EXPECT_TRUE(asked.front().withdrawn);
}

// The budget then lets one datagram through now and then, which the next request needs.
TEST_F(Downloading, ARequestThatWasNeverAcknowledgedIsWithdrawnOnlyWhileTheBudgetHasRoom) {
  struct Budget final : wire::Outbox {
    void send_train(const wire::Path& /*path*/, ByteView /*train*/, size_t /*stride*/) override {
      ++sent;
    }
    Instant takes_request_at() const override { return room_at; }
    Instant room_at;
    size_t sent = 0;
  };
  Source& relay = *add_relay(Manner::silent, 40ms).source;
  wire::Outbox* const stage = relay.channel.outbox;
  for (const bool spent : {false, true}) {
    link = relay.link = std::make_shared<Line>();
    asked.clear();
    start();
    run_for(10ms);
    ASSERT_FALSE(asked.empty());
    Budget budget;
    budget.room_at = spent ? now : kLongAgo;
    relay.channel.outbox = &budget;
    download->withdraw_all(now);
    relay.channel.outbox = stage;
    EXPECT_EQ(budget.sent, spent ? 0 : asked.size());
  }
}

TEST_F(Downloading, ARequestStaysWhereNoOtherSupplierShouldBeTwiceAsQuick) {
  add_relay(Manner::honest, 20ms).queue = 1500ms;
  add_relay(Manner::honest, 60ms).queue = 1500ms;
  EXPECT_TRUE(run_for(6s));
  EXPECT_THAT(asked, testing::Each(testing::Field(&Asked::withdrawn, false)));
}

TEST_F(Downloading, ARequestLeavesARelayThatKeepsBreakingItsPromise) {
  add_relay(Manner::promising, 20ms);
  add_relay(Manner::honest, 150ms);
  EXPECT_TRUE(run_for(kDeadline));
  EXPECT_TRUE(asked.front().withdrawn);
}

TEST_F(Downloading, ARelayCannotRenewItsPromiseUnasked) {
  add_relay(Manner::promising, 20ms);
  add_relay(Manner::honest, 150ms);
  for (const Instant end = now + kDeadline; !run_for(50ms);) {
    ASSERT_LT(now, end);
    for (const Asked& each : asked) {
      if (each.supplier == 0)
        download->on_status({each.request.token, wire::RequestStatus::State::queued, 100}, now);
    }
  }
}

TEST_F(Downloading, RequestsThatStandSideBySideCountOnceAgainstANeighbour) {
  link = std::make_shared<Line>(mbit_to_bytes_per_s(1000));
  add_neighbour(Manner::honest, 20ms).queue = 700ms;
  run_for(600ms);
  ASSERT_GT(asked.size(), 2U);
  download->withdraw_all(now);
  EXPECT_GT(download->feeds()[0].in_vain, 500ms);
  EXPECT_LE(download->feeds()[0].in_vain, 600ms);
}

TEST_F(Downloading, LittleIsInFlightUntilARelayHasToldItsQueueAndBehindAQueue) {
  link = std::make_shared<Line>(mbit_to_bytes_per_s(1000));
  for (const Duration rtt : {20ms, 30ms}) add_relay(Manner::honest, rtt).queue = 300ms;
  run_for(19ms);
  EXPECT_GT(most_in_flight, 0U);
  EXPECT_LE(most_in_flight, wire::kMaxRequestBytes);
  EXPECT_TRUE(run_for(2s));
  EXPECT_LT(most_in_flight, body_bytes);
}

TEST_F(Downloading, InABacklogItLeavesANearRelayWithALongerQueueToOthers) {
  urgent = false;
  add_relay(Manner::honest, 10ms).queue = 200ms;
  add_relay(Manner::honest, 80ms).queue = 150ms;
  ASSERT_TRUE(run_for(kDeadline));
  EXPECT_EQ(std::ranges::count(asked, 0U, &Asked::supplier), 1);
}

TEST_F(Downloading, ANodeWithOneRelayAsksForAllOnceItHasHeardOfTheQueue) {
  link = std::make_shared<Line>(mbit_to_bytes_per_s(1000));
  add_relay(Manner::honest, 20ms).queue = 300ms;
  add_relay(Manner::honest, 20ms).source->usable = false;
  run_for(19ms);
  EXPECT_LE(most_in_flight, wire::kMaxRequestBytes);
  run_for(10ms);
  EXPECT_EQ(most_in_flight, body_bytes);
}

TEST_F(Downloading, ARequestLeavesAQueueFarLongerThanAnotherRelayToldEarlier) {
  add_relay(Manner::honest, 20ms).queue = 1500ms;
  Supplier& other = add_relay(Manner::honest, 200ms);
  other.queue = 100ms;
  run_for(10ms);
  other.source->note_wait(other.queue, now);
  run_for(100ms);
  EXPECT_TRUE(asked.front().withdrawn);
}

// Polls tell of the queue for the newest block, and one that it has overtaken waits far longer.
TEST_F(Downloading, AnOverdueRequestStopsGoingRoundQueuesThatPollsCallShort) {
  for (int count = 0; count < 4; ++count) add_relay(Manner::honest, 20ms).queue = 3s;
  for (const Supplier& relay : all) relay.source->usable = false;
  run_for(2 * kDeadline);
  for (const Supplier& relay : all) relay.source->usable = true;
  for (int poll = 0; poll < 25; ++poll) {
    run_for(100ms);
    for (const Supplier& relay : all) relay.source->note_wait(0s, now);
  }
  EXPECT_THAT(std::ranges::count(asked, true, &Asked::withdrawn),
              testing::AllOf(testing::Gt(0), testing::Le(4)));
}

// Its withdrawal would come too late.
TEST_F(Downloading, ARequestThatAFarRelayIsAboutToServeStays) {
  add_relay(Manner::honest, 300ms).queue = 200ms;
  Source& near = *add_relay(Manner::honest, 20ms).source;
  near.usable = false;
  run_for(310ms);
  near.usable = true;
  near.note_wait(0s, now);
  EXPECT_TRUE(run_for(1s));
  EXPECT_FALSE(asked.front().withdrawn);
}

TEST_F(Downloading, InAHerdARelayThatReadsLateIsNotAskedAgain) {
  for (const Duration rtt : {20ms, 30ms}) add_relay(Manner::honest, rtt).queue = 300ms;
  run_for(100ms);
  for (Supplier& relay : all) relay.rtt += 200ms;
  EXPECT_TRUE(run_for(10s));
  EXPECT_EQ(counters.timeouts, 0U);
}

// Under new tokens the relay would charge it twice, and so put it behind any crowd.
TEST_F(Downloading, ANodeWhoseOnlyRelayStallsInAHerdAsksForNoByteTwice) {
  link = std::make_shared<Line>(mbit_to_bytes_per_s(1000));
  Supplier& relay = add_relay(Manner::honest, 20ms);
  relay.queue = 1s;
  run_for(10ms);
  relay.rtt = 800ms;
  EXPECT_TRUE(run_for(kDeadline));
  uint32_t bytes = 0;
  for (const Asked& each : asked) bytes += each.bytes();
  EXPECT_EQ(bytes, body_bytes);
}

TEST_F(Downloading, ItLeavesNoRequestBehindAtRelaysThatReadLate) {
  for (int count = 0; count < 8; ++count) add_relay(Manner::honest, 20ms).rtt = 1200ms;
  run_for(590ms);
  ASSERT_GT(asked.size(), 4U);
  run_for(590ms);
  ASSERT_EQ(download->bytes_received(), 0U);
  EXPECT_LE(std::ranges::count(asked, false, &Asked::withdrawn), 1);
}

TEST_F(Downloading, ARequestIsWithdrawnOnceTheReplyThatItReplacedHasCome) {
  Supplier& stalling = add_relay(Manner::honest, 20ms);
  add_relay(Manner::honest, 30ms).queue = 400ms;
  stalling.rtt = 250ms;
  lost_datagram = 3;
  run_for(300ms);
  const auto second = std::ranges::find_if(asked, [&](const Asked& each) {
    return each.supplier == 1 && each.request.ranges.front().begin == 0;
  });
  ASSERT_NE(second, asked.end());
  EXPECT_TRUE(second->withdrawn);
}

TEST_F(Downloading, APoolAsksForAllAtOnce) {
  link = std::make_shared<Line>(mbit_to_bytes_per_s(1000));
  suppliers.first_in_line = true;
  add_relay(Manner::honest, 20ms);
  run_for(19ms);
  EXPECT_EQ(most_in_flight, body_bytes);
}

TEST_F(Downloading, APoolIsNotSentBackToTheSupplierThatItHasJustLeft) {
  suppliers.first_in_line = true;
  add_relay(Manner::honest, 5ms);
  add_relay(Manner::honest, 40ms).source->note_wait(2s, now);
  add_neighbour(Manner::promising, 100ms);
  EXPECT_TRUE(run_for(200ms));
  EXPECT_THAT(asked, testing::Each(testing::Field(&Asked::withdrawn, false)));
}

TEST_F(Downloading, ANeighbourIsAskedOnlyIfItHasClaimedTheBlock) {
  add_relay(Manner::honest, 200ms);
  add_neighbour(Manner::honest, 5ms).claims = false;
  add_neighbour(Manner::honest, 20ms);
  EXPECT_TRUE(run_for(1s));
  EXPECT_THAT(asked, testing::Each(testing::Field(&Asked::supplier, 2)));
}

TEST_F(Downloading, AFarNeighbourFillsTheLineBeforeItHasAnswered) {
  link = std::make_shared<Line>(mbit_to_bytes_per_s(50));
  add_neighbour(Manner::honest, 250ms);
  run_for(249ms);
  EXPECT_EQ(most_in_flight, body_bytes);
}

TEST_F(Downloading, NothingIsAskedTwiceOfAStreamThatStillBringsOtherData) {
  Supplier& server = add_neighbour(Manner::honest, 40ms);
  server.source->channel.path.remote = wire::stand_in(0, 1);
  server.rtt = 3s;
  for (const Instant end = now + server.rtt; now < end; run_for(10ms))
    server.source->sent_data = now;
  EXPECT_GT(counters.timeouts, 0U);
  EXPECT_LE(counters.requests, 2U);
}

TEST_F(Downloading, ADoubtedRelayYieldsToAFartherNeighbour) {
  add_relay(Manner::silent, 20ms).source->doubted = true;
  add_neighbour(Manner::honest, 150ms);
  EXPECT_TRUE(run_for(1s));
  EXPECT_THAT(asked, testing::Each(testing::Field(&Asked::supplier, 1)));
}

TEST_F(Downloading, ARelayThatAnswersGoesBeforeNeighboursThatAreOnlyHeard) {
  suppliers.stranded = true;
  for (int heard = 0; heard < 12; ++heard) add_neighbour(Manner::silent, 100ms);
  Supplier& relay = add_relay(Manner::honest, 150ms);
  relay.source->usable = false;
  ASSERT_FALSE(run_for(400ms));
  relay.source->usable = true;  // A carrier is found.
  relay.source->answered = now;
  run_for(relay.rtt + 50ms);
  EXPECT_GT(download->bytes_received(), 0U);
}

TEST_F(Downloading, ARequestIsRepeatedAsSoonAsItsPathLeadsAnotherWay) {
  Supplier& relay = add_relay(Manner::silent, 100ms);
  ASSERT_FALSE(run_for(1150ms));
  relay.manner = Manner::honest;
  relay.source->rerouted = now;
  run_for(relay.rtt + 5ms);
  EXPECT_GT(download->bytes_received(), 0U);
}

TEST_F(Downloading, WhatAFarRelayMayNotBeAskedAtOnceIsAskedOfANeighbour) {
  link->start_over(mbit_to_bytes_per_s(1000));
  add_relay(Manner::honest, 200ms);
  add_neighbour(Manner::honest, 200ms).source->handicap = 300ms;
  EXPECT_TRUE(run_for(300ms));
  EXPECT_EQ(asked.front().supplier, 0U);
}

TEST_F(Downloading, OneFarHonestNeighbourAmongNearRoguesIsEnough) {
  for (const Manner manner : {Manner::silent, Manner::busy, Manner::absent, Manner::promising,
                              Manner::halting, Manner::tampering}) {
    for (const Duration rtt : {10ms, 30ms}) add_neighbour(manner, rtt);
  }
  add_neighbour(Manner::honest, 200ms);
  EXPECT_TRUE(run_for(kDeadline));
}

TEST_F(Downloading, WhatHasBeenPushedIsNotAskedFor) {
  const Supplier& relay = add_relay(Manner::honest, 40ms);
  start();
  const uint32_t half = segment_range(body_bytes, wire::kSegments / 2).begin;
  download->take_checked(wire::Part::body, 0, prepared.bytes(wire::Part::body).first(half), now);
  EXPECT_TRUE(run_for(1s));
  EXPECT_EQ(all_asked_of(relay), 0xff00);
}

TEST_F(Downloading, ANeighbourThatStalledIsPassedOverInTheNextBlock) {
  const Supplier& staller = add_neighbour(Manner::halting, 10ms);
  const Supplier& honest = add_neighbour(Manner::honest, 100ms);
  ASSERT_TRUE(run_for(kDeadline));
  EXPECT_NE(all_asked_of(staller), 0);
  now += 1s;
  // It answers polls well.
  for (int poll = 0; poll < 8; ++poll) staller.source->path.on_answer(staller.rtt);
  asked.clear();
  start();
  run_for(1ms);
  EXPECT_EQ(all_asked_of(staller), 0);
  EXPECT_NE(all_asked_of(honest), 0);
}

TEST_F(Downloading, ANeighbourThatLiesIsNamedAndNotAskedAgain) {
  add_relay(Manner::honest, 40ms);
  const Supplier& liar = add_neighbour(Manner::tampering, 20ms);
  EXPECT_TRUE(run_for(1s));
  EXPECT_TRUE(liar.source->lied);
  EXPECT_EQ(counters.failed_checks, 1U);
}

TEST_F(Downloading, AFailedSegmentTakesBytesOnlyFromTheOneWhoIsAskedForIt) {
  add_relay(Manner::honest, 40ms);
  const Supplier& liar = add_neighbour(Manner::silent, 500ms);
  const auto spoil_first_segment = [&] {
    Recorder out;
    wire::Channel channel{.outbox = &out, .to_client = true};
    const Bytes junk(wire::kPieceBytes, 0xee);
    const Range range{0, wire::kPieceBytes};
    TrainBuffer buffer;
    Packer({.token = kRequestNumberMask}, junk, {&range, 1}).send_train(channel, buffer);
    const auto [header, chunks] = data_in(out.sent.front().second);
    EXPECT_TRUE(download->on_data(header, chunks, now));
  };
  start();
  download->add_claim(liar.source, {.push_token = kRequestNumberMask, .segments = 0}, now);
  do {
    spoil_first_segment();
  } while (!run_for(1ms) && now < Instant{kDeadline});
  EXPECT_TRUE(download->block());
  EXPECT_EQ(counters.failed_checks, 1U);
}

TEST_F(Downloading, ARelayThatHasLiedIsAskedAgainWhenThereIsNoOther) {
  Supplier& liar = add_relay(Manner::tampering, 20ms);
  add_relay(Manner::silent, 40ms);
  while (counters.failed_checks == 0) run_for(1ms);
  liar.manner = Manner::honest;
  EXPECT_FALSE(run_for(500ms));
  EXPECT_TRUE(run_for(kDeadline));
}

TEST_F(Downloading, AFarRelayIsAskedAgainBeforeItHasAnswered) {
  add_relay(Manner::honest, 400ms);
  EXPECT_FALSE(run_for(300ms));
  EXPECT_GT(asked.size(), 1U);
}

TEST_F(Downloading, ALostDatagramOfAWholeBodyCostsNoRoundTrip) {
  suppliers.first_in_line = true;
  add_relay(Manner::honest, 400ms);
  lost_datagram = 3;
  EXPECT_TRUE(run_for(700ms));
  EXPECT_EQ(repair_requests, 1U);
}

TEST_F(Downloading, ALostDatagramOfTheTransactionsThatANeighbourSendsCostsNoRoundTrip) {
  know_all_but_each(20);
  add_neighbour(Manner::honest, 200ms);
  lost_datagram =
      2 * (prepared.info().sketch_bytes / wire::kPieceBytes + 1) + 2;  // after its spare
  EXPECT_TRUE(run_for(450ms));
  EXPECT_EQ(repair_requests, 1U);
}

TEST_F(Downloading, AShortReplyThatANeighbourHasPromisedAndLostIsSoonAskedForAgain) {
  know_all_but_each(SIZE_MAX);
  Supplier& neighbour = add_neighbour(Manner::honest, 20ms);
  neighbour.source->note_wait(neighbour.queue = 55ms, now);
  lost_datagram = prepared.info().sketch_bytes / wire::kPieceBytes + 1;
  EXPECT_TRUE(run_for(300ms));
  EXPECT_EQ(counters.timeouts, 1U);
}

TEST_F(Downloading, WhatIsLostIsAskedOfTheSameSupplierAndReportedOnce) {
  for (int i = 0; i < 4; ++i)
    add_neighbour(Manner::honest, 20ms).source->path.on_rate(mbit_to_bytes_per_s(20));
  lost_datagram = 3;
  EXPECT_TRUE(run_for(1s));
  const auto reports = [](const Asked& each) { return each.request.lost > 0; };
  ASSERT_EQ(std::ranges::count_if(asked, reports), 1);
  const Asked& report = *std::ranges::find_if(asked, reports);
  EXPECT_EQ(report.supplier, asked.front().supplier);
  EXPECT_EQ(lost_datagrams(report.request), 1U);
}

TEST_F(Downloading, WhatIsLostOfASketchIsAskedOfTheSameSupplier) {
  know_all_but_each(50);
  add_relay(Manner::honest, 200ms);
  Supplier& untried = add_relay(Manner::silent, 20ms);
  untried.source->usable = false;
  lost_datagram = 0;
  run_for(1ms);
  untried.source->usable = true;
  run_for(250ms);
  ASSERT_GE(asked.size(), 2U);
  EXPECT_EQ(asked[1].request.part, wire::Part::sketch);
  EXPECT_EQ(asked[1].supplier, 0U);
}

TEST(EmptyPromises, OfTwoNearRelaysKeepNoBytesFromAnHonestOne) {
  const Bytes script{0, 0, 10, 39, 4, 0, 10, 39, 4};
  EXPECT_NO_THROW(DownloadModel(Script(script)).run());
}

}  // namespace
}  // namespace tessera::transfer
