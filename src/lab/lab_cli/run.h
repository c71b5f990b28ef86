// `tessera-lab run`: a whole scenario on this machine, or this machine's part of one.
#pragma once

#include "lab_cli/part.h"
#include "lab_cli/relays.h"

namespace tessera::lab {

struct RunOptions {
  std::filesystem::path out;
  bool keep = false;  // The relays' and clients' files.
  RelayOptions relays;
  unsigned swarm_threads = 0;  // In virtual time: all that the run uses.
  bool virtual_time = false;
  PartOptions part;
};

// Returns the exit code. Call it before any thread is started.
int run_scenario(const scenario::Scenario& scenario, const RunOptions& options);

}  // namespace tessera::lab
