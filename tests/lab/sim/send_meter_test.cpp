#include "sim/send_meter.h"

#include <gtest/gtest.h>

namespace tessera::sim {
namespace {

constexpr SendBound kBound = kSendBounds[static_cast<size_t>(Sender::node)];
constexpr uint16_t kServingLocal = 1;

class SendMeterTest : public testing::Test, wire::Outbox {
 protected:
  SendMeterTest() { meter.forward_to(*this); }

  void send(wire::Type type, double count, uint16_t local = 0) {
    const std::array<uint8_t, 2> datagram{wire::kVersion, static_cast<uint8_t>(type)};
    for (int sent = 0; sent < count; ++sent) meter.send({.local = local}, datagram);
  }
  void send_train(const wire::Path& /*path*/, ByteView /*train*/, size_t /*stride*/) override {
    ++forwarded;
  }

  Scheduler scheduler;
  SendMeter meter{scheduler, kSendBounds, Sender::node, kServingLocal};
  double forwarded = 0;
};

TEST_F(SendMeterTest, AllowsTheDepthAndTheRateAndNotOneMore) {
  send(wire::Type::poll, kBound.depth);
  scheduler.run_until(1s);
  send(wire::Type::request, kBound.per_s);
  EXPECT_FALSE(meter.excess());
  send(wire::Type::hello, 1);
  ASSERT_TRUE(meter.excess());
  EXPECT_EQ(meter.excess()->last, wire::Type::hello);
  EXPECT_EQ(forwarded, kBound.depth + kBound.per_s + 1);
}

TEST_F(SendMeterTest, SilenceSavesUpNoMoreThanTheDepth) {
  scheduler.run_until(1h);
  send(wire::Type::poll, kBound.depth + 1);
  EXPECT_TRUE(meter.excess());
}

TEST_F(SendMeterTest, BlockDataIsFreeAndAServingPortHasItsOwnBound) {
  send(wire::Type::poll, kBound.depth);
  send(wire::Type::upload, 1);
  send(wire::Type::poll_reply, kSendBounds.back().depth, kServingLocal);
  EXPECT_FALSE(meter.excess());
  send(wire::Type::poll_reply, 1, kServingLocal);
  ASSERT_TRUE(meter.excess());
  EXPECT_EQ(meter.excess()->sender, Sender::serving_port);
}

}  // namespace
}  // namespace tessera::sim
