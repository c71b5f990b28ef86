#include "supervisor/supervisor.h"

#include <spdlog/spdlog.h>
#include <sys/capability.h>
#include <sys/prctl.h>

#include <csignal>
#include <cstdlib>

#include "base/error.h"
#include "supervisor/child.h"
#include "supervisor/resources.h"

namespace tessera::supervisor {
namespace {

constexpr timespec kTick{.tv_sec = 0, .tv_nsec = Duration(100ms).count()};

// For good: with no_new_privs, not even root regains a capability by running a program.
void drop_privileges() {
  checked(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), "giving up privileges");
  const std::unique_ptr<_cap_struct, decltype(&cap_free)> none(cap_init(), cap_free);
  checked(cap_set_proc(none.get()), "giving up capabilities");
}

sigset_t block_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGCHLD, SIGHUP, SIGINT, SIGTERM, SIGUSR1}) sigaddset(&signals, number);
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  // An inherited SIG_IGN would have the kernel reap the children unseen.
  std::signal(SIGCHLD, SIG_DFL);
  return signals;
}

bool reload(int signal, settings::RelayConfig& running, Resources& resources, const Child& fast) {
  try {
    settings::RelayConfig next = signal == SIGHUP ? settings::reload_relay_config(running)
                                                  : settings::reload_kept_roster(running);
    const bool moves = !next.listens_as(running);
    resources.adopt(next, moves);
    if (moves) {
      spdlog::info("moving to {}; both paths start again", to_string(next.listen.front()));
      fast.signal(SIGTERM);  // The slow path ends by itself, once it has answered the operator.
    }
    running = std::move(next);
    spdlog::info("reloaded: {} relays and {} pools, serial {}", running.roster->relays.size(),
                 running.roster->pools.size(), running.roster->serial());
    return true;
  } catch (const std::exception& error) {
    ++resources.shared().failed_reloads;
    spdlog::error("the reload failed, and the old settings stay: {}", error.what());
    return false;
  }
}

}  // namespace

int supervise(const std::filesystem::path& config_path) {
  const sigset_t signals = block_signals();
  settings::RelayConfig config = settings::load_relay_config(config_path);
  Resources resources(config);
  drop_privileges();
  // Only now: the log's thread would have kept the privileges.
  if (!resources.no_gate_because().empty()) {
    spdlog::warn("running without the kernel gate, so a flood would delay clients: {}",
                 resources.no_gate_because());
  }

  setenv(kDescriptorsVariable, std::to_string(resources.descriptors_file()).c_str(), 1);
  Child fast("tessera-fast", {}, resources.shared().fast_restarts);
  Child slow("tessera-slow", {"--config", config.file}, resources.shared().slow_restarts);
  spdlog::info("relay {} listens on {}{}", config.id,
               wire::to_string(resources.ports().clients.front()),
               resources.shared().gate_loaded ? ", behind the kernel gate" : "");
  spdlog::info("uplink: {}", resources.ports().uplink);

  for (int signal = 0; signal != SIGINT && signal != SIGTERM;
       signal = sigtimedwait(&signals, nullptr, &kTick)) {
    const bool reloads = signal == SIGHUP || signal == SIGUSR1;
    if (reloads && reload(signal, config, resources, fast)) slow.signal(SIGHUP);
    if (!fast.tend(monotonic_now()) || !slow.tend(monotonic_now())) return kExitBadInput;
    resources.exchange_with_gate();
  }
  return 0;
}

}  // namespace tessera::supervisor
