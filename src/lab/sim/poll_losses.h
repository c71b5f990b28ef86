// When a relay's port has dropped so much that the promises count no path through it.
#pragma once

#include "check/conditions.h"
#include "sim/scheduler.h"

namespace tessera::sim {

// Of the polls that come to one port, or of the answers that leave it.
class PollLosses {
 public:
  // As long as P8 gives a client to hear of a block.
  static constexpr Duration kWindow = 6s;

  void on_offered(Time now) { offered_.push_back(now); }
  void on_dropped(Time now) { dropped_.push_back(now); }

  // When half of those in the last kWindow were dropped.
  check::Spans heavy(Time end) const {
    constexpr Duration kStep = 100ms;
    check::Spans spans;
    for (Time at{}; at < end; at += kStep) {
      const auto recent = [&](const std::vector<Time>& times) {
        return std::ranges::upper_bound(times, at) - std::ranges::upper_bound(times, at - kWindow);
      };
      if (recent(dropped_) > 0 && 2 * recent(dropped_) >= recent(offered_))
        spans |= check::Span{at, at + kStep};
    }
    return spans;
  }

 private:
  std::vector<Time> offered_;
  std::vector<Time> dropped_;
};

}  // namespace tessera::sim
