// Nonces that say when they were made. An authentic echo of one then proves how old a reply is at
// most, on the monotonic clock, with no table of outstanding questions.
#pragma once

#include <optional>

#include "base/time.h"

namespace tessera::wire {

class Stamps {
 public:
  // `offset` must be random, so that no nonce of an earlier run looks recent.
  explicit Stamps(uint64_t offset) : offset_(offset) {}

  // `tag` rides along in place of the lowest nanoseconds.
  uint64_t make(Instant now, uint8_t tag = 0) const {
    return ((static_cast<uint64_t>(now.time_since_epoch().count()) & ~kTagMask) | tag) + offset_;
  }
  uint8_t tag_of(uint64_t nonce) const { return static_cast<uint8_t>(nonce - offset_); }
  // When it was made, unless that is more than `most` before `now`, or after it.
  std::optional<Instant> made_within(uint64_t nonce, Duration most, Instant now) const {
    const Instant made{Duration(static_cast<int64_t>((nonce - offset_) & ~kTagMask))};
    // An arrival time comes from the kernel's other clock, and may be a little early.
    if (made < now - most || made > now + 10ms) return std::nullopt;
    return std::min(made, now);
  }
  // A nonce in 32 bits, which tell its time to 17 ms.
  static uint32_t shorten(uint64_t nonce) { return static_cast<uint32_t>(nonce >> kShortShift); }
  bool made_since(uint32_t shortened, Instant since, Instant now) const {
    const uint32_t first = shorten(make(since));
    return shortened - first <= shorten(make(now)) + 1 - first;
  }
  // Whether one run made both, `earlier` at least a millisecond and at most an hour before `later`.
  static bool precedes(uint64_t earlier, uint64_t later) {
    const Duration gap(static_cast<int64_t>(later - earlier));
    return gap >= 1ms && gap <= 1h;
  }

 private:
  static constexpr uint64_t kTagMask = 0xff;
  static constexpr int kShortShift = 24;
  uint64_t offset_;
};

}  // namespace tessera::wire
