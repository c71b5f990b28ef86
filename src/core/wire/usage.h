// What relays tell each other of their clients' requests, so that nobody draws a share from each.
#pragma once

#include "wire/codec.h"
#include "wire/envelope.h"

namespace tessera::wire {

struct Taken {
  uint64_t socket = 0;    // a hash of the client's address and port
  int16_t datagrams = 0;  // negative if a request was refused after all
  TESSERA_FIELDS(socket, datagrams)
};

// Sent once. A lost one only leaves some clients' accounts a little wrong.
struct Usage {
  static constexpr Type kType = Type::usage;
  List<Taken, 112> taken;
  TESSERA_FIELDS(taken)
};

}  // namespace tessera::wire
