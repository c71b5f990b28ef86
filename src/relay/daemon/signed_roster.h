// What a running relay does about its roster's signatures.
#pragma once

#include "settings/relay_config.h"

namespace tessera::daemon {

// Writes a signed roster to the data directory, unless that has it. A failure is logged.
bool keep_roster(const std::filesystem::path& data_dir, const wire::Roster& roster);

// A line for the operator: which edition is in force. Empty for a roster without signers.
std::string describe_edition(const settings::RelayConfig& config);

}  // namespace tessera::daemon
