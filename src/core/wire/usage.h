// What relays tell each other of their clients' requests, so that nobody draws a share from each.
#pragma once

#include "wire/codec.h"
#include "wire/envelope.h"

namespace tessera::wire {

// What a client has asked for of a block. An entry of no datagrams names the block of those that
// follow: `socket` then holds 32 bits of its hash, and above them its size.
struct Taken {
  uint64_t socket = 0;    // a hash of the client's address and port
  int16_t datagrams = 0;  // negative if a request was dropped after all
  TESSERA_FIELDS(socket, datagrams)
};

// Sent once. A lost one only leaves some clients' accounts a little wrong.
struct Usage {
  static constexpr Type kType = Type::usage;
  List<Taken, 112> taken;
  TESSERA_FIELDS(taken)
};

}  // namespace tessera::wire
