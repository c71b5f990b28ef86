#include "daemon/signed_roster.h"

#include <spdlog/spdlog.h>

#include "base/files.h"
#include "config/kept_roster.h"

namespace tessera::daemon {

bool keep_roster(const std::filesystem::path& data_dir, const wire::Roster& roster) {
  if (roster.editions.empty()) return true;
  try {
    const std::filesystem::path file = data_dir / config::kKeptRoster;
    const Bytes kept = config::keep_roster(roster);
    if (config::read_kept(file) != kept) write_file(file, kept);
    return true;
  } catch (const std::exception& error) {
    spdlog::error("the roster of serial {} is not kept: {}", roster.serial(), error.what());
    return false;
  }
}

bool keep_roster(const settings::RelayConfig& config) {
  return config.awaits_key() || keep_roster(config.data_dir, *config.roster);
}

}  // namespace tessera::daemon
