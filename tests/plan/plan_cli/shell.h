// Runs a command line and keeps what it printed.
#pragma once

#include <sys/wait.h>

#include "support/paths.h"
#include "support/scratch.h"

namespace tessera::plan {

struct Finished {
  int exit_code = 0;
  std::string out;
  std::string err;
};

inline Finished run_in(const Scratch& folder, const std::string& command) {
  const int status = std::system(
      fmt::format("cd '{}' && {} >out 2>err", (folder / ".").string(), command).c_str());
  return {WIFEXITED(status) ? WEXITSTATUS(status) : -1, read_text(folder / "out"),
          read_text(folder / "err")};
}

inline Finished run_plan(const Scratch& folder, const std::string& arguments) {
  return run_in(folder, "'" TESSERA_BIN_DIR "/tessera-plan' " + arguments);
}

}  // namespace tessera::plan
