// How far another host's monotonic clock is ahead of this one's, from the beats that they exchange.
// It reads no clock.
//
// A beat and its echo bound the offset to within half of their round trip. The tightest bound is
// kept, and it widens as fast as two clocks may drift, so a queue on the way misleads nobody.
#pragma once

#include <optional>

#include "base/time.h"

namespace tessera::trunk {

// Each time is in nanoseconds by the clock of the host that did the thing.
struct Beat {
  int64_t sent = 0;
  // The last beat that the sender has heard. Both are 0 if there is none.
  int64_t echo_sent = 0;
  int64_t echo_heard = 0;
};

class PeerClock {
 public:
  struct Offset {
    Duration ahead{};
    Duration doubt{};
  };

  Beat beat(Instant now) const { return {now.time_since_epoch().count(), last_sent_, last_heard_}; }

  // Returns how long the beat took, as far as that is known.
  Duration hear(const Beat& beat, Instant now) {
    last_sent_ = beat.sent;
    last_heard_ = now.time_since_epoch().count();
    if (beat.echo_sent == 0) return {};
    const Duration most(beat.echo_heard - beat.echo_sent);
    const Duration least(beat.sent - last_heard_);
    const Duration doubt = (most - least) / 2;
    if (!offset_ || doubt <= offset_->doubt + (now - measured_) / kDriftsOneIn) {
      offset_ = {least + doubt, doubt};
      measured_ = now;
    }
    return offset_->ahead - least;
  }

  const std::optional<Offset>& offset() const { return offset_; }

 private:
  // Two ordinary quartz clocks, at opposite ends of their tolerance.
  static constexpr int kDriftsOneIn = 10'000;

  int64_t last_sent_ = 0;
  int64_t last_heard_ = 0;
  std::optional<Offset> offset_;
  Instant measured_;
};

}  // namespace tessera::trunk
