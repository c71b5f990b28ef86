// Tells from its reads whether a connection's sender keeps waiting for TCP's timeouts. No I/O.
//
// A *stall* is a pause within a frame that no round trip explains, and after which little comes. A
// thin line pauses for a loss too, but then hands over all that it has carried meanwhile.
#pragma once

#include <utility>

#include "base/time.h"

namespace tessera::tcp {

class Stalls {
 public:
  // Returns whether this read ends a stall that has soon followed another.
  bool on_read(size_t bytes, bool within_frame, Duration rtt, Instant now) {
    const Instant since = std::exchange(paused_, within_frame ? now : kNever);
    if (since > now - (kLeastPause + rtt * 3 / 2) || bytes > kLittle) return false;
    return std::exchange(stalled_, now) > since - kSoon;
  }

 private:
  // Most kernels wait 200 ms at least.
  static constexpr Duration kLeastPause = 150ms;
  // What 1 Mbit/s carries in that time.
  static constexpr size_t kLittle = 18'000;
  static constexpr Duration kSoon = 1s;

  Instant paused_ = kNever;
  Instant stalled_ = kLongAgo;
};

}  // namespace tessera::tcp
