// Two paths to a peer, each with its round trip.
#include "slowpath/mesh/path_race.h"

#include <gtest/gtest.h>

namespace tessera::slowpath {
namespace {

class Races : public testing::Test, wire::Outbox {
 protected:
  static constexpr Duration kBeat = 150ms;
  static constexpr Duration kDead = 1h;

  // Data flows for so long. Returns how often the path was changed.
  int run(Duration span) {
    int changes = 0;
    Instant beat_at = now_;
    for (const Instant end = now_ + span; now_ < end; now_ += 1ms) {
      for (; !echoes_.empty() && echoes_.begin()->first <= now_; echoes_.erase(echoes_.begin()))
        race_.on_echo(echoes_.begin()->second, stamps_, now_);
      if (const std::optional<wire::Path> winner = race_.take_winner(now_)) {
        channel_.path = *winner;
        ++changes;
      }
      if (now_ < beat_at) continue;
      beat_at += kBeat;
      race_.start(channel_, paths_, stamps_, now_);
      race_.on_loss(channel_.path, data_loss.at(in_use()), bytes_per_beat, now_);
    }
    return changes;
  }
  size_t in_use() const { return channel_.path.local; }

  std::array<Duration, 2> round_trip{10ms, 200ms};
  std::array<double, 2> data_loss{};
  uint32_t bytes_per_beat = 200'000;
  std::array<size_t, 2> probes_lost{};  // of each race

 private:
  void send_train(const wire::Path& path, ByteView train, size_t stride) override {
    train = train.subspan(stride * probes_lost.at(path.local));
    for (; !train.empty(); train = train.subspan(stride)) {
      const wire::Sealed sealed = wire::Sealed::split(train.first(stride)).value();
      echoes_.emplace(now_ + round_trip.at(path.local),
                      wire::PathEcho{wire::parse<wire::PathProbe>(sealed.payload).value().stamp});
    }
  }

  std::array<wire::Path, 2> paths_{{{.local = 0}, {.local = 1}}};
  wire::Channel channel_{.outbox = this, .path = paths_[0]};
  wire::Stamps stamps_{12345};
  PathRace race_;
  std::multimap<Instant, wire::PathEcho> echoes_;
  Instant now_ = Instant() + 1h;
};

TEST_F(Races, ALightLossKeepsTheNearerPath) {
  data_loss = {0.2, 0};
  EXPECT_EQ(run(20s), 0);
}

TEST_F(Races, APathThatPassesProbesAndDropsDataIsLeftForAFartherOne) {
  data_loss = {0.9, 0};
  EXPECT_EQ(run(300ms), 1);
  EXPECT_EQ(run(1min), 0);
}

TEST_F(Races, ANearerPathThatIsSoundAgainIsUsedAfterSomeMinutes) {
  data_loss = {0.9, 0};
  ASSERT_EQ(run(1s), 1);
  data_loss = {};
  EXPECT_EQ(run(6min), 1);
}

TEST_F(Races, ALossyPathIsNotLeftForADeadOne) {
  data_loss = {0.9, 0};
  round_trip[1] = kDead;
  EXPECT_EQ(run(20s), 0);
}

TEST_F(Races, ALossyPathIsTakenAgainWhenTheOtherPassesNoProbes) {
  data_loss = {0.9, 0};
  ASSERT_EQ(run(1s), 1);
  round_trip[1] = kDead;
  run(1s);
  EXPECT_EQ(in_use(), 0U);
}

TEST_F(Races, AnOldOutageOfOnePathDoesNotHoldTheMeshOnAPolicedOne) {
  data_loss = {1, 0};
  ASSERT_EQ(run(1s), 1);
  data_loss = {};
  run(10s);
  data_loss = {0, 0.9};
  run(300ms);
  EXPECT_EQ(in_use(), 0U);
}

TEST_F(Races, APathThatBringsMostOfEachBurstIsKeptUntilItNoLongerDoes) {
  bytes_per_beat = 1'500'000;
  data_loss = {0.4, 0};
  probes_lost = {2, 0};
  EXPECT_EQ(run(20s), 0);
  data_loss = {0.9, 0};
  EXPECT_EQ(run(500ms), 1);
}

TEST_F(Races, AThrottledPathIsLeftForOneThatLosesSomeProbes) {
  data_loss = {0.9, 0.3};
  probes_lost = {0, 2};
  EXPECT_EQ(run(300ms), 1);
}

TEST_F(Races, PathsThatLoseAlikeAreSeldomChanged) {
  data_loss = {0.6, 0.6};
  EXPECT_LE(run(20s), 5);
}

}  // namespace
}  // namespace tessera::slowpath
