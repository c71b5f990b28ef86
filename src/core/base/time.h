// Time as protocol logic sees it: always an argument, never read from a clock.
#pragma once

#include <chrono>
#include <ctime>

namespace tessera {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;

// Unlike std::chrono::steady_clock it goes on while the host is suspended, as the chain does.
struct BootClock {
  using duration = Duration;
  using rep = duration::rep;
  using period = duration::period;
  using time_point = std::chrono::time_point<BootClock>;
  static constexpr bool is_steady = true;

  static time_point now() noexcept {
    timespec time{};
    clock_gettime(CLOCK_BOOTTIME, &time);
    return time_point{time.tv_sec * 1s + time.tv_nsec * 1ns};
  }
};

// Monotonic. Every age, timeout and deadline uses it.
using Instant = BootClock::time_point;
// May be wrong and may step. Only block timestamps and signed timestamps use it.
using WallTime = std::chrono::sys_time<std::chrono::milliseconds>;

inline constexpr Instant kNever = Instant::max();
// Before any real instant, yet safe to subtract from one.
inline constexpr Instant kLongAgo = Instant{-24h * 365};

inline Instant monotonic_now() { return BootClock::now(); }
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
