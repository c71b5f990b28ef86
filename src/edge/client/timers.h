// Every timer that makes a client send. All that they send leaves through Egress, under its one
// budget. A failing seed may change a rule here, and may not add a line.
#pragma once

#include "base/time.h"

namespace tessera::client {

inline constexpr Duration kPollPeriod = 1s;
// An unanswered poll is repeated at once this many times. After that, once a period.
inline constexpr uint32_t kQuickRepeats = 5;
// A silent relay's addresses are each tried within this many periods.
inline constexpr size_t kPeriodsPerSweep = 3;
// With no other way, an unanswered poll also goes by so many neighbours. The first to eight relays
// try as many as a client knows.
inline constexpr size_t kCarriersTried = 2;
inline constexpr size_t kFirstCarriersTried = 4;
// Under a flood, a relay answers a few hellos in a hundred. 160 tries in 10 s then get one through.
inline constexpr Duration kUrgentHelloPeriod = 60ms;
// With a session, a hello only asks a silent relay whether it has changed its key.
inline constexpr Duration kDoubtPeriod = 1600ms;

}  // namespace tessera::client
