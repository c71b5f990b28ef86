// What a running relay does about its roster's signatures.
#pragma once

#include <filesystem>

#include "settings/relay_config.h"

namespace tessera::daemon {

// Writes a signed roster to the data directory, unless that has it. A failure is logged, and
// gives false.
bool keep_roster(const std::filesystem::path& data_dir, const wire::Roster& roster);
// The same for the roster in force. A relay that awaits its key keeps none, so that it can start
// again as it has.
bool keep_roster(const settings::RelayConfig& config);

}  // namespace tessera::daemon
