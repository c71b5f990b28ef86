#include "transfer/fetch/window.h"

#include <gtest/gtest.h>

namespace tessera::transfer {
namespace {

// The kernel gives all datagrams of a train one time of arrival. Sealed trains are one shorter.
TEST(Link, APauseAtTheSenderIsChargedToTheBurstBeforeIt) {
  const double cap = mbit_to_bytes_per_s(3);
  Link link(cap / 2);
  for (Instant at{}; at < Instant() + 1s; at += 100ms) {
    Link::Train reply;
    const Instant end = at + from_seconds(8 * wire::kPieceBytes / cap);
    for (uint32_t position = 0; position < 12; ++position)
      link.on_datagram(reply, position < 8 ? at : end, position);
    link.on_slowed_train(reply, 12, end);
  }
  EXPECT_GE(link.measured_rate(), cap);
}

TEST(Link, DoesNotTakeThePauseBetweenTwoTrainsForItsRate) {
  for (const uint32_t length : {wire::kTrainPieces, wire::kTrainPieces - 1}) {
    Link link;
    Link::Train reply;
    const uint32_t datagrams = 2 * wire::kTrainPieces;
    for (uint32_t position = 0; position < datagrams; ++position) {
      link.on_datagram(reply, Instant() + (position / length) * 300us, position);
    }
    link.on_train_ended(reply, datagrams, Instant() + 1ms);
    EXPECT_GE(link.measured_rate(), length * wire::kPieceBytes / to_seconds(300us)) << length;
  }
}

}  // namespace
}  // namespace tessera::transfer
