#include "runner/port_trial.h"

#include <gtest/gtest.h>

#include "wire/channel.h"

namespace tessera::runner {
namespace {

using Copy = PortTrial::Copy;

class PortTrials : public testing::Test {
 protected:
  Copy send(const wire::Endpoint& to, wire::Type type = wire::Type::poll) {
    const std::array<uint8_t, 64> datagram{wire::kVersion, static_cast<uint8_t>(type)};
    return trial.on_send(to, datagram, now);
  }

  // Polls `dead` each second, while `live` answers. Returns the seconds at which a trial began.
  std::vector<int> trials_beside_a_live_peer(int seconds) {
    std::vector<int> begun;
    for (int second = 0; second < seconds; ++second, now += 1s) {
      EXPECT_EQ(send(live), Copy::none);
      trial.on_heard(live, now);
      if (send(dead) == Copy::from_new_trial_port) begun.push_back(second);
    }
    return begun;
  }

  const wire::Endpoint dead = wire::parse_endpoint("192.0.2.1:8400").value();
  const wire::Endpoint live = wire::parse_endpoint("192.0.2.2:8400").value();
  PortTrial trial;
  Instant now = Instant() + 1h;
};

TEST_F(PortTrials, InSilenceEachHasANewPortAndOneCopyForEachPeer) {
  EXPECT_EQ(send(dead), Copy::none);
  EXPECT_EQ(send(live), Copy::none);
  now += PortTrial::kSilence - 1ns;
  EXPECT_EQ(send(dead), Copy::none);
  now += 1ns;
  for (int round = 0; round < 3; ++round, now += PortTrial::kLength) {
    EXPECT_EQ(send(dead, wire::Type::upload), Copy::none);
    EXPECT_EQ(send(dead), Copy::from_new_trial_port);
    EXPECT_EQ(send(live), Copy::from_trial_port);
    EXPECT_EQ(send(dead), Copy::none);
  }
}

TEST_F(PortTrials, TheyAreRareWhileSomePeerIsHeard) {
  EXPECT_EQ(trials_beside_a_live_peer(90), (std::vector{24, 54, 84}));
}

TEST_F(PortTrials, OnlyAPeerThatIsSilentAtTheOldPortMovesTheSocket) {
  send(dead);
  EXPECT_FALSE(trial.wins_by(dead, now)) << "It has not been sent a copy.";
  ASSERT_EQ(trials_beside_a_live_peer(24).size(), 1U);
  EXPECT_FALSE(trial.wins_by(live, now));
  PortTrial healed = trial;
  healed.on_heard(dead, now);
  EXPECT_FALSE(healed.wins_by(dead, now));
  EXPECT_TRUE(trial.wins_by(dead, now));
  EXPECT_EQ(trials_beside_a_live_peer(30), std::vector{29}) << "The next move must wait.";
}

TEST_F(PortTrials, AnAnswerThatIsHeldBackMovesNothing) {
  ASSERT_EQ(trials_beside_a_live_peer(25).size(), 1U);
  const Instant tried = now - 1s;
  EXPECT_FALSE(trial.wins_by(dead, tried + PortTrial::kLength));
  EXPECT_TRUE(trial.wins_by(dead, tried + PortTrial::kLength - 1ns));
}

}  // namespace
}  // namespace tessera::runner
