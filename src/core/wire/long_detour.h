// A step of a Detour that is neither its first nor its last.
#pragma once

#include "wire/messages.h"

namespace tessera::wire {

struct LongDetour {
  static constexpr Type kType{0x47};
  uint8_t hops = 0;  // the relays that have passed it on
  Detour detour;
  TESSERA_FIELDS(hops, detour)
};

}  // namespace tessera::wire
