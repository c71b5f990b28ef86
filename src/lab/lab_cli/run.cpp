#include "lab_cli/run.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include "base/error.h"
#include "base/log.h"
#include "lab_cli/attacks.h"
#include "lab_cli/client_addresses.h"
#include "lab_cli/gathering.h"
#include "lab_cli/output/console.h"
#include "lab_cli/process.h"
#include "lab_cli/sandbox.h"
#include "lab_cli/stage.h"

namespace tessera::lab {
namespace {

namespace fs = std::filesystem;

// Admission takes a second or two, and about 0.1 ms of a core for each pair of client and relay.
constexpr Duration kAdmissionPatience = 15s;
constexpr Duration kPatiencePerAdmission = 500us;
// More do not help, since the swarm starts its clients one after another.
constexpr unsigned kMostAdmittingCores = 32;
// Relays favour tickets that are this old, and the scenario's clients are admitted long before.
constexpr Duration kSeniority = 1500ms;
// Clients need about this long for the pages of the mempools' backlog. In real time that passes
// while the relays, on their shared cores, calm down.
constexpr Duration kVirtualBacklogWait = 5s;
constexpr Duration kWatchPeriod = 500ms;

void narrate(const scenario::Scenario& scenario, Timeline& timeline) {
  for (const scenario::Event& event : scenario.events) {
    timeline.add(event.when, [&event](Duration at) {
      say_at(at, fmt::format("{}{}: {}", at == event.when.end ? "end of " : "", event.name,
                             event.details));
    });
  }
}

void admit(const scenario::Scenario& scenario, Clients& clients, Relays& relays,
           const swarm::Venue& venue) {
  const Duration patience = kAdmissionPatience + kPatiencePerAdmission * scenario.clients() *
                                                     scenario.relays /
                                                     std::min(venue.cores(), kMostAdmittingCores);
  const size_t waiting = clients.settle(venue.now() + patience, [&] { relays.check_running(); });
  if (waiting == 0) return;
  say(fmt::format(
      "After {} s, {} clients still lack a relay. They are owed every block all the same.",
      patience / 1s, grouped(waiting)));
}

int rehearse(const scenario::Scenario& scenario, const RunOptions& options, Part& part,
             const fs::path& scratch) {
  const Instant began = monotonic_now();
  check::Measurements measured;
  measured.details["clock"] = options.virtual_time ? "virtual" : "real";
  measured.details["links"] = "emulated";
  const auto step = [&](const char* done) {
    measured.details["setup_ms"][done] = (monotonic_now() - began) / 1ms;
  };
  scenario::Plan plan = scenario::draw_plan(scenario);
  say(fmt::format("{}, seed {}: {} relays, {} nodes, {} pools, {} blocks, {:.0f} s{}, on {} cores",
                  scenario.name, scenario.seed, scenario.relays, grouped(scenario.nodes),
                  grouped(scenario.pools), plan.blocks.size(), to_seconds(plan.run.length()),
                  options.virtual_time ? " of virtual time" : "", usable_cores()));
  step("planned");
  const ClientAddresses addresses(plan);
  const std::unique_ptr<Stage> stage = (options.virtual_time ? virtual_stage : real_stage)(
      {plan, options, part, scratch, addresses.prefix_to_as});
  RunClock& clock = stage->clock();
  swarm::Venue& venue = clock.venue();
  Relays& relays = stage->relays();
  const deployment::Deployment& deployment = relays.deployment();
  step("deployed");
  Blocks blocks(plan, deployment.roster->chain);
  step("mined");
  stage->learn_of(blocks);
  relays.start(blocks.prefix());
  if (scenario.silent_servers > 0) relays.wait_until_advertising();
  const auto silent_servers =
      list_silent_servers(scenario, deployment.roster, part.relays(), venue);

  say("The blocks are mined and the relays are starting. Admitting the clients.");
  Clients clients(plan, blocks, clock, part,
                  {deployment.roster, deployment.pool_keys, addresses.by_client,
                   scratch / "clients", options.virtual_time ? 0 : options.swarm_threads});
  step("started");
  admit(scenario, clients, relays, venue);
  step("admitted");
  const Instant earliest_start =
      venue.now() + std::max(plan.anyone_serves() ? scenario::kNeighbourWait : 0s,
                             venue.is_virtual() ? kVirtualBacklogWait : 0s);
  if (plan.anyone_serves()) say("The clients are finding their neighbours.");
  relays.wait_until_calm();
  part.wait_for_all();
  step("calm");
  venue.sleep_until(earliest_start - kSeniority);
  const scenario::Reach reach(plan);
  const scenario::Chains chains = clients.chains(reach);
  scenario::choose_stranded_miners(plan, reach, chains);

  Timeline timeline;
  Attacks attacks(plan, blocks, clock, deployment.roster, part.relays());
  relays.schedule(timeline);
  clients.schedule_faults(timeline);
  attacks.schedule(timeline, clients);
  clients.schedule_blocks(timeline, reach, chains);
  narrate(scenario, timeline);
  relays.notice_crashes(plan.run.begin);
  timeline.repeat({plan.run.begin + kWatchPeriod / 2, plan.run.end}, kWatchPeriod,
                  [&] { relays.notice_crashes(clock.now()); });
  timeline.add(plan.run.begin, [&] { part.take_usage(); });
  clock.set_origin(part.latest(venue.now()) +
                   std::max(kSeniority - plan.run.begin, -timeline.first()));
  stage->start_meters(timeline);
  check::History history{timeline.run(clock, plan.run.end)};

  relays.notice_crashes(plan.run.end);
  step("played");
  const Part::Usage usage = part.take_usage();
  stage->stop_meters(attacks.stop(measured), history, measured);
  OperatorsView operators{relays.findings(), clock.instant(0s), addresses.by_client};
  clients.stop(history, measured);
  measured.details["host"] = {{"cores", usable_cores()},
                              {"serving_threads", relays.threads().serving},
                              {"validation_threads", relays.threads().validation}};
  measured.details["relay_metrics"] = relays.metrics();
  std::ranges::move(relays.stop(), std::back_inserter(history));
  if (part.is_alone())
    return publish_results(options.out, plan, std::move(history), measured, &operators).exit_code;
  return publish_together(part, plan, options.out, scratch,
                          {std::move(history), std::move(measured), std::move(operators), usage});
}

int give_up(const scenario::Scenario& scenario, const RunOptions& options,
            const std::string& reason) {
  log_line("tessera-lab: The run is void: {}.", reason);
  if (options.part.number == 0) publish_failure(options.out, scenario, reason);
  return kExitBadInput;
}

// A second part 0 would wait in vain, and then put a void summary in place of the first's results.
Descriptor reserve_results(const fs::path& out) {
  Descriptor folder(
      checked(open(out.c_str(), O_RDONLY | O_CLOEXEC), "cannot open " + out.string()));
  if (flock(folder.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK)
    throw InputError("part 0 is running already, and writes its results to {}", out.string());
  prepare_results(out);
  return folder;
}

// The hosts meet before the sandbox is made, so their connections are its only way out.
int play_part(const scenario::Scenario& scenario, const RunOptions& options) {
  const trunk::Hosts hosts = read_hosts(options.part);
  fs::create_directories(options.out);
  const Descriptor lock = options.part.number == 0 ? reserve_results(options.out) : Descriptor();
  std::vector<Descriptor> sockets;
  try {
    sockets = meet_hosts(hosts, options.part, scenario);
  } catch (const std::exception& error) {
    return give_up(scenario, options, error.what());
  }
  return run_in_sandbox(options.out, options.keep, Namespaces::own, [&](const fs::path& scratch) {
    // This is the sandbox's first process, so all the others end with it.
    const auto end = [&](const std::string& reason) {
      _exit(run_program("tessera-lab", [&] { return give_up(scenario, options, reason); }));
    };
    Part part(scenario, hosts, options.part.number, std::move(sockets), end);
    try {
      return rehearse(scenario, options, part, scratch);
    } catch (const std::exception& error) {
      part.trunk().abandon(fmt::format("{} failed: {}", hosts.name(part.number()), error.what()));
      return kExitBadInput;
    }
  });
}

}  // namespace

int run_scenario(const scenario::Scenario& scenario, const RunOptions& options) {
  if (!options.part.hosts_file.empty()) return play_part(scenario, options);
  prepare_results(options.out);
  const Namespaces namespaces = options.virtual_time ? Namespaces::none : Namespaces::own;
  return run_in_sandbox(options.out, options.keep, namespaces, [&](const fs::path& scratch) {
    Part whole(scenario);
    return rehearse(scenario, options, whole, scratch);
  });
}

}  // namespace tessera::lab
