// A run in virtual time: the relays are machines of a simulation.
#include <sys/resource.h>

#include "base/error.h"
#include "lab_cli/front_files.h"
#include "lab_cli/meters.h"
#include "lab_cli/output/console.h"
#include "lab_cli/process.h"
#include "lab_cli/stage.h"
#include "virtual_time/relay/relay_site.h"
#include "virtual_time/simulation.h"

namespace tessera::lab {
namespace {

using virtual_time::BusyTimes;
using virtual_time::RelayMachine;

// A shorter link is lengthened to this, which is how long a datagram waits on average for the real
// swarm's next tick.
constexpr Duration kShortestLink = swarm::kTick / 2;
// Attackers are the least delay away from the relays, and must stay nearer than anyone on a map.
constexpr Duration kLongestLeastDelay = 1ms;
// What the real lab gives each of eight relays on 32 cores, and one that replays after a restart.
constexpr unsigned kServingThreads = 2;
constexpr unsigned kValidationThreads = 4;
constexpr unsigned kReplayThreads = 32;

Duration least_delay(const scenario::Plan& plan) {
  Duration rtt = 2 * kLongestLeastDelay;
  const bool neighbours = plan.anyone_serves();
  for (const scenario::PlannedClient& client : plan.clients) {
    rtt = std::min(rtt, std::ranges::min(client.rtt));
    if (neighbours) rtt = std::min(rtt, 2 * client.access);
  }
  for (uint32_t a = 0; a < plan.scenario.relays; ++a) {
    for (uint32_t b = 0; b < a; ++b) rtt = std::min(rtt, plan.mesh[a][b].rtt);
  }
  return std::max(rtt / 2, kShortestLink);
}

RelayOptions sized(RelayOptions threads) {
  if (threads.xdp) throw InputError("--xdp needs a kernel, so it cannot go with --virtual");
  if (threads.serving == 0) threads.serving = kServingThreads;
  if (threads.validation == 0) threads.validation = kValidationThreads;
  return threads;
}

double rounded_s(Duration time) { return std::round(to_seconds(time) * 100) / 100; }

class VirtualRelays final : public Relays {
 public:
  VirtualRelays(const Stage::Setup& setup, virtual_time::Engine& engine, const RunClock& clock)
      : Relays(setup.plan, clock, setup.scratch, sized(setup.options.relays), setup.prefix_to_as) {
    const auto bytes_of = [this](const ledger::Hash& block) {
      const auto found = block_bytes_.find(block);
      return found != block_bytes_.end() ? found->second : 0;
    };
    const unsigned asked = setup.options.relays.validation;
    const auto signatures = std::make_shared<store::SignatureCache>();
    const scenario::Scenario& scenario = setup.plan.scenario;
    std::vector<virtual_time::RelaySite*> sites(scenario.relays);
    for (auto& site : sites) site = &engine.add<virtual_time::RelaySite>();
    for (uint32_t machine = 0; machine < scenario.machines(); ++machine) {
      const uint32_t id = scenario.relay_of(machine);
      relays_.push_back(
          {&sites[id]->add({setup.plan, id, deployment().roster, front_addresses(scenario, machine),
                            machine == id ? deployment().relay_file(id)
                                          : front_file(scenario, deployment(), machine),
                            [&clock](Instant time) { return clock.at(time); }, bytes_of, signatures,
                            asked > 0 ? asked : kReplayThreads, setup.options.relays.fast_cores})});
    }
  }
  // Their files are about to go.
  ~VirtualRelays() override {
    for (const Relay& relay : relays_) relay.machine->strike({});
  }

  void learn_of(const ledger::Hash& block, size_t bytes) { block_bytes_[block] = bytes; }
  std::vector<const RelayMachine*> machines() const {
    std::vector<const RelayMachine*> all(relays_.size());
    std::ranges::transform(relays_, all.begin(), &Relay::machine);
    return all;
  }

  void check_running() override {
    collect([](const check::Record& crash) {
      throw InputError("relay {} failed: {}", crash.who, crash.reason);
    });
  }
  void notice_crashes(Duration now) override {
    collect([now](const check::Record& crash) {
      say_at(now, fmt::format("relay {} crashed: {}", crash.who, crash.reason));
    });
  }

