#include "daemon/signed_roster.h"

#include <spdlog/spdlog.h>

#include "base/durable.h"
#include "base/error.h"
#include "config/kept_roster.h"
#include "config/roster_file.h"

namespace tessera::daemon {

wire::RosterPtr newer_copy(const settings::RelayConfig& config, const wire::Roster& roster) try {
  const auto copy = try_read_file(config.copy_of(config::kKeptRoster, roster.chain));
  const Bytes kept = config::keep_roster(roster);
  if (!copy || *copy == kept) return nullptr;
  const wire::Roster own =
      config::parse_roster(config.sources.at(config.roster_file), config.roster_file);
  return config::if_newer(own, *copy, kept);
} catch (const InputError&) {
  return nullptr;  // It is of a branch that the roster file has given up.
}

bool keep_roster(const settings::RelayConfig& config, const wire::Roster& roster) {
  if (config.awaits_key() || roster.editions.empty()) return true;
  if (newer_copy(config, roster)) return false;
  const Bytes kept = config::keep_roster(roster);
  const auto keep_as = [&](const std::filesystem::path& file, spdlog::level::level_enum failure) {
    try {
      keep_file(file, kept);
      return true;
    } catch (const std::exception& error) {
      spdlog::log(failure, "the roster of serial {} is not kept: {}", roster.serial(),
                  error.what());
      return false;
    }
  };
  const bool copied =
      keep_as(config.copy_of(config::kKeptRoster, roster.chain), spdlog::level::warn);
  return keep_as(config.data_dir / config::kKeptRoster, spdlog::level::err) && copied;
}

bool shows_roster(const settings::RelayConfig& config) {
  const Bytes kept = config::keep_roster(*config.roster);
  return try_read_file(config.data_dir / config::kKeptRoster) == kept &&
         try_read_file(config.copy_of(config::kKeptRoster, config.roster->chain)) == kept;
}

bool keep_roster(const settings::RelayConfig& config) {
  return keep_roster(config, *config.roster);
}

}  // namespace tessera::daemon
