#include "daemon/forget_verdicts.h"

#include <regex>

#include "base/durable.h"
#include "base/error.h"
#include "daemon/host_check.h"

namespace tessera::daemon {

bool has_notes(const settings::RelayConfig& config) {
  std::error_code unknown;
  return config.validator && exists(notes_of(config), unknown);
}

int forget_verdicts(const std::filesystem::path& config_file, bool confirmed) {
  const settings::RelayConfig config = settings::load_relay_config(config_file);
  if (!config.validator) throw InputError("{} names no [validator]", config_file.string());
  refuse_claimed_data(config);
  if (!confirmed) {
    throw InputError(
        "this deletes {} and the blocks in {}, which the relay then needs from its peers; add "
        "--yes",
        notes_of(config).string(), config.data_dir.string());
  }
  if (exists(notes_of(config))) Folder(config.floor_dir).remove(notes_of(config).filename());
  if (exists(config.data_dir)) {
    // The directory may have other files, which are not ours.
    const std::regex of_blocks(R"(blocks-\d+\.(log|index)|headers-\d+|base|base-next|scrub)");
    Folder data(config.data_dir);
    for (const auto& file : std::filesystem::directory_iterator(config.data_dir)) {
      if (const std::string name = file.path().filename(); std::regex_match(name, of_blocks))
        data.remove(name);
    }
  }
  fmt::print("The relay will ask its node about every block again.\n");
  return EXIT_SUCCESS;
}

}  // namespace tessera::daemon
