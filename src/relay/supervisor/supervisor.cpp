#include "supervisor/supervisor.h"

#include <spdlog/spdlog.h>
#include <sys/capability.h>
#include <sys/prctl.h>

#include <csignal>
#include <cstdlib>
#include <future>

#include "base/error.h"
#include "settings/shared_file.h"
#include "supervisor/child.h"
#include "supervisor/resources.h"
#include "wire/roster_choice.h"

namespace tessera::supervisor {
namespace {

constexpr timespec kTick{.tv_sec = 0, .tv_nsec = kTendingPeriod.count()};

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
  return signals;
}

// What a relay and a front on its own machine both run.
struct FrontChildren {
  explicit FrontChildren(SharedState& shared)
      : fast("tessera-fast", {}, shared.fast_restarts),
        rest("tessera-front", {}, shared.front_restarts) {}
  bool tend() { return fast.tend(monotonic_now()) && rest.tend(monotonic_now()); }

  Child fast;
  Child rest;
};

void settle(const Resources& resources, std::string_view who) {
  drop_privileges();
  // Only now: the log's thread would have kept the privileges.
  if (!resources.no_gate_because().empty()) {
    spdlog::warn("running without the kernel gate, so a flood would delay clients: {}",
                 resources.no_gate_because());
  }
  setenv(kDescriptorsVariable, std::to_string(resources.descriptors_file()).c_str(), 1);
  spdlog::info("{} listens on {}{}", who, wire::to_string(resources.ports().clients.front()),
               resources.shared().gate_loaded ? ", behind the kernel gate" : "");
  spdlog::info("uplink: {}", resources.ports().uplink);
}

// Logs what a reload has done, and returns it in words for whoever asked.
std::string report(const settings::RelayConfig& former, const settings::RelayConfig& running) {
  const wire::Roster& roster = *running.roster;
  spdlog::info("reloaded: {} relays and {} pools, serial {}", roster.relays.size(),
               roster.pools.size(), roster.serial());
  std::string words = fmt::format("Reloaded. Relays: {}, pools: {}.\n{}", roster.relays.size(),
                                  roster.pools.size(), settings::describe_edition(running));
  for (const std::string& warning : running.warnings) {
    spdlog::warn("{}", warning);
    words += fmt::format("warning: {}\n", warning);
  }
  const auto tell_extra_keys = [&](const wire::Roster& a, const wire::Roster& b, const char* verb) {
    const auto others = wire::owners_of(b);
    for (const auto& [key, owner] : wire::owners_of(a)) {
      if (others.contains(key)) continue;
      const std::string line = fmt::format("{} the key {} of {}", verb, to_hex(key.bytes), owner);
      spdlog::info("{}", line);
      words += line + "\n";
    }
  };
  tell_extra_keys(*former.roster, roster, "removed");
  tell_extra_keys(roster, *former.roster, "added");
  return words;
}

// A move that cannot be made refuses the reload that asks for it. It must not hold back the keys of
// an edition or of a later reload, each of which tries it again. Returns whether the relay moves.
bool adopt(settings::RelayConfig& next, bool asks_for_move, Resources& resources) {
  const bool moves = !resources.listens_as(next);
  try {
    resources.adopt(next, moves);
    return moves;
  } catch (const std::exception& error) {
    if (asks_for_move || !moves) throw;
    resources.adopt(next, false);
    ++resources.shared().failed_reloads;
    next.warnings.push_back(fmt::format(
        "the relay stays at its former addresses until it is restarted: {}", error.what()));
    return false;
  }
}

// SIGUSR1 comes from the slow path, which has been given a newer edition. No file is read for it,
// so that none can stand in the way of a revocation.
bool reload(int signal, settings::RelayConfig& running, const Judge& judge, Resources& resources,
            FrontChildren& front) {
  Reloads& reloads = resources.shared().reloads;
  const uint64_t asked = reloads.asked;
  const bool from_files = signal == SIGHUP;
  try {
    settings::RelayConfig next =
        from_files
            ? settings::reload_relay_config(running)
            : settings::with_editions(running, settings::read_shared(resources.editions_file()));
    if (from_files) judge(next, &running);
    if (adopt(next, from_files && !next.listens_as(running), resources)) {
      spdlog::info("moving to {}; its processes start again", to_string(next.listen.front()));
      // The slow path ends by itself, once it has answered the operator.
      front.fast.restart();
      front.rest.restart();
    }
    std::swap(running, next);
    const std::string words = report(next, running);
    if (from_files) reloads.applied.set(asked, words);
    return true;
  } catch (const std::exception& error) {
    ++resources.shared().failed_reloads;
    spdlog::error("the reload failed, and the old settings stay: {}", error.what());
    if (from_files)
      reloads.refused.set(asked, fmt::format("the reload was refused: {}", error.what()));
    return false;
  }
}

}  // namespace

int supervise(const std::filesystem::path& config_path, const Judge& judge) {
  const sigset_t signals = block_signals();
  settings::RelayConfig config = settings::load_relay_config(config_path);
  judge(config, nullptr);
  Resources resources(config);
  FrontChildren front(resources.shared());
  Child slow("tessera-slow", {"--config", config.file}, resources.shared().slow_restarts);
  settle(resources, fmt::format("relay {}", config.id));
  for (const std::string& warning : config.warnings) spdlog::warn("{}", warning);

  bool sound = true;
  const auto tend = [&] {
    sound = sound && front.tend() && slow.tend(monotonic_now());
    resources.exchange_with_gate();
  };
  // A large AS map takes seconds to read, for which neither a dead child nor the gate may wait.
  const Judge judge_aside = [&](const settings::RelayConfig& next,
                                const settings::RelayConfig* running) {
    std::future<void> verdict = std::async(std::launch::async, judge, std::cref(next), running);
    while (verdict.wait_for(Duration(kTick.tv_nsec)) != std::future_status::ready) tend();
    verdict.get();
  };
  for (int signal = 0; signal != SIGINT && signal != SIGTERM;
       signal = sigtimedwait(&signals, nullptr, &kTick)) {
    const bool reloads = signal == SIGHUP || signal == SIGUSR1;
    if (reloads && reload(signal, config, judge_aside, resources, front)) slow.signal(SIGHUP);
    tend();
    if (!sound) return kExitBadInput;
  }
  return 0;
}

int supervise(const settings::FrontConfig& config) {
  const sigset_t signals = block_signals();
  Resources resources(config);
  FrontChildren front(resources.shared());
  settle(resources, "the front");
  for (int signal = 0; signal != SIGINT && signal != SIGTERM;
       signal = sigtimedwait(&signals, nullptr, &kTick)) {
    if (!front.tend()) return kExitBadInput;
    resources.exchange_with_gate();
  }
  return 0;
}

}  // namespace tessera::supervisor
