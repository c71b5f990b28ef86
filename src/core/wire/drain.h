// How a relay that drains learns who still needs it.
//
// It tells each client that polls. The client tries whether its other relays get a full datagram
// through, since a path may carry polls and no blocks, and says in each poll what it has found. The
// relay answers only those that need it.
#pragma once

#include "wire/messages.h"

namespace tessera::wire {

// It goes with the reply to a poll, or in its place.
struct Draining {
  static constexpr Type kType = Type::draining;
  uint64_t nonce = 0;  // the poll's
  Pass pass = 0;

  TESSERA_FIELDS(nonce, pass)
};

struct AskFull {
  static constexpr Type kType = Type::ask_full;
  uint64_t nonce = 0;

  TESSERA_FIELDS(nonce)
};

// It is as large as a datagram of a block.
struct Full {
  static constexpr Type kType = Type::full;
  uint64_t nonce = 0;  // as asked
  std::array<uint8_t, kMaxPayload - sizeof(nonce)> padding{};

  TESSERA_FIELDS(nonce, padding)
};

// A client of 0.5.0 that has no other relay makes its edition even, and would else get no block.
inline Need need_of(const Poll& poll) {
  if (poll.need != Need::unsaid && poll.need <= Need::none) return poll.need;
  return poll.edition != 0 && poll.edition % 2 == 0 ? Need::only_relay : Need::unsaid;
}

}  // namespace tessera::wire
