#include "tcp/stream.h"

#include <gmock/gmock.h>

#include "wire/channel.h"

namespace tessera::tcp {
namespace {

using testing::ElementsAre;
using wire::Type;

Bytes datagram(Type type, size_t size, uint8_t filler = 0) {
  Bytes bytes(size, filler);
  bytes[0] = wire::kVersion;
  bytes[1] = static_cast<uint8_t>(type);
  return bytes;
}

class Streams : public testing::Test {
 protected:
  void send(const Bytes& bytes) { server.send_train(bytes, bytes.size()); }
  void send_bulk(size_t bytes) {
    for (size_t sent = 0; sent < bytes; sent += piece.size()) send(piece);
  }
  Bytes drain(Stream& from) {
    Bytes all;
    for (ByteView some; !(some = from.output(now)).empty(); from.on_written(some.size()))
      append(all, some);
    return all;
  }
  bool give(Stream& to, ByteView bytes) {
    return to.receive(bytes, now,
                      [&](ByteView each) { taken.emplace_back(each.begin(), each.end()); });
  }
  // Through a proxy that buffers everything, and then a line of this rate and round trip.
  void play(Duration time, size_t bytes_per_s, Duration rtt) {
    constexpr Duration kStep = 10ms;
    for (const Instant end = now + time; now < end; now += kStep) {
      append(buffered, drain(server));
      const size_t passed = std::min<size_t>(buffered.size(), bytes_per_s / (1s / kStep));
      ASSERT_TRUE(give(client, ByteView(buffered).first(passed)));
      buffered.erase(buffered.begin(), buffered.begin() + static_cast<ptrdiff_t>(passed));
      returning.push_back(drain(client));
      if (std::ssize(returning) <= rtt / kStep) continue;
      ASSERT_TRUE(give(server, returning.front()));
      returning.pop_front();
    }
  }

  Instant now{1h};
  Stream server{now};
  Stream client{now};
  std::vector<Bytes> taken;
  Bytes buffered;
  std::deque<Bytes> returning;
  const Bytes piece = datagram(Type::data, 1200);
  const Bytes proof = datagram(Type::attested, 400);
};

TEST_F(Streams, DatagramsComeWholeHoweverTheBytesAreCutAndBulkComesLast) {
  const Bytes last = datagram(Type::data, 7, 1);
  Bytes train = piece;
  append(train, last);
  server.send_train(train, piece.size());
  send(proof);
  for (const uint8_t byte : drain(server)) ASSERT_TRUE(give(client, bytes_of(byte)));
  EXPECT_THAT(taken, ElementsAre(proof, piece, last));
}

TEST_F(Streams, ANewBlockPassesHistory) {
  const Bytes of_tip = datagram(Type::data, 1200, 1);
  server.send_train(piece, piece.size(), true);
  send(of_tip);
  send(proof);
  ASSERT_TRUE(give(client, drain(server)));
  EXPECT_THAT(taken, ElementsAre(proof, of_tip, piece));
}

TEST_F(Streams, AProofWaitsLittleBehindADownloadOnTheSlowestLine) {
  send_bulk(4'000'000);
  play(10s, 125'000, 100ms);
  EXPECT_GT(taken.size() * piece.size(), 1'200'000U);
  send(proof);
  play(1800ms, 125'000, 100ms);
  EXPECT_EQ(std::ranges::count(taken, proof), 1);
}

TEST_F(Streams, TheWindowOpensWithinFiveOfTorsRoundTrips) {
  send_bulk(1'500'000);
  play(5 * 600ms, 100'000'000, 600ms);
  EXPECT_EQ(taken.size() * piece.size(), 1'500'000U);
  play(30s, 100'000'000, 600ms);
  send_bulk(1'500'000);
  play(700ms, 100'000'000, 600ms);
  EXPECT_EQ(taken.size() * piece.size(), 3'000'000U) << "It stays open between blocks.";
}

TEST_F(Streams, ThroughAProxyOnlyAnswersArePadded) {
  client = Stream(now, true);
  client.send_train(proof, proof.size());
  const Bytes poll = drain(client);
  send(proof);
  ASSERT_TRUE(give(client, drain(server)));
  client.send_train(proof, proof.size());
  const Bytes answer = drain(client);
  EXPECT_LT(poll.size(), proof.size() + 20);
  EXPECT_GT(answer.size(), proof.size() + 1460);
  client.send_train(piece, piece.size());
  for (const Bytes& each : {poll, answer, drain(client)}) ASSERT_TRUE(give(server, each));
  EXPECT_THAT(taken, ElementsAre(proof, proof, proof, piece));
}

TEST_F(Streams, AReaderThatConfirmsNothingHoldsLittleAndIsGivenUp) {
  ASSERT_TRUE(give(server, drain(client)));
  now += 1min;
  send_bulk(2 * Stream::kMostBulkBytes);
  EXPECT_LE(server.bulk_bytes(), Stream::kMostBulkBytes);
  EXPECT_LT(drain(server).size(), Stream::kLeastWindow + 2 * piece.size());
  EXPECT_TRUE(server.is_alive(now + Stream::kPatience - 1ms));
  EXPECT_FALSE(server.is_alive(now + Stream::kPatience));
}

TEST_F(Streams, WhatGetsNoAnswerIsConfirmedInTime) {
  send(proof);
  play(Stream::kPatience / 2, 125'000, 100ms);
  EXPECT_TRUE(server.is_alive(now + 2 * Stream::kPatience));
  EXPECT_FALSE(server.is_alive(now + Stream::kLongestSilence));
}

TEST_F(Streams, AnythingElseThanTheProtocolEndsIt) {
  EXPECT_FALSE(client.is_alive(now + Stream::kPatience));
  EXPECT_FALSE(give(server, bytes_of_text("GET")));
  for (const Bytes& frame : {Bytes{0xd1, 4}, Bytes{0, 0, 1, 0, 0, 0}, Bytes(6, 0)}) {
    Stream stream(now);
    ASSERT_TRUE(give(stream, bytes_of_text(Stream::kOpening)));
    EXPECT_FALSE(give(stream, frame));
  }
}

}  // namespace
}  // namespace tessera::tcp
