// What a relay tells its peers of a faint one (trickle.h) that is ahead of both.
//
// A port that overflows lets some relays hear all of its heartbeats, who would take it for one that
// withholds its block, and others none. Only those between see both the block and the trouble.
//
// It goes before each round of heartbeats, and is never passed on. There is one for each such tip,
// so no claim can hide another. A liar gains nothing by it: it needs a tip with real work, and with
// that it could as well be faint itself.
#pragma once

#include "wire/messages.h"

namespace tessera::slowpath {

// Most blocks come sooner, and the ports are full. That leaves as long before anyone is behind.
inline constexpr Duration kHearsayDelay = 1s;
// It is sent for so long after the holder's last word, and believed for as long again.
inline constexpr Duration kHearsayLife = 2s;

struct Hearsay {
  static constexpr wire::Type kType{0x57};
  uint64_t stamp = 0;  // the teller's, so that a replay does not prolong it
  wire::RelayId holder = 0;
  uint32_t age_ms = 0;  // since the holder was last known to have less
  wire::Holdings holdings;
  TESSERA_FIELDS(stamp, holder, age_ms, holdings)
};

}  // namespace tessera::slowpath
