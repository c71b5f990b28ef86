// The one rule for repeating an offer, or a question about headers or blocks: wait as long as the
// question has been open, within bounds. So waits double, and silence never makes an overload
// worse.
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
  uint32_t times() const { return times_; }
  // At once, if it has not been asked yet. `most` outweighs `least`.
  Instant due(Duration least, Duration most = kRetryLimit) const {
    return first_ == kNever ? kLongAgo : last_ + std::min(std::max(last_ - first_, least), most);
  }

 private:
  Instant first_ = kNever;
  Instant last_;
  uint32_t times_ = 0;
};

}  // namespace tessera::transfer
