// What one relay contributes to a history: its trace, and what is on its disk in the end.
#pragma once

#include "check/history.h"
#include "settings/relay_config.h"

namespace tessera::lab {

// Of a long chain, a history names only so many of the blocks before the run's, unless a
// relay is to replay them.
inline constexpr size_t kRecordedBlocks = 30'000;

// The time of the first block, on one of the two clocks that a trace has.
struct TraceOrigin {
  enum class Clock : uint8_t { monotonic, wall };
  Clock clock = Clock::monotonic;
  Duration at{};
};

// The relay must have stopped. Its disk's records get the time `end`.
check::History relay_records(const settings::RelayConfig& relay, TraceOrigin origin, Duration end);

}  // namespace tessera::lab
