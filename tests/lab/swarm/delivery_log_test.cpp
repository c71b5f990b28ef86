// Each test tells a log what a client sent and received, and expects a wait that was worked out by
// hand.
#include "swarm/delivery_log.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "wire/carried.h"

namespace tessera::swarm {
namespace {

using model::Arrival;
using testing::ElementsAre;
using wire::Part;

constexpr Instant kStart{1h};
// Of each data datagram that these tests make, with its IP and UDP headers.
constexpr uint64_t kPacketBytes = 62;

ledger::Header header(uint32_t block) { return {.nonce = block}; }
wire::Endpoint peer(uint16_t number) { return {.port = number}; }

class Deliveries : public testing::Test {
 protected:
  void hear(uint32_t block, Duration at) {
    log_.on_header(header(block), header(block).hash(), kStart + at);
  }
  std::optional<Arrival> have(uint32_t block, Duration at) {
    return log_.on_block(header(block).hash(), kStart + at);
  }
  ByteView request(uint32_t block, uint64_t token, Part part, wire::Range range, uint8_t lost = 0) {
    return channel_.seal(buffer_,
                         wire::Request{header(block).hash(), token, part, lost, 0, {range}});
  }
  void send(ByteView datagram, Duration at, uint16_t to = 1) {
    log_.on_send(peer(to), datagram, datagram.size(), kStart + at);
  }
  template <class Message>
  void get(const Message& message, Duration at, uint16_t from = 1) {
    log_.on_receive(peer(from), channel_.seal(buffer_, message), kStart + at);
  }
  void get_data(uint64_t token, Duration at, uint16_t from = 1, Part part = Part::body) {
    Writer out(buffer_);
    out.put(wire::kVersion);
    out.put(wire::Type::data);
    wire::encode(out, wire::DataHeader{.part = part, .token = token});
    log_.on_receive(peer(from), out.written(), kStart + at);
  }
  std::vector<std::string> lines() const {
    std::vector<std::string> all;
    const auto name = [](const wire::Endpoint& each) { return fmt::format("peer {}", each.port); };
    for (const model::Exchange& each : log_.exchanges(kStart, name)) {
      all.push_back(fmt::format("{}-{} {} {} {}, {}", each.first / 1ms, each.last / 1ms,
                                each.sent ? "sent" : "got", each.datagrams, each.what, each.peer));
    }
    return all;
  }

