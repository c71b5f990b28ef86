// The one backoff for repeating an offer, or a question about headers, checkpoints or blocks: wait
// as long as the question has been open, within bounds, so that waits double. It has two timers:
//
// - retransmit: something waits for the answer. From the path's timeout up to kRetryLimit.
// - recheck: an answer is unlikely to change anything. From kRetryLimit up to kSilenceLimit.
//
// Neither sends by itself: Questions bounds what goes to holders that do not answer.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace tessera::transfer {

// The longest wait while nothing is arriving. A path that returns is then used within P1's 2 s.
inline constexpr Duration kRetryLimit = 700ms;
// The longest wait when asking again is unlikely to help, and how long a relay may stay silent
// before it counts as gone.
inline constexpr Duration kSilenceLimit = 10s;

class Retry {
 public:
  void on_asked(Instant now) {
    first_ = std::min(first_, now);
    last_ = now;
    ++times_;
  }
  // The wait starts again, with nothing asked.
  void postpone(Instant now) { last_ = now; }
  uint32_t times() const { return times_; }

  // At once, if it has not been asked yet. `most` outweighs `least`.
  Instant due(Duration least, Duration most = kRetryLimit) const {
    return first_ == kNever ? kLongAgo : last_ + std::min(std::max(last_ - first_, least), most);
  }
  Instant retransmit_at(Duration timeout = kRetryLimit) const { return due(timeout); }
  Instant recheck_at() const { return due(kRetryLimit, kSilenceLimit); }

 private:
  Instant first_ = kNever;
  Instant last_;
  uint32_t times_ = 0;
};

// Whom to ask widens with the backoff: one holder, then this many times as many in each round.
// Eight relays are all asked in the third round, and forty neighbours too in the fifth.
inline constexpr uint32_t kWidening = 3;

}  // namespace tessera::transfer
