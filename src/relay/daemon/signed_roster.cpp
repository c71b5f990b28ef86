#include "daemon/signed_roster.h"

#include <spdlog/spdlog.h>

#include "base/files.h"
#include "config/kept_roster.h"
#include "config/roster_signing.h"

namespace tessera::daemon {

bool keep_roster(const std::filesystem::path& data_dir, const wire::Roster& roster) {
  // With pools that were edited since it was signed, it could not be taken up again.
  if (wire::signed_pool_list(roster).empty()) return false;
  try {
    const std::filesystem::path file = data_dir / config::kKeptRoster;
    const Bytes kept = config::keep_roster(roster);
    if (!exists(file) || read_file(file) != kept) write_file(file, kept);
    return true;
  } catch (const std::exception& error) {
    spdlog::error("the roster of serial {} is not kept: {}", roster.serial(), error.what());
    return false;
  }
}

std::string describe_edition(const settings::RelayConfig& config) {
  if (config.roster->signers.keys.empty()) return "";
  if (config.roster->serial() == config.file_serial) {
    return config::signing_state(*config.roster) + "\n";
  }
  return fmt::format(
      "Serial {} is in force. {} has serial {}, so its relays and pools are not used.\n",
      config.roster->serial(), config.roster_file.string(), config.file_serial);
}

}  // namespace tessera::daemon
