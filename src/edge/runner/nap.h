// When a socket need not be read, because a slow line is bringing a reply datagram by datagram.
//
// A line of 50 Mbit/s would wake its host for each, and a wake-up costs twenty times as much as the
// datagram. The kernel notes when each arrived, so reading them together loses no measurement. A
// nap ends before the reply should, so it does not delay that. Anything else waits kLongest at
// most, and on such a line it has waited longer behind the reply.
#pragma once

#include "wire/channel.h"

namespace tessera::runner {

class Nap {
 public:
  static constexpr Duration kLongest = 10ms;
  // They fit the least buffer that a kernel gives a socket.
  static constexpr uint32_t kMostDatagrams = 48;

  void on_datagram(ByteView datagram, Instant arrived);
  // The socket may be left alone until then.
  Instant until() const { return until_; }

 private:
  // Data datagrams that have come without a pause.
  Instant first_ = kLongAgo;
  Instant last_ = kLongAgo;
  uint32_t gaps_ = 0;
  Instant until_ = kLongAgo;
};

}  // namespace tessera::runner
