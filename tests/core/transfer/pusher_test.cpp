#include "transfer/push/pusher.h"

#include <gmock/gmock.h>

#include "transfer/coding/packer.h"
#include "transfer/coding/parcel.h"
#include "transfer/fixtures.h"

namespace tessera::transfer {
namespace {

using wire::kPieceBytes;
using wire::Object;

// A port of 16 Mbit/s, which has eleven lanes.
class Pushing : public testing::Test, public Pusher::Owner {
 protected:
  explicit Pushing(bool serves_others = false)
      : pusher({port, *this, wire::kSubscriptionLife, 3ms, 1, nullptr, serves_others}) {}

  bool may_push(const wire::Channel& /*to*/, Instant /*now*/) const override { return welcome; }
  uint32_t rank(const wire::Channel& to, Instant /*now*/) const override {
    return to.path.remote == elder ? 0 : 1;
  }
  void TearDown() override { pusher.check(); }

  static wire::Endpoint address(uint8_t network, uint8_t host = 1) {
    return {{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 10, 0, network, host}, 1000};
  }

  wire::Channel channel(const wire::Endpoint& to) {
    return {.outbox = &outbox, .path = {to}, .to_client = true};
  }

  // Each lane has the stripe of its rank.
  wire::LanesHeld hold(const wire::Endpoint& from, std::initializer_list<uint8_t> ranks) {
    wire::HoldLanes message{.terms = terms};
    for (const uint8_t rank : ranks) message.lanes.push_back({rank, rank});
    pusher.on_hold(channel(from), message, now);
    if (message.lanes.empty()) return {};
    return message_in<wire::LanesHeld>(outbox.take().back().second);
  }

  CargoPtr cargo(Object object = Object::body) const {
    const wire::Manifest manifest{.info = sample_prepared()->info(),
                                  .head = objects.head->info(),
                                  .body = objects.body->info()};
    auto made = std::make_shared<Cargo>(manifest, Bytes(1), object);
    made->whole = objects.of(object);
    return made;
  }

  void ask(const wire::Endpoint& from, uint8_t stripe, std::initializer_list<Range> ranges) {
    pusher.on_ask(channel(from),
                  {sample_prepared()->hash(), Object::body, stripe,
                   ranges.size() > 0 ? terms.line_kbit : 0, ranges},
                  now);
  }

  // Where each datagram of data went.
  std::vector<wire::Endpoint> run_for(Duration time) {
    for (const Instant end = now + time; now < end;) now = std::min(pusher.advance(1, now), end);
    std::vector<wire::Endpoint> receivers;
    for (const auto& [path, datagram] : outbox.take()) {
      if (wire::type_of(datagram) == wire::Type::data) receivers.push_back(path.remote);
    }
    return receivers;
  }

