// How a pool's offer says that the block may be another miner's. Only monitoring heeds it.
//
// The round trip's highest bit is set. Earlier releases then take the path for their longest.
#pragma once

#include "wire/messages.h"

namespace tessera::wire {

inline constexpr uint16_t kUnclaimedMark = 1 << 15;

inline void mark_unclaimed(Offer& offer) { offer.rtt_ms |= kUnclaimedMark; }

inline bool is_unclaimed(const Offer& offer) { return (offer.rtt_ms & kUnclaimedMark) != 0; }

inline Offer without_mark(Offer offer) {
  offer.rtt_ms &= kUnclaimedMark - 1;
  return offer;
}

}  // namespace tessera::wire
