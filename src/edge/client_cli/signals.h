// The signals of `follow` and `bridge`. The first SIGINT or SIGTERM stops the runner, and a second
// one ends the process at once. SIGHUP has the runner read the roster again.
#pragma once

#include "runner/runner.h"

namespace tessera::client_cli {

// While SIGHUP is held it waits, where it would have ended a program that is still starting.
void hold_hangup(bool held);

class Signals {
 public:
  // Takes a SIGHUP that was held, too.
  explicit Signals(runner::Runner& runner);
  ~Signals();
};

}  // namespace tessera::client_cli