  Objects objects = code_objects(*sample_prepared(), {});
  const StripeLayout& body = objects.body->layout();
  wire::LaneTerms terms{.object = Object::body, .line_kbit = 400'000, .most_bytes = UINT32_MAX};
  bool welcome = true;
  wire::Endpoint elder = address(200);
  Instant now{1h};
  Recorder outbox;
  Pacer port{mbit_to_bytes_per_s(16)};
  Pusher pusher;
};

TEST_F(Pushing, UsesTwoSpareRanksAndSendsNoHolderMoreThanItNeeds) {
  ASSERT_EQ(body.needed, 5);
  hold(address(1), {0, 1, 2, 3, 4, 5});
  hold(address(2), {6});
  hold(address(3), {7});
  pusher.add(cargo(), now);
  const auto sent = run_for(1s);
  EXPECT_EQ(std::ranges::count(sent, address(1)), 5 * body.pieces());
  EXPECT_EQ(std::ranges::count(sent, address(2)), body.pieces());
  EXPECT_EQ(std::ranges::count(sent, address(3)), 0);
}

TEST_F(Pushing, SendsNothingThatTheTermsOrTheOwnerRuleOut) {
  const wire::LaneTerms plain = terms;
  terms.most_bytes = body.object_bytes - 1;
  hold(address(1), {0});
  (terms = plain).least_bytes = body.object_bytes + 1;
  hold(address(2), {0});
  (terms = plain).object = Object::head;
  hold(address(3), {0});
  pusher.add(cargo(), now);
  EXPECT_THAT(run_for(1s), testing::IsEmpty());
  welcome = false;
  pusher.add(cargo(Object::head), now);
  EXPECT_THAT(run_for(1s), testing::IsEmpty());
  EXPECT_EQ(hold(address(3), {0}).granted, 0);
}

TEST_F(Pushing, ASlowLaneKeepsToItsRateAndHoldsUpNoOther) {
  hold(address(1), {1});
  terms.line_kbit = 3500;  // 500 kbit/s for each of seven lanes, or 49 datagrams a second
  hold(address(2), {1});
  pusher.add(cargo(), now);
  const auto sent = run_for(500ms);
  EXPECT_EQ(std::ranges::count(sent, address(1)), body.pieces());
  EXPECT_NEAR(std::ranges::count(sent, address(2)), 25, 3);
  EXPECT_FALSE(pusher.backlogged());
}

TEST_F(Pushing, ALanesRateIsRaisedWhileItRunsOrBeforeItsCargoComes) {
  terms.line_kbit = 3500;
  for (const uint8_t network : {1, 2}) hold(address(network), {1});
  terms.line_kbit = 400'000;
  ask(address(1), 1, {{0, body.sent_bytes()}});
  pusher.add(cargo(), now);
  pusher.advance(1, now);
  pusher.on_ask(channel(address(2)), {sample_prepared()->hash(), Object::body, 1, 400'000}, now);
  const auto sent = run_for(200ms);
  for (const uint8_t network : {1, 2})
    EXPECT_EQ(std::ranges::count(sent, address(network)), body.pieces());
}

TEST_F(Pushing, AllLanesTogetherKeepToThePortsRate) {
  for (uint8_t network = 0; network < 10; ++network) hold(address(network), {1});
  pusher.add(cargo(), now);
  EXPECT_NEAR(run_for(200ms).size(), 0.2 * port.rate() / kWireBytesPerDatagram, 20);
  EXPECT_TRUE(pusher.backlogged());
}

TEST_F(Pushing, AStripeLeavesBeforeItsObjectIsWhole) {
  hold(address(1), {2, 3});
  const CargoPtr partial = cargo();
  partial->early[3] = std::exchange(partial->whole, nullptr)->stripe(3);
  pusher.add(partial, now);
  EXPECT_EQ(run_for(1s).size(), body.pieces());
  partial->whole = objects.body;
  pusher.poke();
  EXPECT_EQ(run_for(1s).size(), body.pieces());
}

TEST_F(Pushing, LanesAreCappedAndDividedByNetwork) {
  EXPECT_EQ(hold(address(1, 1), {0, 1, 2, 3, 4, 5}).granted, 6);
  EXPECT_EQ(hold(address(1, 2), {0, 1, 2, 3, 4, 5}).granted, 5);
  EXPECT_EQ(hold(address(1, 3), {0}).granted, 0);
  EXPECT_EQ(hold(address(2), {0, 1, 2, 3, 4, 5, 6, 7}).granted, 5);
  EXPECT_EQ(pusher.lanes(), 11);
}

TEST_F(Pushing, NewcomersRaiseTheLoadButNotAnEarlierHoldersPlace) {
  EXPECT_EQ(hold(address(1), {0, 1}).place_ms, 200);
  EXPECT_EQ(hold(address(2), {0}).place_ms, 300);
  const wire::LanesHeld renewed = hold(address(1), {0, 1});
  EXPECT_EQ(renewed.place_ms, 200);
  EXPECT_EQ(renewed.load_ms, 300);
}

TEST_F(Pushing, ALaneEndsWhenItIsGivenBackOrNotRenewed) {
  hold(address(1), {0});
  now += wire::kSubscriptionLife - 1ns;
  hold(address(2), {0});
  EXPECT_EQ(pusher.lanes(), 2);
  hold(address(2), {});
  pusher.add(cargo(), now += 1ns);
  EXPECT_THAT(run_for(1s), testing::IsEmpty());
  EXPECT_EQ(pusher.lanes(), 0);
}

TEST_F(Pushing, AHolderStopsAPushAndHasLostPiecesSentAgain) {
  hold(address(1), {0});
  pusher.add(cargo(), now);
  ask(address(1), 0, {});
  EXPECT_THAT(run_for(1s), testing::IsEmpty());
  ask(address(1), 0, {{kPieceBytes, 3 * kPieceBytes}});
  EXPECT_EQ(run_for(1s).size(), 2);
}

TEST_F(Pushing, AsksBringAHolderAnObjectsWorthAndAStrangerNothing) {
  pusher.add(cargo(), now);
  hold(address(1), {0});
  size_t sent = 0;
  for (int round = 0; round < 20; ++round) {
    for (const uint8_t network : {1, 2}) ask(address(network), 9, {{0, 1000 * kPieceBytes}});
    sent += run_for(100ms).size();
  }
  EXPECT_EQ(sent, body.needed * body.pieces());
}

TEST_F(Pushing, ALossIsMendedAfterAWholeObjectWasAskedFor) {
  pusher.add(cargo(), now);
  hold(address(1), {0});
  for (uint32_t stripe = 0; stripe < body.needed; ++stripe)
    ask(address(1), stripe, {{0, body.sent_bytes()}});
  run_for(1s);
  ask(address(1), 0, {{0, kPieceBytes}});
  EXPECT_EQ(run_for(1s).size(), 1);
}

TEST_F(Pushing, ASlowLinesBodyPassesTheHeadsOfItsBlock) {
  terms.object = Object::head;
  for (uint8_t network = 2; network < 10; ++network) hold(address(network), {1});
  terms = {.object = Object::body, .line_kbit = 56'000, .most_bytes = UINT32_MAX};
  hold(address(1), {1});
  objects.head = code_objects(*sample_prepared(), RangeSet({1000, 100'000})).head;
  pusher.add(cargo(Object::head), now);
  pusher.add(cargo(), now += 1ms);
  EXPECT_EQ(std::ranges::count(run_for(100ms), address(1)), body.pieces());
  EXPECT_FALSE(pusher.idle());
}

class PushingARun : public Pushing {
 protected:
  CargoPtr next_block() const {
    wire::Manifest manifest = cargo()->manifest;
    ++manifest.info.header.time;
    auto made = std::make_shared<Cargo>(manifest, Bytes(2), Object::body);
    made->whole = objects.body;
    return made;
  }
  // The block, 1 or 2, and the stripe of each push in the order in which they begin.
  using Order = std::vector<std::pair<size_t, int>>;
  Order order() {
    while (!pusher.idle()) now = std::min(pusher.advance(1, now), now + 1s);
    Order begun;
    for (const auto& [path, datagram] : outbox.take()) {
      if (wire::type_of(datagram) != wire::StripeFollows::kType) continue;
      const auto follows = message_in<wire::StripeFollows>(datagram);
      begun.emplace_back(follows.manifest.size(), follows.stripe);
    }
    return begun;
  }
};

TEST_F(PushingARun, AServersOwnStripesGoFirst) {
  terms.passed_on = wire::kLanes;
  hold(address(1), {0, 1});
  pusher.add(cargo(), now);
  pusher.add(next_block(), now);
  EXPECT_EQ(order(), (Order{{1, 0}, {2, 0}, {1, 1}, {2, 1}}));
}

TEST_F(PushingARun, ServersGoFirstThenNarrowLinesThenWideOnesWhateverTheBlock) {
  terms.line_kbit = 200'000;
  hold(address(1), {1});
  terms.line_kbit = 400'000;
  hold(address(2), {2});
  terms.line_kbit = 90'000;
  hold(address(3), {3});
  terms = {Object::body, wire::kLanes, 400'000, 0, UINT32_MAX};
  hold(address(4), {4});
  pusher.add(cargo(), now);
  pusher.add(next_block(), now);
  Order begun = order();
  // A lane's second block waits for its rate.
  std::erase_if(begun, [](const auto& each) { return each.first == 2 && each.second != 4; });
  EXPECT_THAT(begun, testing::ElementsAre(std::pair(1, 4), std::pair(2, 4), std::pair(1, 3),
                                          std::pair(1, 2), std::pair(1, 1)));
}

TEST_F(PushingARun, WhatIsAskedOfOneBlockGoesBeforeTheLanesOfTheNext) {
  hold(address(1), {0});
  pusher.add(cargo(), now);
  pusher.add(next_block(), now);
  ask(address(1), 9, {{0, body.sent_bytes()}});
  EXPECT_EQ(order(), (Order{{1, 0}, {1, 9}, {2, 0}}));
}

TEST_F(PushingARun, AHolderWhoseRankRisesStillGetsItsBlocksInOrder) {
  hold(address(1), {0});
  pusher.add(cargo(), now);
  elder = address(1);
  pusher.add(next_block(), now);
  EXPECT_EQ(order(), (Order{{1, 0}, {2, 0}}));
}

class PushingToAnyone : public Pushing {
 protected:
  PushingToAnyone() : Pushing(true) {}
};

TEST_F(PushingToAnyone, OneWithNoLaneIsServedAfterTheHolders) {
  pusher.add(cargo(), now);
  hold(address(1), {0});
  for (const uint8_t network : {2, 1}) ask(address(network), 9, {{0, body.sent_bytes()}});
  const auto sent = run_for(1s);
  ASSERT_EQ(sent.size(), 2 * body.pieces());
  EXPECT_EQ(sent.front(), address(1));
}

TEST_F(Pushing, NewcomersWhoPoseAsServersNeitherPassAnElderNorShutItsAsksOut) {
  hold(elder, {0});
  terms.passed_on = 1;
  for (uint8_t network = 0; network < 10; ++network) hold(address(network), {0});
  pusher.add(cargo(), now);
  for (uint8_t network = 0; network < 10; ++network) {
    for (uint8_t stripe = 1; stripe < wire::kCodedStripes; ++stripe)
      ask(address(network), stripe, {{0, body.sent_bytes()}});
  }
  ask(elder, 1, {{0, body.sent_bytes()}});
  const Duration both = port.time_for(2 * body.pieces() * kWireBytesPerDatagram);
  EXPECT_EQ(std::ranges::count(run_for(both * 5 / 4), elder), 2 * body.pieces());
}

TEST_F(Pushing, ItIsOverdrawnByWhatAFullTableWouldTakeUntilTheNextObject) {
  for (uint8_t network = 0; network < 5; ++network) hold(address(network), {0});
  pusher.add(cargo(), now);
  for (uint8_t network = 0; network < 5; ++network)
    ask(address(network), 1, {{0, body.sent_bytes()}});
  run_for(2s);
  EXPECT_FALSE(pusher.overdrawn());
  ask(address(0), 2, {{0, body.sent_bytes()}});
  run_for(1s);
  EXPECT_TRUE(pusher.overdrawn());
  pusher.add(cargo(Object::head), now);
  EXPECT_FALSE(pusher.overdrawn());
}

TEST_F(Pushing, ARepeatThatCrossesTheFirstTrainChangesNothing) {
  pusher.add(cargo(), now);
  hold(address(1), {0});
  ask(address(1), 9, {{0, body.sent_bytes()}});
  const size_t first = run_for(10ms).size();
  ASSERT_GT(first, 0U);
  ask(address(1), 9, {{0, body.sent_bytes()}});
  EXPECT_EQ(first + run_for(1s).size(), body.pieces());
}

TEST_F(Pushing, AFalseManifestWithTrueDigestsHasOtherTokens) {
  const auto token = [](const wire::Manifest& manifest) {
    return stripe_token({}, manifest, Object::body, 0);
  };
  const wire::Manifest real = cargo()->manifest;
  wire::Manifest resized = real;
  ++resized.body.bytes;
  wire::Manifest misdescribed = real;
  ++misdescribed.info.sketch_bytes;
  wire::Manifest seconded = real;
  ++seconded.relay;
  EXPECT_NE(token(resized), token(real));
  EXPECT_NE(token(misdescribed), token(real));
  EXPECT_EQ(token(seconded), token(real));
}

TEST_F(Pushing, MalformedAsksAndThoseForUnknownBlocksComeToNothing) {
  pusher.add(cargo(), now);
  hold(address(1), {0});
  ask(address(1), wire::kCodedStripes, {{0, kPieceBytes}});
  ask(address(1), 0, {{1, kPieceBytes}});
  ask(address(1), 1, {{2 * kPieceBytes, kPieceBytes}});
  ask(address(1), 2, {{body.sent_bytes(), body.sent_bytes() + kPieceBytes}});
  pusher.on_ask(channel(address(1)), {.ranges = {{0, kPieceBytes}}}, now);
  EXPECT_THAT(run_for(Pusher::kPushLife + 1ms), testing::IsEmpty());
  EXPECT_TRUE(pusher.idle());
}

}  // namespace
}  // namespace tessera::transfer
