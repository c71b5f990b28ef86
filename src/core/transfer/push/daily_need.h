// The arithmetic of volunteers' daily budgets, which servers, the planner and the lab share.
#pragma once

#include <algorithm>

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

// A head or sketch has 8 bytes for a transaction of 370.
inline constexpr double kHeadPart = 0.022;

// The bytes a second that each server is asked for, if clients have the `known` part of each block.
// With framing and spare stripes they are sent 1.4 times its head and the rest.
inline double pace_needed(double block_bytes_per_s, double known, double clients_per_server) {
  return 1.4 * block_bytes_per_s * std::min(1 - known + kHeadPart, 1.0) * clients_per_server;
}

}  // namespace tessera::transfer
