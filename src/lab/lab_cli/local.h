// `tessera-lab init` and `up`: relays on loopback, to try the other commands against.
#pragma once

#include <filesystem>

namespace tessera::lab {

struct LocalOptions {
  std::filesystem::path dir;
  unsigned relays = 0;
  std::string chain;  // A preset's name. Empty: "tessera", or what the folder has.
  size_t pools = 1;
  bool trace = false;
};

void init_relays(const LocalOptions& options);
// A folder that holds these relays already is used again, with its blocks. Runs until it is
// interrupted or every relay has ended, and returns the exit code.
int run_relays(const LocalOptions& options);

}  // namespace tessera::lab
