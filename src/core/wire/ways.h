// How near a serving client is to each relay, by its own word. Carriers pass datagrams on by it.
//
// It costs no datagram: it takes the place of the pass in the envelope of a Watching, a Have and an
// Attested. So it has two bits for a relay, and relays whose ids differ by 16 share theirs.
#pragma once

#include <algorithm>

#include "wire/channel.h"

namespace tessera::wire {

struct Ways {
  // Its own path works both ways. Each server between takes one off, and 0 is no way that it knows.
  static constexpr uint32_t kDirect = 3;
  static constexpr RelayId kPlaces = 16;

  uint32_t nearness(RelayId relay) const { return bits >> shift_of(relay) & kDirect; }
  void raise(RelayId relay, uint32_t to) {
    bits += (to - std::min(to, nearness(relay))) << shift_of(relay);
  }
  // Whether one who was `told` that would miss a way, or would count on a path that has failed. A
  // relay that is back in reach is no such news if a neighbour had it meanwhile: under load, relays
  // drop out and back all the time.
  bool corrects(Ways told) const;

  Pass bits = 0;

 private:
  static uint32_t shift_of(RelayId relay) { return 2U * (relay % kPlaces); }
};

// As the pass of a Watch: its sender is a carrier too, and wants word of a new way.
inline constexpr Pass kWantsWays = 1;

}  // namespace tessera::wire
