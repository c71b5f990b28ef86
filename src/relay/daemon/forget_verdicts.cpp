#include "daemon/forget_verdicts.h"

#include <regex>

#include "base/durable.h"
#include "base/error.h"
#include "store/disk.h"

namespace tessera::daemon {

bool has_notes(const settings::RelayConfig& config) {
  std::error_code unknown;
  return config.validator && exists(notes_of(config), unknown);
}

int forget_verdicts(const std::filesystem::path& config_file, bool confirmed) {
  const settings::RelayConfig config = settings::load_relay_config(config_file);
  if (!config.validator) throw InputError("{} names no [validator]", config_file.string());
  // No relay runs on the directory, or can start on it, while this is open.
  const auto data = exists(config.data_dir) ? store::open_directory(config.data_dir) : nullptr;
  if (!confirmed) {
    throw InputError(
        "this deletes {} and the blocks in {}, which the relay then needs from its peers; add "
        "--yes",
        notes_of(config).string(), config.data_dir.string());
  }
  if (exists(notes_of(config))) Folder(config.floor_dir).remove(notes_of(config).filename());
  if (data) {
    // The directory may have other files, which are not ours.
    const std::regex of_blocks(R"(blocks-\d+\.(log|index)|headers-\d+|base|base-next|scrub)");
    for (const std::string& name : data->list()) {
      if (std::regex_match(name, of_blocks)) data->remove(name);
    }
  }
  fmt::print("The relay will ask its node about every block again.\n");
  return EXIT_SUCCESS;
}

}  // namespace tessera::daemon
