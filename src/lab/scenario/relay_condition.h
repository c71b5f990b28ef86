// What a scenario's events make of a machine's processes at some moment.
#pragma once

#include "scenario/scenario.h"

namespace tessera::scenario {

inline constexpr size_t kFastPart = 0;
inline constexpr size_t kSlowPart = 1;
inline constexpr size_t kFrontPart = 2;
inline constexpr size_t kParts = 3;

struct RelayCondition {
  bool dead = true;  // With its supervisor.
  bool frozen = false;
  std::array<bool, kParts> killed{};  // These two are by part.
  std::array<bool, kParts> paused{};
  bool feed_cut = false;  // Of a front that has a machine to itself.
  double skew_s = 0;

  bool operator==(const RelayCondition&) const = default;
  bool lacks_slow_path() const { return dead || killed[kSlowPart]; }
  // It would restart a killed part at once, so it is stopped for as long as one is down.
  bool holds_supervisor() const { return frozen || killed[kFastPart] || killed[kSlowPart]; }
};

RelayCondition condition_at(const Scenario& scenario, uint32_t machine, Duration at);

}  // namespace tessera::scenario
