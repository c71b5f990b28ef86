// How a poll says that no other relay serves its client, so that a relay which drains keeps it.
//
// The poll's edition is not zero, and lacks kEditionMark.
#pragma once

#include "wire/messages.h"
#include "wire/tip_age.h"

namespace tessera::wire {

inline void mark_only_relay(Poll& poll) {
  poll.edition = std::max<uint64_t>(poll.edition & ~kEditionMark, 1);
}

inline bool is_to_only_relay(const Poll& poll) {
  return poll.edition != 0 && (poll.edition & kEditionMark) == 0;
}

// Another relay answers, but the client lacks a block. A relay that drains serves it too, but does
// not wait for it, since the fault may be the client's own.
inline constexpr uint64_t kLacksBlockEdition = 2;

inline bool has_edition(const Poll& poll, uint64_t edition) {
  return (poll.edition | kEditionMark) == (edition | kEditionMark);
}

}  // namespace tessera::wire
