#include "supervisor/supervisor.h"

#include <spdlog/spdlog.h>
#include <sys/capability.h>
#include <sys/prctl.h>

#include <csignal>
#include <cstdlib>

#include "base/error.h"
#include "supervisor/child.h"
#include "supervisor/estate.h"

namespace tessera::relay {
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
  for (const int number : {SIGCHLD, SIGHUP, SIGINT, SIGTERM}) sigaddset(&signals, number);
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  // An inherited SIG_IGN would have the kernel reap the children unseen.
  std::signal(SIGCHLD, SIG_DFL);
  return signals;
}

bool reload(config::RelayConfig& running, Estate& estate) {
  try {
    config::RelayConfig next = config::reload_relay_config(running);
    estate.adopt(next);
    running = std::move(next);
    spdlog::info("reloaded: {} relays and {} pools", running.roster->relays.size(),
                 running.roster->pools.size());
    return true;
  } catch (const std::exception& error) {
    ++estate.board().failed_reloads;
    spdlog::error("the reload failed, and the old settings stay: {}", error.what());
    return false;
  }
}

}  // namespace

int supervise(const std::filesystem::path& config_path) {
  const sigset_t signals = block_signals();
  config::RelayConfig config = config::load_relay_config(config_path);
  Estate estate(config);
  drop_privileges();

  setenv(kWillVariable, std::to_string(estate.will_descriptor()).c_str(), 1);
  Child fast("tessera-fast", {}, estate.board().fast_restarts);
  Child slow("tessera-slow", {"--config", config.file}, estate.board().slow_restarts);
  spdlog::info("relay {} listens on {}{}", config.id, wire::to_string(config.listen.front()),
               estate.board().gate_loaded ? ", behind the kernel gate" : "");

  for (int signal = 0; signal != SIGINT && signal != SIGTERM;
       signal = sigtimedwait(&signals, nullptr, &kTick)) {
    if (signal == SIGHUP && reload(config, estate)) slow.signal(SIGHUP);
    if (!fast.tend(monotonic_now()) || !slow.tend(monotonic_now())) return kExitBadInput;
    estate.exchange_with_gate();
  }
  return 0;
}

}  // namespace tessera::relay
