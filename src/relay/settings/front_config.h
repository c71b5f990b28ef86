// The settings of a front on a machine of its own: front.toml. It needs no roster and keeps no
// data.
#pragma once

#include "settings/machine_config.h"

namespace tessera::settings {

struct FrontConfig : MachineConfig {
  wire::Endpoint feed{};
  wire::PublicKey key;  // Its relay's settings must list it.
  wire::Seed secret{};  // that it shares with the slow path
};

// It goes by the key `feed`, and so works while the rest is wrong.
bool is_front_file(const std::filesystem::path& file);
std::filesystem::path front_control_socket(const config::Table& top,
                                           const std::filesystem::path& file);

// Throws InputError or std::system_error, naming the file, the line and the fix.
FrontConfig load_front_config(const std::filesystem::path& file);
FrontConfig read_shared_front_config(int memory_file);

}  // namespace tessera::settings
