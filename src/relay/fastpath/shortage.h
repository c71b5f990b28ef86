// Notices that a relay is short of processor time, and says who must then give way.
//
// If the port stands idle beside a queue, the threads that serve it are late. While that wastes a
// twentieth of the port, the gate lets in little from the cohorts whose turn is not next. To answer
// those would take the time in which their elders could be served.
//
// For one thread at a time.
#pragma once

#include "fastpath/cache.h"
#include "fastpath/state.h"

namespace tessera::fastpath {

class Shortage {
 public:
  // Longer than a stall, and than the gate takes to hear of it.
  static constexpr Duration kShedFor = 400ms;

  explicit Shortage(State& state) : state_(state) {}

  // A first copy is sent to a ticket of this age, for which the port has waited `idle`. The
  // requests that stand as far forward need `queue`.
  void on_served(uint32_t admitted, Duration idle, Duration queue, Instant now);

 private:
  State& state_;
  Instant made_up_at_ = kLongAgo;  // By then the waste so far is down to a twentieth.
};

}  // namespace tessera::fastpath
