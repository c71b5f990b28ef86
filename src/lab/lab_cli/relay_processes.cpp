#include "lab_cli/relay_processes.h"

#include <fcntl.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "base/error.h"
#include "daemon/overview_desk.h"
#include "lab_cli/front_files.h"
#include "lab_cli/output/console.h"
#include "lab_cli/process.h"
#include "lab_cli/relay_records.h"
#include "monitor/http.h"

namespace tessera::lab {
namespace {

namespace fs = std::filesystem;

constexpr std::array<std::string_view, scenario::kParts> kPartNames{"tessera-fast", "tessera-slow",
                                                                    "tessera-front"};
constexpr size_t kSlow = scenario::kSlowPart;
constexpr Duration kPartPatience = 5s;
constexpr size_t kQuotedLogBytes = 1000;

// Clients cost as much as the relays that serve them, and validation comes before either. Relays
// that validate at once on more than their share starve the serving threads. One that replays after
// a restart does so alone, and may use every core, as it would on a machine of its own.
RelayOptions sized(RelayOptions threads, const scenario::Scenario& scenario,
                   scenario::RelaySet here) {
  const unsigned share = usable_cores() / std::max(1, std::popcount(here));
  const bool restarts = !scenario.during<scenario::Kill>().empty();
  if (threads.serving == 0)
    threads.serving = std::clamp(share / 2 / scenario.fronts_per_relay, 1U, 4U);
  if (threads.validation == 0)
    threads.validation = restarts ? usable_cores() : std::clamp(share, 1U, 8U);
  return threads;
}

std::string machine_name(const scenario::Scenario& scenario, uint32_t machine) {
  const uint32_t front = scenario.front_of(machine);
  return std::to_string(scenario.relay_of(machine)) +
         (front > 0 ? fmt::format("-front-{}", front) : "");
}

}  // namespace

std::string log_name(const scenario::Scenario& scenario, uint32_t machine) {
  return fmt::format("relay-{}.log", machine_name(scenario, machine));
}

RelayProcesses::RelayProcesses(const scenario::Plan& plan, const Network& network,
                               const RunClock& clock, const fs::path& scratch, fs::path logs,
                               RelayOptions threads, std::string_view prefix_to_as,
                               const RelayShare& share)
    : Relays(plan, clock, scratch, sized(threads, plan.scenario, share.here), prefix_to_as, share),
      network_(network),
      logs_(std::move(logs)),
      relays_(plan.scenario.machines()) {
  fs::create_directories(logs_);
  for (uint32_t id = 0; id < relays_.size(); ++id) {
    if (is_here(id)) fs::remove(log_file(id));
  }
}

std::string RelayProcesses::name(uint32_t id) const { return machine_name(scenario(), id); }

fs::path RelayProcesses::log_file(uint32_t id) const { return logs_ / log_name(scenario(), id); }

// Or a relay's first sync would wait for all that was copied.
void RelayProcesses::prepare_start() {
  syncfs(Descriptor(open(deployment().data_dir(0).c_str(), O_RDONLY | O_CLOEXEC)).get());
}

std::optional<std::string> RelayProcesses::take_exit(uint32_t id) {
  int status = 0;
  if (!is_here(id) || condition(id).dead || waitpid(relays_[id].supervisor, &status, WNOHANG) <= 0)
    return std::nullopt;
  const std::string log = read_text(log_file(id));
  return fmt::format("exited with code {}. Its log, {}, ends:\n{}", exit_code_of(status),
                     log_file(id).string(),
                     log.substr(log.size() - std::min(log.size(), kQuotedLogBytes)));
}

void RelayProcesses::check_running() {
  for (uint32_t id = 0; id < relays_.size(); ++id) {
    if (const auto exit = take_exit(id)) throw InputError("relay {} {}", name(id), *exit);
  }
}

void RelayProcesses::notice_crashes(Duration now) {
  const std::vector<ProcessInfo> running = list_processes();
  for (uint32_t id = 0; id < relays_.size(); ++id) {
    if (!is_here(id)) continue;
    Relay& relay = relays_[id];
    if (auto exit = take_exit(id)) record_crash(id, now, "tessera-relay " + *exit);
    for (size_t part = 0; part < kPartNames.size(); ++part) {
      pid_t found = 0;
      for (const ProcessInfo& process : running) {
        if (process.group == relay.supervisor && process.name == kPartNames[part])
          found = process.pid;
      }
      const pid_t before = std::exchange(relay.parts[part], killed_.contains(found) ? 0 : found);
      if (before != 0 && before != found && !killed_.contains(before)) {
        record_crash(id, now,
                     fmt::format("{} ended; see {}", kPartNames[part], log_file(id).string()));
      }
    }
  }
}

void RelayProcesses::record_crash(uint32_t id, Duration at, std::string reason) {
  say_at(at, fmt::format("relay {} crashed: {}", name(id), reason));
  relays_[id].crashes.push_back({.kind = check::Record::Kind::crash,
                                 .who = scenario().relay_of(id),
                                 .at = at,
                                 .reason = std::move(reason)});
}

double RelayProcesses::slow_path_load() const {
  double cpu_s = 0;
  for (const ProcessInfo& process : list_processes()) {
    if (process.name == kPartNames[kSlow]) cpu_s += process.cpu_s;
  }
  return cpu_s / std::clamp(count_here(), 1U, usable_cores());
}

// A supervisor that was launched a moment ago would die of the signal.
void RelayProcesses::reload(uint32_t id, const Condition& condition) {
  if (!condition.killed[kSlow]) wait_for_part(id, kSlow, true);
  kill(relays_[id].supervisor, SIGHUP);
}

void RelayProcesses::change(uint32_t id, Condition before, const Condition& wanted) {
  const Relay& relay = relays_[id];
  if (before.feed_cut != wanted.feed_cut) Network::cut_feed(id, wanted.feed_cut);
  if (wanted.dead) {
    for (const ProcessInfo& process : list_processes()) {
      if (process.group == relay.supervisor) killed_.insert(process.pid);
    }
    if (!before.dead) kill(-relay.supervisor, SIGKILL);
    return;
  }
  if (before.dead) {
    launch(id);
    before = {};
  }
  apply_part_faults(id, before, wanted);
}

void RelayProcesses::apply_part_faults(uint32_t id, const Condition& before,
                                       const Condition& wanted) {
  const pid_t supervisor = relays_[id].supervisor;
  if (before.killed[kSlow] && !wanted.killed[kSlow] && awaits_disk(id)) {
    wait_for_part(id, kSlow, false);
    swap_disk(id);
  }
  bool supervised = !before.holds_supervisor();
  for (size_t part = 0; part < kPartNames.size(); ++part) {
    if (!before.killed[part] || wanted.killed[part]) continue;
    kill(supervisor, SIGCONT);
    supervised = true;
  }
  const bool held = wanted.holds_supervisor();
  std::array<pid_t, scenario::kParts> parts{};
  for (size_t part = 0; part < parts.size(); ++part) {
    if (part == kSlow && scenario().front_of(id) > 0) continue;
    const bool struck = held || wanted.paused[part];
    const bool resumes = (before.frozen || before.paused[part]) && !before.killed[part];
    if ((struck || resumes) && (supervised || !before.killed[part]))
      parts[part] = wait_for_part(id, part, true);
  }
  kill(supervisor, held ? SIGSTOP : SIGCONT);
  for (size_t part = 0; part < parts.size(); ++part) {
    if (parts[part] == 0) continue;
    const bool paused = wanted.frozen || wanted.paused[part];
    // The supervisor may end a part that does not respond.
    if (wanted.killed[part] || paused) killed_.insert(parts[part]);
    kill(parts[part], wanted.killed[part] ? SIGKILL : paused ? SIGSTOP : SIGCONT);
  }
}

// Waits until the part is running, and returns its process; or until it is not.
pid_t RelayProcesses::wait_for_part(uint32_t id, size_t part, bool running) const {
  for (const Instant limit = monotonic_now() + kPartPatience; monotonic_now() < limit;) {
    pid_t found = 0;
    for (const ProcessInfo& process : list_processes()) {
      if (process.group == relays_[id].supervisor && process.name == kPartNames[part])
        found = process.pid;
    }
    if ((found != 0) == running) return found;
    std::this_thread::sleep_for(1ms);
  }
  throw InputError("relay {}'s {} does not {}; see {}", name(id), kPartNames[part],
                   running ? "start" : "end", log_file(id).string());
}

void RelayProcesses::launch(uint32_t id) {
  reap(id);
  swap_disk(id);
  const bool front = scenario().front_of(id) > 0;
  const fs::path file =
      front ? front_file(scenario(), deployment(), id) : deployment().relay_file(id);
  network_.at_machine(id, [&] {
    relays_[id].supervisor =
        spawn({program("tessera-relay"), front ? "front" : "run", "--config", file}, log_file(id));
  });
}

// Orphans come to the first process of the sandbox, which is this one.
void RelayProcesses::reap(uint32_t id) {
  const pid_t group = std::exchange(relays_[id].supervisor, 0);
  if (group == 0) return;
  kill(-group, SIGKILL);
  while (waitpid(-group, nullptr, 0) > 0) {
  }
}

std::string RelayProcesses::metrics_page(uint32_t id) const {
  try {
    return monitor::ask(monitor_address(id), {.target = "/metrics"}, 2s).body;
  } catch (const std::system_error&) {
    return {};
  }
}

Bytes RelayProcesses::findings_page(uint32_t id) const {
  try {
    const std::string body = monitor::ask(settings::control_socket_of(deployment().relay_file(id)),
                                          {.target = std::string(daemon::kFindingsPage)}, 2s)
                                 .body;
    return {body.begin(), body.end()};
  } catch (const std::system_error&) {
    return {};
  }
}

check::History RelayProcesses::end(uint32_t id) {
  reap(id);
  check::History history = std::move(relays_[id].crashes);
  if (scenario().front_of(id) > 0) return history;
  read_trace(settings::load_relay_config(deployment().relay_file(id)), clock().instant(0s),
             history);
  return history;
}

}  // namespace tessera::lab
