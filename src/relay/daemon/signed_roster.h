// What a running relay does about its roster's signatures.
#pragma once

#include <filesystem>

#include "wire/roster.h"

namespace tessera::daemon {

// Writes a signed roster to the data directory, unless that has it. A failure is logged.
bool keep_roster(const std::filesystem::path& data_dir, const wire::Roster& roster);

}  // namespace tessera::daemon
