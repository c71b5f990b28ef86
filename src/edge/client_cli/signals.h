// The signals of `follow` and `bridge`. The first SIGINT or SIGTERM stops the runner, and a second
// one ends the process at once. SIGHUP has the runner read the roster again.
#pragma once

#include <thread>

#include "runner/runner.h"

namespace tessera::client_cli {

// For the main thread of every command. As a container's first process, it would otherwise be deaf
// to SIGINT and SIGTERM, and collect as zombies whatever its hooks leave running.
void stand_in_for_init();

class Signals {
 public:
  // Takes a SIGHUP that was held, too, and tells systemd that it may now send one.
  explicit Signals(runner::Runner& runner);
  ~Signals();
};

// Under systemd with WatchdogSec, it gives a sign of life whenever a probe comes back.
class Watchdog {
 public:
  using Probe = std::function<void(std::function<void()> on_alive)>;

  explicit Watchdog(Probe probe);

 private:
  std::jthread thread_;
};

}  // namespace tessera::client_cli
