#include "transfer/push/inflow.h"

#include <gmock/gmock.h>

#include "transfer/fixtures.h"

namespace tessera::transfer {
namespace {

using wire::kPieceBytes;

// A home line with all of its lanes at one neighbour, and a body that takes it half a second.
class Inflows : public testing::Test {
 protected:
  Inflows() {
    source->usable = source->neighbour = true;
    source->path.on_rate(mbit_to_bytes_per_s(200));
    review();
  }

  void review() {
    lanes.review(
        {.object = wire::Object::body, .neighbours = {&source, 1}, .may_send = [] { return true; }},
        false, now);
    outbox.take();
  }

  // All of its lanes begin.
  Inflow& open() {
    wire::Manifest manifest{.body = body.info()};
    manifest.info.sketch_bytes = inflows.size();
    const auto cargo = std::make_shared<Cargo>(manifest, Bytes(1), wire::Object::body);
    Inflow& inflow = inflows.emplace_back(cargo, lanes, assembler, counters, now);
    const ParentPtr parent = lanes.parent_at(*source);
    for (const wire::Lane& lane : parent->granted())
      EXPECT_TRUE(inflow.on_follows(parent, {wire::Object::body, lane.stripe}, now));
    return inflow;
  }
  uint8_t stripe() const { return lanes.parent_at(*source)->granted().front().stripe; }
  // These pieces of the first lane's stripe, as the last that its parent sends.
  bool send(Inflow& inflow, const wire::Session& session, uint32_t first, uint32_t end) {
    const uint64_t token =
        stripe_token(session, inflow.cargo()->manifest, wire::Object::body, stripe());
    const ByteView bytes = ByteView(*body.stripe(stripe())).first(size_t{end} * kPieceBytes);
    const uint32_t offset = first * kPieceBytes;
    return inflow.on_data({{.token = token}, offset, bytes.subspan(offset), now, now}, true);
  }
  uint32_t share_line() {
    Inflow::Running all;
    for (const Inflow& inflow : inflows) inflow.count_running(all, now);
    for (Inflow& inflow : inflows) inflow.share_line(all, now);
    return all.kbit;
  }

  const Bytes content = Bytes(3'000'000, 7);
  const CodedObject body{nullptr, content};
  const uint32_t pieces = body.layout().pieces();
  Instant now{1h};
  Recorder outbox;
  SourcePtr source = std::make_shared<Source>(Source{{&outbox}, std::make_shared<Line>()});
  Lanes lanes{source->link};
  Assembler assembler;
  FetchCounters counters;
  std::deque<Inflow> inflows;
};

TEST_F(Inflows, ALaneAndItsMendComeInTheSessionsThatAskedForThem) {
  wire::Session& session = source->channel.session;
  const wire::Session of_the_hold = session;
  ++session.secret.k0;
  EXPECT_TRUE(send(open(), of_the_hold, 0, 1));
  review();
  Inflow& inflow = open();
  EXPECT_TRUE(send(inflow, of_the_hold, 50, pieces));
  ++session.secret.k0;
  inflow.advance(true, now);
  EXPECT_TRUE(send(inflow, session, 0, 50));
  EXPECT_TRUE(inflow.cargo()->stripe(stripe()));
}

TEST_F(Inflows, OfTwoBlocksAreSlowedToTheLinesRateOnce) {
  const uint32_t line = lanes.terms().line_kbit;
  open();
  EXPECT_NEAR(share_line(), line, 100);
  EXPECT_THAT(outbox.take(), testing::IsEmpty());
  open();
  EXPECT_NEAR(share_line(), 2 * line, 100);
  uint32_t told = 0;
  for (const auto& [path, datagram] : outbox.take())
    told += message_in<wire::AskStripe>(datagram).kbit;
  EXPECT_NEAR(told, line, 100);
  share_line();
  EXPECT_THAT(outbox.take(), testing::IsEmpty());
}

TEST_F(Inflows, HaveTheWholeLineAgainWhenTheOthersHaveEnded) {
  Inflow& first = open();
  for (int count = 0; count < 3; ++count) {
    Inflow& other = open();
    share_line();
    EXPECT_NEAR(share_line(), lanes.terms().line_kbit, 100);
    other.close(now);
  }
  share_line();
  EXPECT_NEAR(share_line(), lanes.terms().line_kbit, 100);
  EXPECT_TRUE(first.open());
}

TEST_F(Inflows, ThatAStreamWasTooSlowForAreNotAskedForAgain) {
  source->channel.path.remote = wire::stand_in(0, 1);
  ASSERT_GT(lanes.terms().most_bytes, content.size());
  Inflow& inflow = open();
  now += 2s;
  send(inflow, source->channel.session, 0, pieces);
  inflow.close(now);
  review();
  EXPECT_LE(lanes.terms().most_bytes, pieces * kPieceBytes);
}

TEST_F(Inflows, LeaveRequestsOnlyTheRestOfTheLine) {
  source->link->on_request(kPieceBytes, now);
  const Instant before = source->link->free_at();
  send(open(), source->channel.session, 0, 100);
  EXPECT_EQ(source->link->free_at(), before + source->link->time_for(size_t{100} * kPieceBytes));
}

// A neighbour for each stripe, all of them busy, and a line of 200 Mbit/s.
class InflowsFromMany : public testing::Test {
 protected:
  static constexpr Duration kLoad = 600ms;