  DeliveryLog log_;
  wire::Channel channel_;
  wire::DatagramBuffer buffer_{};
};

TEST_F(Deliveries, APushNeedsNoRepair) {
  EXPECT_FALSE(log_.lacks_a_block());
  log_.on_announcement(3, header(1));
  log_.on_announcement(4, header(1));
  hear(1, 100ms);
  EXPECT_TRUE(log_.lacks_a_block());
  get_data(7, 130ms);
  EXPECT_EQ(have(1, 135ms), (Arrival{3, 35ms, 0ms, kPacketBytes}));
  EXPECT_FALSE(log_.lacks_a_block());
  EXPECT_EQ(have(1, 140ms), std::nullopt);
}

TEST_F(Deliveries, OnlyAnAnnouncementOfTheBlockItselfNamesItsRelay) {
  log_.on_announcement(3, header(9));
  hear(1, 0ms);
  hear(2, 0ms);
  log_.on_announcement(5, header(2));
  log_.on_announcement(6, header(2));
  EXPECT_EQ(have(1, 1ms)->relay, std::nullopt);
  EXPECT_EQ(have(2, 1ms)->relay, 5);
}

TEST_F(Deliveries, EachLossCountsFromTheDataBeforeIt) {
  hear(1, 200ms);
  send(request(1, 1, Part::sketch, {0, 30'000}), 200ms);
  get_data(1, 450ms, 1, Part::sketch);
  get_data(1, 460ms, 1, Part::sketch);
  send(request(1, 2, Part::sketch, {1180, 2360}), 460ms);
  get_data(2, 710ms, 1, Part::sketch);
  // The same offsets of another part are new.
  send(request(1, 3, Part::body, {0, 9000}), 710ms);
  get_data(3, 900ms);
  send(request(1, 4, Part::body, {0, 1180}), 900ms, 2);
  get_data(4, 1090ms, 2);
  EXPECT_EQ(have(1, 1091ms), (Arrival{std::nullopt, 891ms, 250ms + 190ms, 5 * kPacketBytes}));
  EXPECT_THAT(
      lines(),
      ElementsAre("200-200 sent 1 request (sketch), peer 1", "450-460 got 2 data (sketch), peer 1",
                  "460-460 sent 1 request (sketch, again), peer 1",
                  "710-710 got 1 data (sketch, again), peer 1",
                  "710-710 sent 1 request (body), peer 1", "900-900 got 1 data (body), peer 1",
                  "900-900 sent 1 request (body, again), peer 2",
                  "1090-1090 got 1 data (body, again), peer 2"));
}

TEST_F(Deliveries, ARepairBesideAFlowOfDataCostsOnlyItsOwnGaps) {
  hear(1, 0ms);
  send(request(1, 1, Part::body, {0, 90'000}), 0ms);
  get_data(1, 50ms);
  send(request(1, 2, Part::body, {0, 1180}), 50ms);
  get_data(1, 99ms);
  get_data(2, 100ms);
  get_data(1, 300ms);
  EXPECT_EQ(have(1, 300ms)->repair, 1ms);
}

TEST_F(Deliveries, WhatAPushLostIsRepairedByARequestThatSaysSo) {
  hear(1, 0ms);
  get_data(7, 10ms);
  send(request(1, 1, Part::body, {0, 1180}, 255), 10ms);
  get_data(1, 70ms);
  send(request(1, 2, Part::body, {5000, 90'000}, 3), 70ms);
  get_data(2, 200ms);
  EXPECT_EQ(have(1, 200ms)->repair, 60ms);
}

TEST_F(Deliveries, ALostRequestIsRepairButATwinOrARenewalInAQueueIsNot) {
  for (const uint32_t block : {1, 2, 3}) hear(block, 0ms);
  for (const uint32_t block : {1, 2, 3}) send(request(block, block, Part::body, {0, 9}), 0ms);
  send(request(2, 2, Part::body, {0, 9}), 0ms);
  get(wire::RequestStatus{.token = 3, .state = wire::RequestStatus::State::queued}, 50ms);
  for (const uint32_t block : {1, 3}) send(request(block, block, Part::body, {0, 9}), 400ms);
  for (const uint32_t block : {1, 2, 3}) get_data(block, 450ms);
  EXPECT_EQ(have(1, 450ms)->repair, 450ms);
  EXPECT_EQ(have(2, 450ms)->repair, 0ms);
  EXPECT_EQ(have(3, 450ms)->repair, 0ms);
}

TEST_F(Deliveries, APageEndsNoWaitForABlock) {
  hear(1, 0ms);
  send(request(1, 1, Part::body, {0, 1180}, 255), 0ms);
  send(request(99, 2, Part::body, {0, 1180}), 0ms);
  get_data(2, 80ms);
  get_data(1, 100ms);
  EXPECT_EQ(have(1, 100ms)->repair, 100ms);
}

TEST_F(Deliveries, ARequestIsSeenInsideItsCarrier) {
  hear(1, 0ms);
  wire::DatagramBuffer outer;
  send(wire::Carried::of(request(1, 1, Part::body, {0, 1180}, 255), 0, 5).for_carrier(outer), 0ms);
  get_data(1, 100ms);
  EXPECT_EQ(have(1, 100ms)->repair, 100ms);
  EXPECT_EQ(lines()[0], "0-0 sent 1 carried (body, again), peer 1");
}

TEST_F(Deliveries, OtherMessagesTakeOneLineForEachTypeAndWait) {
  hear(1, 0ms);
  for (uint16_t from = 1; from <= 12; ++from) get(wire::Poll{}, from * 100ms, from);
  have(1, 2s);
  hear(2, 3s);
  get(wire::Poll{}, 3s);
  EXPECT_THAT(lines(), ElementsAre("100-1200 got 12 poll, peer 1 and others",
                                   "3000-3000 got 1 poll, peer 1"));
}

TEST_F(Deliveries, AWaitWithoutEndKeepsBoundedLinesAndStillCountsRepair) {
  hear(1, 0ms);
  for (uint32_t i = 0; i < 1000; ++i) {
    send(request(1, i, Part::body, {0, 1180}), i * 1s);
    get_data(i, (i + 1) * 1s);
  }
  EXPECT_EQ(lines().size(), DeliveryLog::kMostRuns);
  EXPECT_EQ(have(1, 1000s)->repair, 999s);
}

}  // namespace
}  // namespace tessera::swarm
