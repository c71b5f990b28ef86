// A relay's port in front of a bottleneck, and seven peers who answer its tallies.
#include "slowpath/mesh/loss_meter.h"

#include <gtest/gtest.h>

#include <random>

#include "transfer/coding/packer.h"

namespace tessera::slowpath {
namespace {

class Tallies : public testing::Test, wire::Outbox {
 protected:
  static constexpr double kCeiling = transfer::mbit_to_bytes_per_s(1000);
  static constexpr Duration kBeat = 150ms;
  struct Peer {
    double path_loss = 0;
    uint32_t received = 0;
    std::optional<uint32_t> tally;
  };

  // Rates and capacities are shares of the ceiling. A twentieth of what is sent goes to the peers.
  void run(Duration span) {
    for (const Instant end = now_ + span; now_ < end; now_ += kBeat) {
      const double offered = std::min(rate(), demand);
      const auto datagrams = static_cast<uint32_t>(offered * kCeiling * to_seconds(kBeat) /
                                                   transfer::kWireBytesPerDatagram);
      port_loss_ = offered > capacity ? 1 - capacity / offered : 0;
      port.on_sent(datagrams);
      for (size_t id = 0; id < peers.size(); ++id) beat(id, datagrams / 20 / peers.size());
      port.review(now_);
      lowest = std::min(lowest, rate());
    }
  }
  // So many peers hear nothing more, and say so. No tally gets through.
  void deafen(wire::RelayId deaf, Duration span, bool starving = false) {
    const Instant began = now_;
    for (; now_ < began + span; now_ += kBeat) {
      port.on_sent(static_cast<uint32_t>(std::min(rate(), demand) * kCeiling * to_seconds(kBeat) /
                                         transfer::kWireBytesPerDatagram));
      port.review(now_);
      meter_.on_beat(now_);
      for (wire::RelayId id = 0; id < deaf; ++id)
        meter_.on_echo(id, began, now_ - began, starving, heard, now_);
    }
  }
  double rate() const { return port.rate() / kCeiling; }

  // Its own rules are off, so only the meter can lower the rate.
  transfer::Port port{kCeiling, 1};
  std::array<Peer, 7> peers;
  size_t heard = peers.size();
  double capacity = 1;
  double demand = 1;
  double lowest = 1;
  bool counts_bytes = false;  // The bottleneck then always has room for a small datagram.

 private:
  void beat(wire::RelayId id, size_t datagrams) {
    wire::Channel channel{.outbox = &meter_, .path = {.remote = {.port = id}}};
    channel.send(wire::Heartbeat{});
    for (size_t i = 0; i < datagrams; ++i) channel.send(wire::Notice{.padding = {1100}});
    meter_.tally(id, channel);
    if (const auto sent = std::exchange(peers[id].tally, std::nullopt))
      meter_.on_answer(id, {*sent, peers[id].received}, heard, now_);
  }
  void send_train(const wire::Path& path, ByteView train, size_t /*stride*/) override {
    Peer& peer = peers[path.remote.port];
    const double port_loss = counts_bytes && train.size() < 400 ? 0 : port_loss_;
    if (!std::bernoulli_distribution((1 - port_loss) * (1 - peer.path_loss))(dice_)) return;
    peer.received += train.size();
    const wire::Sealed sealed = wire::Sealed::split(train).value();
    if (sealed.type() == wire::Type::tally)
      peer.tally = wire::parse<wire::Tally>(sealed.payload).value().sent;
  }

  LossMeter meter_{*this, port};
  double port_loss_ = 0;
  std::mt19937 dice_{1};
  Instant now_ = Instant() + 1h;
};

TEST_F(Tallies, APortOfATenthIsFound) {
  capacity = 0.1;
  run(10s);
  EXPECT_GT(rate(), 0.04);
  EXPECT_LT(rate(), 0.14);
}

TEST_F(Tallies, APortOfATwentyFifthStaysFound) {
  capacity = 0.04;
  run(30s);
  EXPECT_GT(rate(), 0.015);
  EXPECT_LT(rate(), 0.056);
}

TEST_F(Tallies, APortThatIsAskedForAFifthOfItsCeilingIsFound) {
  capacity = 0.1;
  demand = 0.2;
  run(5s);
  EXPECT_GT(rate(), 0.04);
  EXPECT_LT(rate(), 0.14);
}

TEST_F(Tallies, ThreePeersOfSevenCutNothing) {
  for (Peer& peer : std::span(peers).first(3)) peer.path_loss = 0.7;
  run(30s);
  heard = 4;
  run(5s);
  EXPECT_EQ(lowest, 1);
}

TEST_F(Tallies, CutsThatDoNotLowerTheLossAreUndone) {
  run(2s);
  for (Peer& peer : peers) peer.path_loss = 0.5;
  run(30s);
  EXPECT_LT(lowest, 0.5);
  EXPECT_EQ(rate(), 1);
}

TEST_F(Tallies, ABusyPortRegainsItsRateAfterARunOfCuts) {
  counts_bytes = true;
  run(2s);
  capacity = 0.008;
  run(5s);
  ASSERT_LT(rate(), 0.02);
  capacity = 1;
  run(15s);
  EXPECT_GT(rate(), 0.4);
}

TEST_F(Tallies, CutsEndSoonAfterTheThrottleThatCausedThem) {
  counts_bytes = true;
  capacity = 0.008;
  run(10s);
  ASSERT_LT(rate(), 0.02);
  capacity = 1;
  demand = 0;
  run(10s);
  EXPECT_DOUBLE_EQ(rate(), 1);
  demand = 1;
  run(5s);
  EXPECT_DOUBLE_EQ(rate(), 1);
}

TEST_F(Tallies, APortThatStaysSlowOverflowsEverMoreSeldom) {
  capacity = 0.1;
  int overflows = 0;
  for (int block = 0; block < 40; ++block) {
    overflows += rate() > 0.5;
    demand = 1;
    run(2s);
    demand = 0;
    run(28s);
  }
  EXPECT_LE(overflows, 8);
}

TEST_F(Tallies, ABriefOutageCutsNothing) {
  run(2s);
  for (Peer& peer : peers) peer.path_loss = 1;
  run(900ms);
  for (Peer& peer : peers) peer.path_loss = 0;
  run(2s);
  EXPECT_EQ(lowest, 1);
}

TEST_F(Tallies, MissedHeartbeatsCutAPortThatIsNotEvenFull) {
  demand = 0.3;
  deafen(3, 1s);
  EXPECT_EQ(rate(), 1);
  deafen(4, 600ms);
  EXPECT_LT(rate(), 0.3);
}

TEST_F(Tallies, AndAFullOneOnlyIfThePeersLackItsTip) {
  deafen(7, 1s);
  EXPECT_EQ(rate(), 1);
  deafen(7, 600ms, true);
  EXPECT_LE(rate(), 0.5);
}

TEST_F(Tallies, TheyDoNotCutAnIdleOne) {
  demand = 0;
  deafen(7, 2s, true);
  EXPECT_EQ(rate(), 1);
}

TEST_F(Tallies, WhatIsLostWhileThePortIsIdleCutsNothing) {
  for (Peer& peer : peers) peer.path_loss = 0.3;
  demand = 0;
  run(60s);
  demand = 1;
  run(10s);
  EXPECT_EQ(lowest, 1);
}

}  // namespace
}  // namespace tessera::slowpath
