#include "daemon/pages.h"

#include <spdlog/spdlog.h>

namespace tessera::daemon {
namespace {

// Writing a large snapshot takes minutes.
const monitor::ServerLimits kControlLimits{.reply_within = 1h};
// close() waits as long.
constexpr Duration kListenRetry = 100ms;

}  // namespace

Pages::Pages(const settings::MachineConfig& config, const monitor::Handler& both)
    : on_control_(both), on_monitor_(both) {
  control_.emplace(config.control_socket, current(on_control_), kControlLimits);
  if (!config.monitor) return;
  const std::string trouble = open_monitor(*config.monitor);
  if (trouble.empty()) return;
  spdlog::warn("{}; `monitor` is off until it can listen", trouble);
  opener_ = std::jthread([this, address = *config.monitor](const std::stop_token& stop) {
    while (!open_monitor(address).empty()) {
      if (stop.stop_requested()) return;
      std::this_thread::sleep_for(kListenRetry);
    }
    spdlog::info("`monitor` listens again");
  });
}

std::string Pages::open_monitor(const wire::Endpoint& address) try {
  monitor_.emplace(address, current(on_monitor_));
  return {};
} catch (const std::exception& error) {
  return error.what();
}

monitor::Handler Pages::current(const monitor::Handler& handler) {
  return [this, &handler](monitor::Request request, monitor::Reply reply) {
    std::unique_lock lock(mutex_);
    const monitor::Handler copy = handler;
    lock.unlock();
    copy(std::move(request), std::move(reply));
  };
}

void Pages::answer_with(monitor::Handler control, monitor::Handler monitor) {
  const std::lock_guard lock(mutex_);
  on_control_ = std::move(control);
  on_monitor_ = std::move(monitor);
}

void Pages::close() {
  opener_ = {};
  monitor_.reset();
  control_.reset();
}

}  // namespace tessera::daemon
