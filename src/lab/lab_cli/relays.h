// The real relay processes of a run, and the faults that strike them.
#pragma once

#include <set>

#include "deployment/deployment.h"
#include "lab_cli/network.h"
#include "lab_cli/timeline.h"
#include "scenario/plan.h"

namespace tessera::lab {

// For each relay. 0 threads: a share of the machine.
struct RelayOptions {
  unsigned serving = 0;
  unsigned validation = 0;
  bool xdp = false;  // The gate also runs in the port's driver.
};

class Relays {
 public:
  // Writes their files into `scratch`, with `prefix_to_as` unless it is empty. The plan and the
  // network must outlive it. Whatever is still running when it is destroyed ends with the sandbox.
  Relays(const scenario::Plan& plan, const Network& network, const std::filesystem::path& scratch,
         std::filesystem::path logs, RelayOptions threads, std::string_view prefix_to_as);

  const deployment::Deployment& deployment() const { return deployment_; }
  const RelayOptions& threads() const { return threads_; }

  // Starts them all, with these blocks on their disks.
  void start(const std::vector<ledger::BlockPtr>& prefix);
  // Throws InputError, with the end of its log, if a relay has exited by itself.
  void check_running();
  // Says and records which processes have ended by themselves since the last call.
  void notice_crashes(Duration now);
  // Waits, for a while, until all of them advertise. Throws as check_running() does.
  void wait_until_advertising();
  // Waits, for a while, until they have checked the transactions that were sent ahead.
  void wait_until_calm() const;
  // Takes the copies for `disk = "old"`, and adds the `kill`, `pause`, `clock` and `revoke` events.
  void schedule(Timeline& timeline);
  // Each relay's Prometheus counters and gauges. Empty for one that does not answer.
  std::vector<std::map<std::string, double>> metrics() const;
  // Ends them all, and returns their crashes, their traces and the contents of their disks.
  check::History stop(const RunClock& clock);

 private:
  // What the events make of a relay at some moment. The arrays are by part: fast, slow.
  struct Condition {
    bool dead = true;  // With its supervisor.
    bool frozen = false;
    std::array<bool, 2> killed{};
    std::array<bool, 2> paused{};
    double skew_s = 0;

    bool operator==(const Condition&) const = default;
  };
  struct Relay {
    Condition condition;
    pid_t supervisor = 0;          // Also its process group.
    std::array<pid_t, 2> parts{};  // As last seen, or 0.
    std::string settings;          // relay.toml, which ends in its [lab] table.
    scenario::Kill::Disk next_disk = scenario::Kill::Disk::kept;
  };

  void revoke(scenario::RelaySet stolen);
  Condition condition_at(uint32_t id, Duration at) const;
  void bring_to(uint32_t id, const Condition& wanted);
  void apply_part_faults(uint32_t id, const Condition& before, const Condition& wanted);
  std::optional<std::string> take_exit(uint32_t id);
  void record_crash(uint32_t id, Duration at, std::string reason);
  void launch(uint32_t id);
  void reap(uint32_t id);
  void swap_disk(uint32_t id);
  pid_t wait_for_part(uint32_t id, size_t part, bool running) const;
  std::filesystem::path log_file(uint32_t id) const;
  std::filesystem::path old_disk(uint32_t id) const;

  const scenario::Plan& plan_;
  const Network& network_;
  std::filesystem::path logs_;
  RelayOptions threads_;
  deployment::Deployment deployment_;
  std::vector<Relay> relays_;
  std::set<pid_t> killed_;  // Processes whose end the scenario explains.
  check::History crashes_;
};

}  // namespace tessera::lab