  InflowsFromMany() {
    for (uint8_t host = 0; host < wire::kCodedStripes; ++host) {
      const wire::Endpoint address{{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 10, 0, 0, host}, 1};
      sources.push_back(std::make_shared<Source>(Source{{&outbox, {address}}, line, true}));
      sources.back()->neighbour = true;
      sources.back()->path.on_rate(mbit_to_bytes_per_s(200));
    }
  }

  // Returns the parents that have lanes.
  std::vector<ParentPtr> settle(std::optional<uint8_t> owned = {}) {
    std::vector<ParentPtr> parents;
    for (int review = 0; review < 3; ++review, now += 1s) {
      lanes.review({wire::Object::head, 0, owned, sources, nullptr, [] { return true; }}, false,
                   now);
      parents = lanes.parents();
      std::erase_if(parents, [](const ParentPtr& each) { return each->told.lanes.empty(); });
      for (const ParentPtr& each : parents) {
        const auto count = static_cast<uint8_t>(each->told.lanes.size());
        const uint16_t load = wire::to_wire_ms(kLoad);
        lanes.on_held(*each->source, {each->told.serial, count, 0, 8000, load, load, load});
      }
    }
    outbox.take();
    return parents;
  }
  Inflow open() {
    const auto cargo =
        std::make_shared<Cargo>(wire::Manifest{.body = body.info()}, Bytes(1), wire::Object::body);
    return {cargo, lanes, assembler, counters, now};
  }
  void deliver(Inflow& inflow, const ParentPtr& parent, size_t pieces = 0) {
    const uint8_t stripe = parent->granted().front().stripe;
    ASSERT_TRUE(inflow.on_follows(parent, {wire::Object::body, stripe, true}, now));
    const uint64_t token = stripe_token(parent->source->channel.session, inflow.cargo()->manifest,
                                        wire::Object::body, stripe);
    const ByteView bytes = *body.stripe(stripe);
    const uint8_t left = pieces > 0 ? UINT8_MAX : 0;
    inflow.on_data({{.left = left, .token = token},
                    0,
                    pieces > 0 ? bytes.first(pieces * kPieceBytes) : bytes,
                    now,
                    now},
                   true);
  }
  // For further stripes.
  ptrdiff_t questions_within(Inflow& inflow, Duration time) {
    for (const Instant end = now + time; now < end; now += 5ms) inflow.advance(true, now);
    return std::ranges::count_if(outbox.take(), [&](const auto& sent) {
      const auto ask = message_in<wire::AskStripe>(sent.second);
      return !ask.ranges.empty() && owned_stripe(sent.first.remote) != ask.stripe;
    });
  }

  const Bytes content = Bytes(1'500'000, 7);
  const CodedObject body{nullptr, content};
  Instant now{1h};
  Recorder outbox;
  std::shared_ptr<Line> line = std::make_shared<Line>(mbit_to_bytes_per_s(200));
  std::vector<SourcePtr> sources;
  Lanes lanes{line};
  Assembler assembler;
  FetchCounters counters;
};

TEST_F(InflowsFromMany, AServerHasTheObjectFromTheEarlierHalfAndStopsTheRest) {
  const std::vector<ParentPtr> parents = settle(0);
  ASSERT_EQ(parents.size(), wire::kCodedStripes);
  Inflow inflow = open();
  for (size_t place = 1; place < parents.size(); place += 2) deliver(inflow, parents[place]);
  EXPECT_TRUE(inflow.cargo()->whole);
  EXPECT_EQ(std::ranges::count_if(outbox.take(),
                                  [](const auto& sent) {
                                    return message_in<wire::AskStripe>(sent.second).kbit == 0;
                                  }),
            wire::kLanes);
}

TEST_F(InflowsFromMany, OnlyALeafWithAWideLineHoldsSpares) {
  EXPECT_EQ(settle().size(), wire::kLanes);
  line->start_over(mbit_to_bytes_per_s(1000));
  EXPECT_GT(settle().size(), wire::kLanes);
}

TEST_F(InflowsFromMany, ALaneIsWaitedForUntilMostOthersHaveBegun) {
  const std::vector<ParentPtr> parents = settle();
  Inflow inflow = open();
  deliver(inflow, parents[0]);
  EXPECT_EQ(questions_within(inflow, kLoad / 4), 0);
  for (size_t place = 1; place + 1 < parents.size(); ++place) deliver(inflow, parents[place]);
  inflow.postpone(1s);
  EXPECT_GT(questions_within(inflow, kLoad * 3 / 4), 0);
}

TEST_F(InflowsFromMany, ThatBreakOffTogetherStallSoonAndWarnTheDownload) {
  const std::vector<ParentPtr> parents = settle();
  Inflow inflow = open();
  deliver(inflow, parents[0]);
  for (const ParentPtr& parent : std::span(parents).subspan(1)) deliver(inflow, parent, 20);
  questions_within(inflow, Inflow::kPatience);
  EXPECT_GT(inflow.stalls_at(), now);
  questions_within(inflow, Inflow::kPatience);
  EXPECT_LT(inflow.stalls_at(), now);
  EXPECT_NE(parents[1]->source->backoff.failed, kLongAgo);
}

TEST_F(InflowsFromMany, QuestionsThatBringNothingDoNotHoldUpTheDownload) {
  const std::vector<ParentPtr> parents = settle();
  Inflow inflow = open();
  deliver(inflow, parents[0]);
  EXPECT_GT(questions_within(inflow, 2 * kLoad), 0);
  EXPECT_LT(inflow.stalls_at(), now);
}

}  // namespace
}  // namespace tessera::transfer
