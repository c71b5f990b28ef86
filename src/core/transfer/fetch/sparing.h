// How long a receiver in a herd leaves the relays to the pools and to those who pass blocks on, and
// waits for its neighbours instead.
//
// It gives them a while to begin. After that, each byte that they bring earns them the time that
// the relays would have needed to bring that byte to everyone. So they keep the job for as long as
// they do it faster, and if they stop, the relays can still finish within the deadline.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace tessera::transfer {

class Sparing {
 public:
  // The relays need `seconds_per_byte` to give one byte to everyone.
  Sparing(double seconds_per_byte, uint32_t missing_bytes)
      : seconds_per_byte_(seconds_per_byte),
        to_begin_(std::clamp<Duration>(
            relays_need(missing_bytes) - kDetour, 0s,
            std::clamp(relays_need(missing_bytes) / 3, kSafeWait, kLongestWait))) {}

  // False if the relays are quicker than any neighbour can be.
  bool herd() const { return to_begin_ > 0s; }
  // Counted from the download's start. `brought` is for any block, since they share a link.
  Duration length(uint64_t brought, uint32_t missing_bytes) const {
    if (!herd()) return 0s;
    const Duration latest = std::min(kLastEnd - relays_need(missing_bytes), kLongestWait);
    return std::max(to_begin_, std::min(to_begin_ + relays_need(brought), latest));
  }

 private:
  // By way of a neighbour, a block is about this much later than from an idle relay.
  static constexpr Duration kDetour = 150ms;
  // If the neighbours bring nothing, the relays' own herd still ends within the deadline.
  static constexpr Duration kSafeWait = 1s;
  // Where it would not, they can only help by seeding, and are left to that for longer.
  static constexpr Duration kLongestWait = 3s;
  static constexpr Duration kLastEnd = 4s;

  Duration relays_need(uint64_t bytes) const {
    return from_seconds(seconds_per_byte_ * static_cast<double>(bytes));
  }

  double seconds_per_byte_;
  Duration to_begin_;
};

}  // namespace tessera::transfer
