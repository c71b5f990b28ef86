// How a pool's offer says that the block may be another miner's. Only monitoring heeds it.
//
// It is in the round trip's two highest bits. Earlier releases then take the path for their
// longest.
#pragma once

#include "wire/messages.h"

namespace tessera::wire {

enum class Claim : uint16_t {
  mined = 0,
  unknown = 0b10 << 14,    // It is news from the pool's node, which does not say who mined it.
  passed_on = 0b11 << 14,  // It is nobody's news, or is carried for a neighbour.
};

inline constexpr auto kClaimBits = static_cast<uint16_t>(Claim::passed_on);

inline Offer without_mark(Offer offer) {
  offer.rtt_ms &= ~kClaimBits;
  return offer;
}

inline void mark(Offer& offer, Claim claim) {
  offer.rtt_ms = without_mark(offer).rtt_ms | static_cast<uint16_t>(claim);
}

inline Claim claim_of(const Offer& offer) {
  const auto claim = static_cast<Claim>(offer.rtt_ms & kClaimBits);
  return claim == Claim::unknown || claim == Claim::passed_on ? claim : Claim::mined;
}

}  // namespace tessera::wire
