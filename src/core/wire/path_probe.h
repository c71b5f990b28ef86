// How a relay learns which of its paths to a peer carries full datagrams soonest.
#pragma once

#include "wire/codec.h"
#include "wire/envelope.h"

namespace tessera::wire {

// It fills a datagram.
struct PathProbe {
  static constexpr Type kType = Type::path_probe;
  uint64_t stamp = 0;
  std::array<uint8_t, kMaxPayload - sizeof(stamp)> padding{};
  TESSERA_FIELDS(stamp, padding)
};

struct PathEcho {
  static constexpr Type kType = Type::path_echo;
  uint64_t stamp = 0;  // as in the probe
  TESSERA_FIELDS(stamp)
};

}  // namespace tessera::wire
