#include "transfer/fetch/line.h"

#include <gtest/gtest.h>

namespace tessera::transfer {
namespace {

// The kernel gives all datagrams of a train one time of arrival. Sealed trains are one shorter.
TEST(Line, APauseAtTheSenderIsChargedToTheBurstBeforeIt) {
  const double cap = mbit_to_bytes_per_s(3);
  Line link(cap / 2);
  for (Instant at{}; at < Instant() + 1s; at += 100ms) {
    Line::Train reply;
    const Instant end = at + from_seconds(8 * wire::kPieceBytes / cap);
    for (uint32_t position = 0; position < 12; ++position)
      link.on_datagram(reply, position < 8 ? at : end, position);
    link.on_slowed_train(reply, 12);
  }
  EXPECT_GE(link.measured_rate(), cap);
}

// Now and then it has earned one more before the reply is over.
TEST(Line, DoesNotTakeAPolicersCutForItsOwnLoss) {
  Line line;
  for (Instant at{}; at < Instant() + 1s; at += 10ms) {
    Line::Train reply;
    for (const uint32_t position : {0, 1, 7}) line.on_datagram(reply, at, position);
    line.on_train_ended(reply, 8);
  }
  EXPECT_EQ(line.passing(), 1);
}

TEST(Line, KeepsItsSharedRateUntilASecondReplyIsCutShort) {
  const double rate = mbit_to_bytes_per_s(200);
  Line line(rate);
  const auto cut_short = [&](Instant at) {
    Line::Train reply = line.on_request(100 * wire::kPieceBytes, at);
    reply.note_order(99, at);
    line.on_datagram(reply, at, 0);
    line.on_reply(reply, 100, at);
  };
  cut_short(Instant(1h));
  EXPECT_GT(line.time_for(rate), 2s);
  EXPECT_EQ(line.shared_rate(), rate);
  cut_short(Instant(1h + 1s));
  EXPECT_LT(line.shared_rate(), rate / 2);
}

TEST(Line, DoesNotTakeThePauseBetweenTwoTrainsForItsRate) {
  for (const uint32_t length : {wire::kTrainPieces, wire::kTrainPieces - 1}) {
    Line link;
    Line::Train reply;
    const uint32_t datagrams = 2 * wire::kTrainPieces;
    for (uint32_t position = 0; position < datagrams; ++position) {
      link.on_datagram(reply, Instant() + (position / length) * 300us, position);
    }
    link.on_train_ended(reply, datagrams);
    EXPECT_GE(link.measured_rate(), length * wire::kPieceBytes / to_seconds(300us)) << length;
  }
}

}  // namespace
}  // namespace tessera::transfer
