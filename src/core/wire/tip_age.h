// How long a relay had been announcing its tip, or had seen a peer with it, when it signed.
//
// An edition's upper half is random. Its lower half is the relay's wall clock, in ms modulo 2^32,
// at the start of that time. So an edition that is random throughout makes the tip days old.
#pragma once

#include "wire/statements.h"

namespace tessera::wire {

// Every dated edition has it.
inline constexpr uint64_t kEditionMark = uint64_t{1} << 32;

inline uint64_t dated_edition(uint64_t random, WallTime tip_since) {
  return random << 32 | kEditionMark | static_cast<uint32_t>(tip_since.time_since_epoch().count());
}

inline Duration tip_age(const Announcement& announcement) {
  return (static_cast<uint32_t>(announcement.time_ms) -
          static_cast<uint32_t>(announcement.edition)) *
         1ms;
}

}  // namespace tessera::wire
