// For an operator whose external validator has judged wrongly. The relay keeps that node's verdicts
// in two places, as its blocks and as notes that outlive them, and believes either.
#pragma once

#include "settings/relay_config.h"

namespace tessera::daemon {

// The file of validator::ValidatedLog.
inline std::filesystem::path notes_of(const settings::RelayConfig& config) {
  return config.copy_of("validated", config.roster->chain);
}
bool has_notes(const settings::RelayConfig& config);

// Deletes both. Throws InputError if the relay runs or has no validator, or unless `confirmed`.
int forget_verdicts(const std::filesystem::path& config_file, bool confirmed);

}  // namespace tessera::daemon
