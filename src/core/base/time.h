// Time as protocol logic sees it: always an argument, never read from a clock.
#pragma once

#include <chrono>

namespace tessera {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
// Monotonic. Every age, timeout and deadline uses it.
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;
// May be wrong and may step. Only block timestamps and signed timestamps use it.
using WallTime = std::chrono::sys_time<std::chrono::milliseconds>;

inline constexpr Instant kNever = Instant::max();
// Before any real instant, yet safe to subtract from one.
inline constexpr Instant kLongAgo = Instant{-24h * 365};

inline Instant monotonic_now() { return std::chrono::steady_clock::now(); }
inline WallTime wall_now() {
  return std::chrono::floor<std::chrono::milliseconds>(std::chrono::system_clock::now());
}

inline double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}
inline Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace tessera
