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
  Due node_at(uint8_t height) { return reminder.advance(tip(height), height < relays); }
  Due node_is_down() { return reminder.advance(std::nullopt, false); }

  uint8_t relays = 10;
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

TEST_F(Reminders, CallsThatKeepFailingDoNotKeepThemComing) {
  for (const Due due : {Due::other_tip, Due::nothing, Due::nothing}) {
    reminder.on_failure();
    EXPECT_EQ(node_at(10), due);
  }
}

}  // namespace
}  // namespace tessera::bridge
