#include "bridge/reminder.h"

#include <gtest/gtest.h>

namespace tessera::bridge {
namespace {

using Due = Reminder::Due;

class Reminders : public testing::Test {
 protected:
  Reminders() { EXPECT_EQ(node_at(10), Due::nothing); }

  static NodeTip tip(uint8_t height) { return {{{height}}, height}; }
  void announce(uint8_t height) { reminder.on_notice(tip(relays = height).hash); }
  Due node_at(uint8_t height) { return reminder.advance(tip(height), height < relays, now); }
  Due node_is_down() { return reminder.advance(std::nullopt, false, now); }

  uint8_t relays = 10;
  Instant now{1h};
  Reminder reminder;
};

TEST_F(Reminders, NoneFollowsANoticeThatBringsTheNewTemplate) {
  reminder.on_template(tip(10));
  announce(11);
  EXPECT_EQ(node_at(10), Due::nothing);
  EXPECT_EQ(node_is_down(), Due::nothing);
  EXPECT_EQ(node_at(11), Due::nothing);
  reminder.on_template(tip(11));
  EXPECT_EQ(node_at(11), Due::nothing);
}

TEST_F(Reminders, OneComesWhenALateNodeHasTheTip) {
  announce(11);
  reminder.on_template(tip(10));
  EXPECT_EQ(node_at(10), Due::nothing);
  EXPECT_EQ(node_at(11), Due::other_tip);
  EXPECT_EQ(node_at(11), Due::nothing);
}

TEST_F(Reminders, APoolThatGotNothingIsToldOnceTheNodeHasCaughtUp) {
  announce(11);
  reminder.on_failure();
  EXPECT_EQ(node_is_down(), Due::nothing);
  EXPECT_EQ(node_at(3), Due::nothing);
  EXPECT_EQ(node_at(11), Due::other_tip);
}

TEST_F(Reminders, ANodeThatIsAheadOfTheRelaysBringsOneAndOneThatFallsBackNone) {
  EXPECT_EQ(node_at(11), Due::other_tip);
  reminder.on_template(tip(11));
  EXPECT_EQ(node_at(9), Due::nothing);
}

TEST_F(Reminders, EachLoanEndsWithOne) {
  announce(11);
  reminder.on_loan_ended(tip(11).hash);
  EXPECT_EQ(node_at(11), Due::same_tip);
  announce(12);
  reminder.on_loan_ended(tip(12).hash);
  EXPECT_EQ(node_at(11), Due::other_tip);
}

TEST_F(Reminders, CallsThatKeepFailingBringThemWithBackoff) {
  reminder.on_failure();
  for (const Duration pause : {500ms, 1000ms, 2000ms, 4000ms, 8000ms, 8000ms}) {
    EXPECT_EQ(node_at(10), Due::other_tip);
    reminder.on_failure();
    now += pause - 1ms;
    EXPECT_EQ(node_at(10), Due::nothing);
    now += 1ms;
  }
}

}  // namespace
}  // namespace tessera::bridge
