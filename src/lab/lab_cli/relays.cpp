#include "lab_cli/relays.h"

#include <fcntl.h>
#include <sys/wait.h>

#include <csignal>
#include <future>
#include <sstream>
#include <thread>

#include "base/error.h"
#include "config/addresses.h"
#include "lab_cli/output/console.h"
#include "lab_cli/process.h"
#include "lab_cli/relay_records.h"
#include "miner/long_chain.h"
#include "monitor/http.h"
#include "slowpath/intake/inventory.h"
#include "transfer/coding/prepared_block.h"

namespace tessera::lab {
namespace {

namespace fs = std::filesystem;
using Disk = scenario::Kill::Disk;
using scenario::Part;

constexpr std::array<std::string_view, 2> kPartNames{"tessera-fast", "tessera-slow"};
constexpr size_t kSlow = 1;
constexpr Duration kPartPatience = 5s;
// For each relay, since all may share one busy core.
constexpr Duration kStartPatience = 10s;
// Checking a backlog takes a whole core, and keeping subscribers a small part of one.
constexpr double kCalmLoad = 0.4;
constexpr Duration kCalmPeriod = 200ms;
constexpr Duration kCalmPatience = 10s;
constexpr size_t kQuotedLogBytes = 1000;

// Clients cost as much as the relays that serve them, and validation comes before either. Relays
// that validate at once on more than their share starve the serving threads. One that replays after
// a restart does so alone, and may use every core, as it would on a machine of its own.
RelayOptions sized(RelayOptions threads, const scenario::Scenario& scenario) {
  const unsigned share = usable_cores() / scenario.relays;
  const bool restarts = !scenario.during<scenario::Kill>().empty();
  if (threads.serving == 0) threads.serving = std::clamp(share / 2, 1U, 4U);
  if (threads.validation == 0)
    threads.validation = restarts ? usable_cores() : std::clamp(share, 1U, 8U);
  return threads;
}

deployment::DeploymentSpec specify(const scenario::Scenario& scenario, RelayOptions threads,
                                   bool has_map) {
  deployment::DeploymentSpec spec{.pools = scenario.pools,
                                  .signed_roster = !scenario.during<scenario::Revoke>().empty()};
  if (scenario.old_blocks + scenario.old_coins > 0) spec.chain = miner::long_chain_params();
  for (uint32_t id = 0; id < scenario.relays; ++id) {
    std::vector<wire::Endpoint> addresses;
    while (addresses.size() < scenario.prefixes_per_relay)
      addresses.push_back(relay_address(id, addresses.size()));
    spec.relays.push_back(
        {addresses,
         {mesh_roster_address(id)},
         monitor_address(id),
         fmt::format("{}mesh_listen = {}\nuplink_mbit = {:f}\nserving_threads = {}\n"
                     "validation_threads = {}\nxdp_interfaces = [{}]\n[lab]\ntrace = "
                     "\"trace.jsonl\"\nallow_no_gate = {}\n",
                     has_map ? "prefix_to_as = \"../pfx2as.txt\"\n" : "",
                     config::to_text({mesh_listen_address(id)}), scenario.relay_uplink_mbit[id],
                     threads.serving, threads.validation, threads.xdp ? "'port'" : "",
                     scenario.during<scenario::Flood>().empty())});
  }
  return spec;
}

void store_prefix(std::span<const ledger::BlockPtr> prefix, const fs::path& folder,
                  const ledger::ChainParams& params) {
  const std::unique_ptr<store::Disk> disk = store::open_directory(folder, store::Syncs::skipped);
  const auto store = [&](std::span<const ledger::BlockPtr> blocks, const store::Options& options) {
    store::Chain chain(*disk, params, options);
    for (const ledger::BlockPtr& block : blocks) {
      const store::Outcome outcome =
          chain.accept(block, slowpath::Inventory::note_for(transfer::PreparedBlock(block).info()));
      if (!outcome.block) throw InputError("cannot store the first blocks: {}", outcome.reason);
    }
  };
  // Only the last block brings an image of the coins, which is done when the call returns.
  store(prefix.first(prefix.size() - 1), {.threads = 1, .checkpoint_blocks = INT32_MAX});
  store(prefix.last(1), {});
}

void replace_folder(const fs::path& folder, const fs::path& with) {
  fs::remove_all(folder);
  fs::copy(with, folder, fs::copy_options::recursive);
}

}  // namespace

Relays::Relays(const scenario::Plan& plan, const Network& network, const fs::path& scratch,
               fs::path logs, RelayOptions threads, std::string_view prefix_to_as)
    : plan_(plan),
      network_(network),
      logs_(std::move(logs)),
      threads_(sized(threads, plan.scenario)),
      deployment_(deployment::create_deployment(
          scratch, specify(plan.scenario, threads_, !prefix_to_as.empty()))),
      relays_(plan.scenario.relays) {
  fs::create_directories(logs_);
  if (!prefix_to_as.empty()) write_file(scratch / "pfx2as.txt", bytes_of_text(prefix_to_as));
  for (uint32_t id = 0; id < relays_.size(); ++id) {
    relays_[id].settings = read_text(deployment_.relay_file(id));
    fs::remove(log_file(id));
  }
}

fs::path Relays::log_file(uint32_t id) const { return logs_ / fmt::format("relay-{}.log", id); }
fs::path Relays::old_disk(uint32_t id) const { return deployment_.relay_dir(id) / "old-data"; }

void Relays::start(const std::vector<ledger::BlockPtr>& prefix) {
  store_prefix(prefix, deployment_.data_dir(0), deployment_.roster->chain);
  for (uint32_t id = 1; id < relays_.size(); ++id) {
    replace_folder(deployment_.data_dir(id), deployment_.data_dir(0));
  }
  // Or a relay's first sync would wait for all of that.
  syncfs(Descriptor(open(deployment_.data_dir(0).c_str(), O_RDONLY | O_CLOEXEC)).get());
  for (uint32_t id = 0; id < relays_.size(); ++id) bring_to(id, {.dead = false});
}

std::optional<std::string> Relays::take_exit(uint32_t id) {
  int status = 0;
  if (relays_[id].condition.dead || waitpid(relays_[id].supervisor, &status, WNOHANG) <= 0)
    return std::nullopt;
  const std::string log = read_text(log_file(id));
  return fmt::format("exited with code {}. Its log, {}, ends:\n{}", exit_code_of(status),
                     log_file(id).string(),
                     log.substr(log.size() - std::min(log.size(), kQuotedLogBytes)));
}

void Relays::check_running() {
  for (uint32_t id = 0; id < relays_.size(); ++id) {
    if (const auto exit = take_exit(id)) throw InputError("relay {} {}", id, *exit);
  }
}

void Relays::notice_crashes(Duration now) {
  const std::vector<ProcessInfo> running = list_processes();
  for (uint32_t id = 0; id < relays_.size(); ++id) {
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

void Relays::record_crash(uint32_t id, Duration at, std::string reason) {
  say_at(at, fmt::format("relay {} crashed: {}", id, reason));
  crashes_.push_back(
      {.kind = check::Record::Kind::crash, .who = id, .at = at, .reason = std::move(reason)});
}

void Relays::wait_until_advertising() {
  const auto advertises = [](const auto& relay) {
    return relay.contains("tessera_relay_advertising");
  };
  const Instant limit = monotonic_now() + kStartPatience * relays_.size();
  while (monotonic_now() < limit && !std::ranges::all_of(metrics(), advertises)) {
    check_running();
    std::this_thread::sleep_for(kCalmPeriod);
  }
}

void Relays::wait_until_calm() const {
  const auto slow_cpu_s = [] {
    double total = 0;
    for (const ProcessInfo& process : list_processes()) {
      if (process.name == kPartNames[kSlow]) total += process.cpu_s;
    }
    return total;
  };
  const double workers = std::min<unsigned>(relays_.size(), usable_cores());
  const Instant limit = monotonic_now() + kCalmPatience;
  for (double before = slow_cpu_s(); monotonic_now() < limit;) {
    std::this_thread::sleep_for(kCalmPeriod);
    const double used = slow_cpu_s() - before;
    if (used < kCalmLoad * workers * to_seconds(kCalmPeriod)) return;
    before += used;
  }
}

void Relays::schedule(Timeline& timeline) {
  for (const scenario::Event& event : plan_.scenario.events) {
    if (event.as<scenario::Revoke>()) {
      timeline.add(event.when.begin, [this, &event] { revoke(event.relays); });
    }
    const auto* kill = event.as<scenario::Kill>();
    if (!kill && !event.as<scenario::Pause>() && !event.as<scenario::Clock>()) continue;
    for (const uint32_t id : scenario::members(event.relays)) {
      if (kill && kill->disk == Disk::old) replace_folder(old_disk(id), deployment_.data_dir(id));
      timeline.add(event.when, [this, id](Duration at) { bring_to(id, condition_at(id, at)); });
      if (!kill || kill->disk == Disk::kept) continue;
      timeline.add(event.when.begin, [this, id, kill] { relays_[id].next_disk = kill->disk; });
    }
  }
}

// The operator reloads those relays and one other. The rest must get the roster from their peers.
void Relays::revoke(scenario::RelaySet stolen) {
  deployment::replace_keys(deployment_, scenario::members(stolen));
  bool other_knows = false;
  for (uint32_t id = 0; id < relays_.size(); ++id) {
    const Condition& condition = relays_[id].condition;
    const bool runs = condition == Condition{.dead = false, .skew_s = condition.skew_s};
    if (scenario::has(stolen, id) ? condition.dead : !runs || std::exchange(other_knows, true))
      continue;
    wait_for_part(id, kSlow, !condition.killed[kSlow]);  // so the supervisor takes signals
    kill(relays_[id].supervisor, SIGHUP);
  }
}

Relays::Condition Relays::condition_at(uint32_t id, Duration at) const {
  Condition condition{.dead = false};
  const auto strike = [](Part part, bool& whole, std::array<bool, 2>& parts) {
    (part == Part::all ? whole : parts[part == Part::slow]) = true;
  };
  for (const scenario::Event& event : plan_.scenario.events) {
    if (!event.when.contains(at) || !scenario::has(event.relays, id)) continue;
    if (const auto* kill = event.as<scenario::Kill>())
      strike(kill->part, condition.dead, condition.killed);
    if (const auto* pause = event.as<scenario::Pause>())
      strike(pause->part, condition.frozen, condition.paused);
    if (const auto* clock = event.as<scenario::Clock>()) condition.skew_s += clock->skew_s;
  }
  return condition;
}

void Relays::bring_to(uint32_t id, const Condition& wanted) {
  Relay& relay = relays_[id];
  Condition before = std::exchange(relay.condition, wanted);
  if (before == wanted) return;
  if (before.skew_s != wanted.skew_s) {
    write_file(
        deployment_.relay_file(id),
        bytes_of_text(fmt::format("{}clock_skew_s = {:f}\n", relay.settings, wanted.skew_s)));
    // A supervisor that was launched a moment ago would die of the signal.
    if (!before.dead && !before.killed[kSlow]) wait_for_part(id, kSlow, true);
    if (!before.dead) kill(relay.supervisor, SIGHUP);
  }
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

// The supervisor would restart a killed part at once, so it is stopped for as long as one is down.
void Relays::apply_part_faults(uint32_t id, const Condition& before, const Condition& wanted) {
  const pid_t supervisor = relays_[id].supervisor;
  const auto any = [](const std::array<bool, 2>& parts) { return parts[0] || parts[1]; };
  if (before.killed[kSlow] && !wanted.killed[kSlow]) swap_disk(id);
  bool supervised = !before.frozen && !any(before.killed);
  for (size_t part = 0; part < kPartNames.size(); ++part) {
    if (!before.killed[part] || wanted.killed[part]) continue;
    kill(supervisor, SIGCONT);
    supervised = true;
  }
  const bool held = wanted.frozen || any(wanted.killed);
  std::array<pid_t, 2> parts{};
  for (size_t part = 0; part < parts.size(); ++part) {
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
pid_t Relays::wait_for_part(uint32_t id, size_t part, bool running) const {
  for (const Instant limit = monotonic_now() + kPartPatience; monotonic_now() < limit;) {
    pid_t found = 0;
    for (const ProcessInfo& process : list_processes()) {
      if (process.group == relays_[id].supervisor && process.name == kPartNames[part])
        found = process.pid;
    }
    if ((found != 0) == running) return found;
    std::this_thread::sleep_for(1ms);
  }
  throw InputError("relay {}'s {} does not {}; see {}", id, kPartNames[part],
                   running ? "start" : "end", log_file(id).string());
}

void Relays::launch(uint32_t id) {
  reap(id);
  swap_disk(id);
  network_.at_relay(id, [&] {
    relays_[id].supervisor = spawn(
        {program("tessera-relay"), "run", "--config", deployment_.relay_file(id)}, log_file(id));
  });
}

// Orphans come to the first process of the sandbox, which is this one.
void Relays::reap(uint32_t id) {
  const pid_t group = std::exchange(relays_[id].supervisor, 0);
  if (group == 0) return;
  kill(-group, SIGKILL);
  while (waitpid(-group, nullptr, 0) > 0) {
  }
}

void Relays::swap_disk(uint32_t id) {
  const Disk disk = std::exchange(relays_[id].next_disk, Disk::kept);
  if (disk == Disk::kept) return;
  if (relays_[id].supervisor != 0) wait_for_part(id, kSlow, false);
  const fs::path data = deployment_.data_dir(id);
  if (disk == Disk::old) {
    replace_folder(data, old_disk(id));
  } else {
    fs::remove_all(data);
    fs::create_directory(data);
  }
}

std::vector<std::map<std::string, double>> Relays::metrics() const {
  std::vector<std::map<std::string, double>> all(relays_.size());
  for (uint32_t id = 0; id < relays_.size(); ++id) {
    const Condition& now = relays_[id].condition;
    if (now.dead || now.frozen || now.killed[kSlow] || now.paused[kSlow]) continue;
    std::istringstream text;
    try {
      text.str(monitor::ask(monitor_address(id), {.target = "/metrics"}, 2s).body);
    } catch (const std::system_error&) {
      continue;
    }
    for (std::string line; std::getline(text, line);) {
      const size_t gap = line.rfind(' ');
      if (line.starts_with('#') || gap == std::string::npos) continue;
      if (const double value = std::stod(line.substr(gap)); value != 0)
        all[id][line.substr(0, gap)] = value;
    }
  }
  return all;
}

check::History Relays::stop(const RunClock& clock) {
  std::vector<std::future<check::History>> parts(relays_.size());
  for (uint32_t id = 0; id < relays_.size(); ++id) {
    parts[id] = std::async(std::launch::async, [&, id] {
      reap(id);
      swap_disk(id);
      return relay_records(settings::load_relay_config(deployment_.relay_file(id)),
                           {.at = clock.instant(0s).time_since_epoch()}, plan_.run.end);
    });
  }
  check::History history = crashes_;
  for (auto& part : parts) std::ranges::move(part.get(), std::back_inserter(history));
  return history;
}

}  // namespace tessera::lab
