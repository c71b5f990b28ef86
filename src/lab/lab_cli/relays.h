// The relays of a run: their files, and the faults that strike them. A subclass runs them, as
// processes or in virtual time.
#pragma once

#include "deployment/deployment.h"
#include "lab_cli/timeline.h"
#include "overview/record.h"
#include "scenario/plan.h"
#include "scenario/relay_condition.h"

namespace tessera::lab {

// For each relay. 0 threads: the subclass chooses.
struct RelayOptions {
  unsigned serving = 0;
  unsigned validation = 0;
  bool xdp = false;       // The gate also runs in the port's driver.
  double fast_cores = 0;  // In virtual time, a fast path's threads share so many. 0: one each.
};

// Where a run has several hosts, each has the files of all relays and follows all their faults.
struct RelayShare {
  scenario::RelaySet here = ~scenario::RelaySet{0};  // It runs only these.
  std::optional<wire::Seed> secret;                  // All keys follow from it.
};

class Relays {
 public:
  virtual ~Relays() = default;

  const deployment::Deployment& deployment() const { return deployment_; }
  const RelayOptions& threads() const { return threads_; }

  // Replaces the roster's file, before they start.
  void adopt_roster(std::string_view text);
  // Starts them all, with these blocks on their disks.
  void start(const std::vector<ledger::BlockPtr>& prefix);
  // Throws InputError, with its last words, if a relay has ended by itself.
  virtual void check_running() = 0;
  // Says and records which processes have ended by themselves since the last call.
  virtual void notice_crashes(Duration now) = 0;
  // Waits, for a while, until all of them advertise. Throws as check_running() does.
  void wait_until_advertising();
  // Waits, for a while, until they have checked the transactions that were sent ahead.
  void wait_until_calm() const;
  // Takes the copies for `disk = "old"`, and adds the `kill`, `pause`, `clock` and `revoke` events.
  void schedule(Timeline& timeline);
  // Each relay's Prometheus counters and gauges. Empty for one that does not answer.
  std::vector<std::map<std::string, double>> metrics() const;
  // What each would tell its operator. Nothing for one that does not answer.
  std::vector<std::optional<overview::Record>> findings() const;
  // Ends them all, and returns their crashes, their traces and the contents of their disks.
  check::History stop();

 protected:
  using Condition = scenario::RelayCondition;

  // Writes their files into `scratch`, with `prefix_to_as` unless it is empty. The plan and the
  // clock must outlive it.
  Relays(const scenario::Plan& plan, const RunClock& clock, const std::filesystem::path& scratch,
         RelayOptions threads, std::string_view prefix_to_as, const RelayShare& share = {});

  // The disks have been filled.
  virtual void prepare_start() {}
  // Here and in end(), `id` is of any machine, as the scenario numbers them, on this host.
  // Starts, kills, pauses and resumes its processes. Before a slow path starts, call swap_disk().
  virtual void change(uint32_t id, Condition before, const Condition& wanted) = 0;
  // Has a relay that is not dead read its files again.
  virtual void reload(uint32_t id, const Condition& condition) = 0;
  // Processor seconds of the slow paths so far, over the number of them that can run at once.
  virtual double slow_path_load() const = 0;
  // Both are empty if it does not answer.
  virtual std::string metrics_page(uint32_t id) const = 0;
  virtual Bytes findings_page(uint32_t id) const = 0;
  // Ends one, and returns its crashes and its trace. It is called for all of them at once.
  virtual check::History end(uint32_t id) = 0;

  const RunClock& clock() const { return clock_; }
  const Condition& condition(uint32_t id) const { return conditions_[id]; }
  const scenario::Scenario& scenario() const { return plan_.scenario; }
  bool is_here(uint32_t id) const { return scenario::has(here_, scenario().relay_of(id)); }
  unsigned count_here() const { return std::popcount(here_); }
  // Whether a `kill` has ordered another disk for it.
  bool awaits_disk(uint32_t id) const;
  // Puts that in, if any. Its slow path must have ended.
  void swap_disk(uint32_t id);

 private:
  struct Relay {
    std::string settings;  // relay.toml, which ends in its [lab] table.
    scenario::Kill::Disk next_disk = scenario::Kill::Disk::kept;
  };

  void revoke(scenario::RelaySet stolen);
  void bring_to(uint32_t id, const Condition& wanted);
  std::filesystem::path old_disk(uint32_t id) const;

  const scenario::Plan& plan_;
  const RunClock& clock_;
  scenario::RelaySet here_;
  RelayOptions threads_;
  deployment::Deployment deployment_;
  std::vector<Relay> relays_;
  std::vector<Condition> conditions_;  // by machine
};

}  // namespace tessera::lab