 private:
  struct Relay {
    RelayMachine* machine = nullptr;
    check::History history;
  };

  void collect(const std::function<void(const check::Record&)>& on_crash) {
    for (Relay& relay : relays_) {
      for (check::Record& record : relay.machine->take_history()) {
        if (record.kind == check::Record::Kind::crash) on_crash(record);
        relay.history.push_back(std::move(record));
      }
    }
  }

  void change(uint32_t id, Condition before, const Condition& wanted) override {
    relays_[id].machine->strike(wanted);
    if (before.lacks_slow_path() && !wanted.lacks_slow_path()) swap_disk(id);
    relays_[id].machine->restore(wanted);
  }
  void reload(uint32_t id, const Condition& /*condition*/) override {
    relays_[id].machine->reload();
  }

  double slow_path_load() const override {
    Duration busy{};
    for (const Relay& relay : relays_) {
      for (const auto& [threads, time] : relay.machine->busy()) {
        if (threads.starts_with("slow")) busy += time;
      }
    }
    return to_seconds(busy) / scenario().relays;
  }
  std::string metrics_page(uint32_t id) const override { return relays_[id].machine->metrics(); }
  Bytes findings_page(uint32_t id) const override { return relays_[id].machine->findings(); }

  check::History end(uint32_t id) override {
    Relay& relay = relays_[id];
    relay.machine->strike({});
    std::ranges::move(relay.machine->take_history(), std::back_inserter(relay.history));
    for (check::Record& record : relay.history) record.at = clock().at(Instant(record.at));
    return std::move(relay.history);
  }

  std::vector<Relay> relays_;
  std::unordered_map<ledger::Hash, size_t> block_bytes_;
};

class VirtualStage final : public Stage {
 public:
  explicit VirtualStage(const Setup& setup)
      : plan_(setup.plan),
        simulation_(least_delay(plan_),
                    setup.options.swarm_threads > 0 ? setup.options.swarm_threads : usable_cores()),
        clock_(simulation_),
        relays_(setup, simulation_.engine(), clock_) {}

  RunClock& clock() override { return clock_; }
  Relays& relays() override { return relays_; }

  void learn_of(const Blocks& blocks) override {
    for (const ledger::BlockPtr& block : blocks.prefix())
      relays_.learn_of(block->hash(), block->bytes().size());
    for (size_t index = 0; index < plan_.blocks.size(); ++index)
      relays_.learn_of(blocks.planned(index).hash, blocks.planned(index).bytes.size());
  }

  void start_meters(Timeline& timeline) override {
    timeline.add(plan_.run.begin, [this] {
      for (const RelayMachine* machine : relays_.machines())
        busy_before_.push_back(machine->busy());
    });
  }

  // Every datagram of a flood is played, and none is lost on its way.
  void stop_meters(uint64_t flood_sent, check::History& /*history*/,
                   check::Measurements& measured) override {
    measure_flood(plan_, scenario::all_of(plan_.scenario.relays), flood_sent, 1, measured);
    check::Json& details = measured.details["virtual"];
    details["least_delay_us"] = simulation_.least_delay() / 1us;
    for (size_t id = 0; const RelayMachine* machine : relays_.machines()) {
      check::Json busy;
      for (const auto& [threads, time] : machine->busy())
        busy[threads] = rounded_s(time - busy_before_[id][threads]);
      details["relay_busy_s"].push_back(std::move(busy));
      details["relay_kernel_drops"].push_back(machine->kernel_drops());
      ++id;
    }
    rusage used{};
    checked(getrusage(RUSAGE_SELF, &used), "reading the processor time");
    measured.details["resident_bytes"]["tessera-lab"] = used.ru_maxrss * 1024;
    measured.details["cpu_s"]["tessera-lab"] = used.ru_utime.tv_sec + used.ru_stime.tv_sec;
  }

 private:
  const scenario::Plan& plan_;
  virtual_time::Simulation simulation_;
  RunClock clock_;
  VirtualRelays relays_;
  std::vector<BusyTimes> busy_before_;
};

}  // namespace

std::unique_ptr<Stage> virtual_stage(const Stage::Setup& setup) {
  return std::make_unique<VirtualStage>(setup);
}

}  // namespace tessera::lab
