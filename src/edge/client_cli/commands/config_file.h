// `--config FILE`: a command's flags as the keys of a TOML file.
//
// A key is a flag's name with `_` or `-` between its words. A flag without a value takes true or
// false, and one that may be repeated takes a list. A relative path starts at the file's folder.
// A flag that the command line gives replaces the file's key.
#pragma once

#include <CLI/CLI.hpp>

namespace tessera::client_cli {

// It must be the command's first flag, since CLI11 reads their values in that order.
void add_config_flag(CLI::App& command);

}  // namespace tessera::client_cli
