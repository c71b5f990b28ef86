// The network at this moment, for a relay's status and metrics. Its size is bounded by the roster.
#pragma once

#include "overview/overview.h"
#include "overview/views/findings.h"

namespace tessera::overview {

inline constexpr size_t kAsesShown = 10;

Json summary_of(const Overview& overview, Instant now);

}  // namespace tessera::overview
