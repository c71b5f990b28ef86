// The arithmetic of volunteers' daily budgets, which servers, the planner and the lab share.
#pragma once

#include "base/time.h"

namespace tessera::transfer {

// Under 1 TB a month.
inline constexpr double kUsualGbPerDay = 30;
// Of a budget, for clients that have a relay. The rest is the reserve for hijacks.
inline constexpr double kCalmPart = 0.5;
// A server may run ahead of an even pace by so much, as blocks come at random.
inline constexpr Duration kBudgetLead = 1h;

// The bytes a second that a whole budget can give to clients that have a relay.
inline double even_pace(double bytes_per_day) {
  return bytes_per_day * kCalmPart / to_seconds(24h + kBudgetLead);
}

// The bytes a second that each server is asked for, if all clients together lack so much of each
// block. They are sent 1.4 times that, with framing, spare stripes and the blocks' heads.
inline double pace_needed(double lacking_bytes, double interval_s, double servers) {
  return 1.4 * lacking_bytes / interval_s / servers;
}

}  // namespace tessera::transfer
