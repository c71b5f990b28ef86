// The relays judge a header's time by their clocks, and a client's may be this much slower.
#pragma once

#include <chrono>

namespace tessera::neighbours {

inline constexpr std::chrono::hours kMostClockLag{2};

}  // namespace tessera::neighbours
