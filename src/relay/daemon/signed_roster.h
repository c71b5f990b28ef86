// What a running relay does about its roster's signatures.
#pragma once

#include "settings/relay_config.h"

namespace tessera::daemon {

// The roster in `floor_dir`, if it knows more than `roster`, as when its disk is mounted late.
wire::RosterPtr newer_copy(const settings::RelayConfig& config, const wire::Roster& roster);
// Writes a signed roster to the data directory and to `floor_dir`. A failure is logged, and gives
// false. A newer_copy() gives false too, and stays. A relay that awaits its key keeps none, so that
// it can start again as it has.
[[nodiscard]] bool keep_roster(const settings::RelayConfig& config, const wire::Roster& roster);
// The roster in force.
[[nodiscard]] bool keep_roster(const settings::RelayConfig& config);
// Whether both files have the bytes of the roster in force, which does not make them durable.
bool shows_roster(const settings::RelayConfig& config);

}  // namespace tessera::daemon
