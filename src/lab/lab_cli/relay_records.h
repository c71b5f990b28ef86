// What one relay contributes to a history: its trace, and what is on its disk in the end.
#pragma once

#include "check/history.h"
#include "settings/relay_config.h"

namespace tessera::lab {

// Of a long chain, a history names only so many of the blocks before the run's, unless a
// relay is to replay them.
inline constexpr size_t kRecordedBlocks = 30'000;

// Both add to that relay's own history, in this order. The relay must have stopped.
void read_trace(const settings::RelayConfig& relay, Instant first_block, check::History& history);
// The records get the time `end`.
void inspect_disk(const settings::RelayConfig& relay, Duration end, check::History& history);

}  // namespace tessera::lab
