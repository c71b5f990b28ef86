#include <gtest/gtest.h>

#include "client/egress_model.h"

namespace tessera::client {
namespace {

using wire::Type;

TEST(Egress, KeepsItsInvariantAndItsPriorities) {
  Tally met = play_seeds<EgressModel>(200, 2000);
  for (const char* name : {"sent", "dropped", "no probe", "no request", "only offers"})
    EXPECT_GT(met[name], 1000U) << name;
}

TEST(Egress, KeepsThemWhileItSeeksCarriers) {
  struct Seeking : EgressModel {
    explicit Seeking(Script script) : EgressModel(script, true) {}
  };
  EXPECT_GT(play_seeds<Seeking>(200, 2000)["dropped"], 1000U);
}

class Budgeting : public testing::Test {
 protected:
  Budgeting() {
    egress.set_duties(kDuties);
    egress.set_time(now);
  }
  // Returns how many got out.
  size_t drain(Type type = Type::offer) {
    size_t count = 0;
    while (count < 100'000 && passes(egress, type)) ++count;
    return count;
  }

  static constexpr Egress::Duties kDuties{.relay_paths = 8, .addresses = 24, .admitted = true};
  const Egress::Budget budget = Egress::budget_for(kDuties);
  CountingOutbox outbox;
  Egress egress{outbox};
  Instant now;
};

TEST_F(Budgeting, TheBucketHoldsASweepOfEveryAddressAndFillsAtItsRate) {
  EXPECT_GE(drain(Type::hello), kDuties.addresses);
  drain();
  size_t sent = 0;
  for (int i = 0; i < 1000; ++i, sent += drain()) egress.set_time(now += 10ms);
  EXPECT_NEAR(sent, 10 * budget.per_s, 1);
  egress.set_time(now += 1h);
  EXPECT_NEAR(drain(), budget.depth, 1);
}

TEST_F(Budgeting, EachAnswerPaysForAQuestionButCannotBeSavedUp) {
  drain();
  egress.on_answers(1000);
  EXPECT_EQ(drain(), 1000U);
  egress.on_answers(1000);
  for (int i = 0; i < 100; ++i) egress.set_time(now += 100ms);
  EXPECT_NEAR(drain(), budget.depth, 1);
}

TEST_F(Budgeting, AWitnessNeedsNoToken) {
  drain();
  EXPECT_TRUE(passes(egress, Type::witness));
}

TEST_F(Budgeting, EachKindLeavesSomeToTheNext) {
  for (const Type type : EgressModel::kKinds) EXPECT_GT(drain(type), 0U);
  egress.set_time(now += 1h);
  drain(Type::request);
  EXPECT_EQ(drain(Type::archive_request) + drain(Type::ask_neighbours), 0U);
  drain(Type::poll);
  EXPECT_GT(drain(Type::offer), 0U);
}

// Neighbours that are cut off are asked as often as there is a token. A relay answers
// a poll each second, and is then asked about blocks.
TEST_F(Budgeting, ASearchAmongSilentNeighboursLeavesRoomForQuestionsAboutBlocks) {
  egress.set_duties({.relay_paths = 4, .addresses = 4, .neighbours = 8, .served = true});
  size_t dropped = 0;
  for (const Type search : {Type::greet, Type::watch, Type::ask_attestation}) {
    for (const Type question : {Type::get_headers, Type::describe}) {
      egress.set_time(now += 1s);
      egress.on_answers(1);
      EXPECT_GT(drain(search), 0U);
      if (!passes(egress, question)) ++dropped;
    }
  }
  EXPECT_EQ(dropped, 0U);
}

TEST(Egress, AClientThatIsServedMaySendLessThanOneThatSearchesOrSubmits) {
  const auto rate = [](bool admitted, bool served, bool submits) {
    return Egress::budget_for({.relay_paths = 8,
                               .addresses = 24,
                               .admitted = admitted,
                               .served = served,
                               .submits = submits})
        .per_s;
  };
  EXPECT_LT(rate(true, true, false), rate(true, false, false));
  EXPECT_LT(rate(true, false, false), rate(false, false, false));
  EXPECT_LT(rate(true, true, false), rate(true, true, true));
}

TEST(Egress, WhatRequestsEarnIsKeptForRequests) {
  CountingOutbox outbox;
  Egress egress(outbox);
  const auto sendable = [&](Type type) {
    int count = 0;
    while (passes(egress, type)) ++count;
    return count;
  };
  egress.set_time(Instant{1s});
  sendable(Type::request);
  sendable(Type::watch);
  egress.on_replies(11);
  EXPECT_EQ(sendable(Type::watch), 3);
  EXPECT_LE(egress.takes_request_at(), Instant{1s});
  EXPECT_EQ(sendable(Type::request), 8);
}

TEST(Egress, WordOfARequestAndDataAreNotTakenForAnswersUnseen) {
  const auto is_answer = [](Type type, uint8_t direction) {
    const auto second = static_cast<uint8_t>(std::bit_cast<uint8_t>(type) | direction);
    return Egress::is_answer(std::array{wire::kVersion, second});
  };
  EXPECT_TRUE(is_answer(Type::welcome, wire::kToClient));
  EXPECT_TRUE(is_answer(Type::cookie, 0));
  EXPECT_FALSE(is_answer(Type::request_status, wire::kToClient));
  EXPECT_FALSE(is_answer(Type::data, 0));
  EXPECT_FALSE(is_answer(Type::poll, 0));
}

}  // namespace
}  // namespace tessera::client
