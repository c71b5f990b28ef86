#include "daemon/pages.h"

#include "base/error.h"

namespace tessera::daemon {
namespace {

// Writing a large snapshot takes minutes.
const monitor::ServerLimits kControlLimits{.reply_within = 1h};

}  // namespace

Pages::Pages(const settings::MachineConfig& config, const monitor::Handler& both)
    : on_control_(both), on_monitor_(both) {
  control_.emplace(config.control_socket, current(on_control_), kControlLimits);
  try {
    if (config.monitor) monitor_.emplace(*config.monitor, current(on_monitor_));
  } catch (const InputError& error) {
    throw InputError("{}; set `monitor` in {} to another address, or to \"off\"", error.what(),
                     config.file.string());
  }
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
  monitor_.reset();
  control_.reset();
}

}  // namespace tessera::daemon
