// A machine's control socket and its monitoring port. A relay's answer from the start of the slow
// path's process, so what answers them changes once the store is open.
#pragma once

#include <mutex>
#include <thread>

#include "monitor/http.h"
#include "settings/machine_config.h"

namespace tessera::daemon {

class Pages {
 public:
  // Throws InputError if it cannot listen at the control socket. It keeps trying the port, without
  // which clients can still be served.
  Pages(const settings::MachineConfig& config, const monitor::Handler& both);

  void answer_with(monitor::Handler control, monitor::Handler monitor);
  // No handler runs after this.
  void close();

 private:
  // Returns why it cannot, or nothing.
  std::string open_monitor(const wire::Endpoint& address);
  monitor::Handler current(const monitor::Handler& handler);

  std::mutex mutex_;
  monitor::Handler on_control_;
  monitor::Handler on_monitor_;
  std::optional<monitor::Server> control_;
  std::optional<monitor::Server> monitor_;
  std::jthread opener_;  // While it runs, it alone touches monitor_.
};

}  // namespace tessera::daemon
