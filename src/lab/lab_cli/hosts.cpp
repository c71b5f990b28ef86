#include "lab_cli/hosts.h"

#include <sys/wait.h>

#include "base/error.h"
#include "base/files.h"
#include "config/key_file.h"
#include "config/roster_file.h"
#include "deployment/deployment.h"
#include "lab_cli/clients.h"
#include "lab_cli/output/console.h"
#include "lab_cli/output/results.h"
#include "lab_cli/process.h"
#include "lab_cli/relay_records.h"
#include "lab_cli/sandbox.h"

namespace tessera::lab {
namespace {

namespace fs = std::filesystem;

// Admission must be over this long before the run, so that transactions can be sent ahead.
constexpr Duration kLeadTime = 2s;
constexpr int kExitNotSaved = 3;

Duration wall_clock() { return std::chrono::system_clock::now().time_since_epoch(); }

ClientOptions read_setting(const scenario::Scenario& scenario, const HostOptions& options) {
  for (const scenario::Event& event : scenario.events) {
    if (event.as<scenario::Flood>() || event.as<scenario::Greedy>() ||
        event.as<scenario::Poison>() || event.as<scenario::Revoke>()) {
      throw InputError("a {} event needs `tessera-lab run`: attacks stay in its sandbox",
                       event.name);
    }
  }
  if (scenario.silent_servers > 0)
    throw InputError("silent_servers needs `tessera-lab run`: attacks stay in its sandbox");
  ClientOptions clients{.roster = config::load_roster(options.roster),
                        .host = wire::parse_endpoint(options.bind)};
  if (!clients.host)
    throw InputError("--bind must be an address of this host, not \"{}\"", options.bind);
  bool numbered = clients.roster->relays.size() == scenario.relays;
  for (uint32_t id = 0; numbered && id < scenario.relays; ++id)
    numbered = clients.roster->relays[id].id == id;
  if (!numbered) {
    throw InputError("{} must list relays 0 to {} in order, as the scenario has {}",
                     options.roster.string(), scenario.relays - 1, scenario.relays);
  }
  return clients;
}

void submit_prefix(const Blocks& blocks, const scenario::Scenario& scenario,
                   const HostOptions& options, const fs::path& scratch) {
  std::vector<std::string> command{
      program("tessera-client"), "submit",    "--roster", options.roster, "--key",
      options.keys / "pool.key", "--timeout", "10"};
  for (const ledger::BlockPtr& block : blocks.prefix()) {
    command.push_back(scratch / (block->hash().hex() + ".raw"));
    write_file(command.back(), block->bytes());
  }
  int status = 0;
  waitpid(spawn(command, scratch / "submit.log"), &status, 0);
  // A lone relay takes blocks, but cannot make them saved.
  if (status == 0 || (exit_code_of(status) == kExitNotSaved && scenario.relays == 1)) return;
  throw InputError("the relays did not save the chain's first blocks:\n{}",
                   read_text(scratch / "submit.log"));
}

int run_clients(const scenario::Scenario& scenario, const HostOptions& options,
                ClientOptions setting) {
  RunClock clock;
  clock.set_origin(monotonic_now() + from_seconds(options.start_s) - wall_clock());
  const scenario::Plan plan = scenario::draw_plan(scenario);
  if (plan.anyone_serves() && !plan.hijacks.empty()) {
    throw InputError(
        "a hijack among serving clients needs `tessera-lab run`: a swarm cannot tell who its "
        "neighbours on other hosts are");
  }
  const Instant admitted_by = clock.instant(
      std::min(plan.run.begin, plan.blocks[0].arrivals.begin + scenario::kSendAheadLead) -
      kLeadTime);
  // A client's first relay is enough to find neighbours, so its last may admit it meanwhile.
  const Instant ready_by =
      std::min(admitted_by, clock.instant(plan.anyone_serves() ? -scenario::kNeighbourWait : 0s));
  const auto check_time = [&] {
    if (monotonic_now() < ready_by) return;
    throw InputError("--start is {:.1f} s too early for this host to get ready",
                     to_seconds(monotonic_now() - ready_by));
  };
  check_time();
  const WorkFolder scratch(fs::absolute(options.out).parent_path(), false);
  setting.scratch = scratch.path();
  Blocks blocks(plan, setting.roster->chain);
  if (!setting.pool_keys.empty()) submit_prefix(blocks, scenario, options, scratch.path());
  check_time();

  Clients clients(plan, blocks, clock, setting);
  // A process that is still starting would later be judged as a client that missed its blocks.
  if (const size_t waiting = clients.settle(admitted_by, [] {}); waiting > 0) {
    throw InputError("{} clients still lack a relay: check that all relays run, or delay --start",
                     grouped(waiting));
  }
  say_at(clock.now(), fmt::format("{} clients run here", grouped(setting.clients.size())));
  Timeline timeline;
  clients.schedule_faults(timeline);
  const scenario::Reach reach(plan);
  clients.schedule_blocks(timeline, reach, clients.chains(reach));
  check::History history{timeline.run(clock, plan.run.end)};
  check::Measurements measured;
  clients.stop(history, measured);
  check::tidy(history);
  check::write_history(options.out, history);
  say(fmt::format("Wrote {}. Counters: {}", options.out.string(),
                  measured.details["swarm"].dump()));
  return 0;
}

}  // namespace

int run_nodes(const scenario::Scenario& scenario, const HostOptions& options) {
  if (options.part >= std::min(options.parts, scenario.nodes)) {
    throw InputError("--part must be below both --of and the number of nodes");
  }
  ClientOptions setting = read_setting(scenario, options);
  for (uint32_t id = options.part; id < scenario.nodes; id += options.parts)
    setting.clients.push_back(id);
  return run_clients(scenario, options, std::move(setting));
}

int run_pools(const scenario::Scenario& scenario, const HostOptions& options) {
  ClientOptions setting = read_setting(scenario, options);
  const deployment::Deployment files{.dir = options.keys};
  for (uint32_t pool = 0; pool < scenario.pools; ++pool) {
    setting.clients.push_back(scenario.client_of_pool(pool));
    setting.pool_keys.push_back(config::load_key(files.pool_key_file(pool)));
  }
  return run_clients(scenario, options, std::move(setting));
}

int collect_relay(const HostOptions& options) {
  const Duration start = from_seconds(options.start_s);
  const settings::RelayConfig relay = settings::load_relay_config(options.relay_config);
  check::History history;
  read_trace(relay, {TraceOrigin::Clock::wall, start}, history);
  inspect_disk(relay, wall_clock() - start, history);
  check::write_history(options.out, history);
  return 0;
}

int check_histories(scenario::Scenario scenario, const HostOptions& options) {
  // The other commands did not know of the faults, so their run did not last any longer for them.
  const scenario::Span recorded = scenario::draw_plan(scenario).run;
  if (!options.faults.empty()) scenario::add_events(scenario, options.faults);
  scenario::Plan plan = scenario::draw_plan(std::move(scenario));
  plan.run = recorded;
  check::History history;
  for (const fs::path& file : options.histories) check::read_history(file, history);
  fs::create_directories(options.out);
  return publish_results(options.out, plan, std::move(history));
}

}  // namespace tessera::lab
