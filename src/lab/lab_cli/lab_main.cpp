// tessera-lab: runs relays and clients on one machine or several, and checks the promises.
#include <CLI/CLI.hpp>

#include "base/command_line.h"
#include "base/error.h"
#include "base/save_file.h"
#include "config/toml.h"
#include "lab_cli/compare.h"
#include "lab_cli/hosts.h"
#include "lab_cli/local.h"
#include "lab_cli/process.h"
#include "scenario/mixture.h"

namespace tessera::lab {
namespace {

class CommandLine {
 public:
  CommandLine() {
    app_.set_version_flag("--version", TESSERA_VERSION);
    app_.require_subcommand(1);
    add_local_commands();
    add_run_commands();
    add_host_commands();
  }

  int run(int argc, char** argv) {
    if (const auto exit_code = parse_command_line(app_, argc, argv)) return *exit_code;
    return action_();
  }

 private:
  using Action = std::function<int()>;

  CLI::App* add(const char* name, const char* help, const Action& action) {
    return app_.add_subcommand(name, help)->callback([this, action] { action_ = action; });
  }

  CLI::App* add_with_scenario(const char* name, const char* help,
                              const std::function<int(const scenario::Scenario&)>& action) {
    CLI::App* command = add(name, help, [this, action] {
      scenario::Scenario scenario = scenario::read_scenario(scenario_file_);
      scenario.seed = seed_.value_or(scenario.seed);
      return action(scenario);
    });
    command->add_option("scenario", scenario_file_, "A scenario file")->required();
    command->add_option("--seed", seed_, "Replaces the scenario's seed");
    return command;
  }

  void add_local_commands() {
    const auto init = [this] {
      init_relays(local_);
      return 0;
    };
    for (CLI::App* command : {add("init", "Write the files of relays on loopback", init),
                              add("up", "The same, then run them until interrupted",
                                  [this] { return run_relays(local_); })}) {
      command->add_option("--dir", local_.dir, "The folder for their files")->required();
      command->add_option("--relays", local_.relays, "How many")
          ->required()
          ->check(CLI::Range(size_t{1}, wire::kMaxRelays));
      command->add_option("--pools", local_.pools, "How many pool keys")
          ->check(CLI::Range(1, 10'000));
      command->add_flag("--trace", local_.trace, "Have the relays record what `collect` needs");
      command->add_option("--chain", local_.chain, "Default: tessera")
          ->check(CLI::IsMember({"tessera", "regtest"}));
    }
  }

  void add_run_commands() {
    for (CLI::App* command :
         {add_with_scenario("run", "Run a scenario, and judge it",
                            [this](const auto& scenario) { return run_scenario(scenario, run_); }),
          add_with_scenario(
              "compare", "Run a hijack against naive, safe and advised placement",
              [this](const auto& scenario) { return compare_placements(scenario, run_); })}) {
      command->add_option("--out", run_.out, "The folder for the results")->required();
      command->add_flag("--virtual", run_.virtual_time,
                        "Play it in virtual time, which this machine's cores do not set");
      command->add_flag("--keep", run_.keep, "Keep the relays' and clients' files there too");
      command->add_option("--serving-threads", run_.relays.serving, "For each relay");
      command->add_option("--validation-threads", run_.relays.validation, "For each relay");
      command
          ->add_option("--fast-cores", run_.relays.fast_cores,
                       "That the threads of each fast path share")
          ->check(CLI::Range(0.001, 1000.0))
          ->needs("--virtual");
      command->add_flag("--xdp", run_.relays.xdp, "Put each relay's gate in its port's driver too");
      command->add_option("--swarm-threads", run_.swarm_threads,
                          "For the clients; with --virtual, for everything");
    }
    CLI::App* mix =
        add_with_scenario("mix", "Write a scenario with random faults added",
                          [this](const auto& scenario) { return write_mixture(scenario); });
    mix->add_option("--out", run_.out, "The scenario file to write")->required();
    mix->add_option("--events", mixed_events_, "How many")->capture_default_str();
    mix->add_flag("--floods", mix_floods_, "Include floods and greedy clients");
  }

  int write_mixture(const scenario::Scenario& scenario) const {
    namespace fs = std::filesystem;
    if (fs::exists(run_.out)) throw InputError("{} exists already", run_.out.string());
    const fs::path base = fs::relative(scenario_file_, fs::absolute(run_.out).parent_path());
    save_file(run_.out, bytes_of_text(fmt::format(
                            "# {} faults, drawn by `tessera-lab mix`.\nbase = {}\nseed = {}\n{}",
                            mixed_events_, config::quoted(base.string()), scenario.seed,
                            scenario::draw_mixture(scenario, mixed_events_, mix_floods_))));
    return 0;
  }

  void add_host_commands() {
    CLI::App* swarm =
        add_with_scenario("swarm", "Run a scenario's nodes against relays elsewhere",
                          [this](const auto& scenario) { return run_nodes(scenario, host_); });
    swarm->add_option("--part", host_.part, "This host's number among the swarms, from 0");
    swarm->add_option("--of", host_.parts, "How many swarms share the nodes");
    CLI::App* mine =
        add_with_scenario("mine", "Run its pools likewise, and submit its blocks",
                          [this](const auto& scenario) { return run_pools(scenario, host_); });
    mine->add_option("--keys", host_.keys, "The folder of pool.key, pool-1.key, ...")->required();
    CLI::App* collect = add("collect", "Write the history of a relay that has stopped",
                            [this] { return collect_relay(host_); });
    collect->add_option("--config", host_.relay_config, "Its relay.toml")->required();
    for (CLI::App* command : {swarm, mine}) {
      command->add_option("--roster", host_.roster, "The roster file")->required();
      command->add_option("--bind", host_.bind, "This host's address")->required();
    }
    for (CLI::App* command : {swarm, mine, collect}) {
      command
          ->add_option("--start", host_.start_s,
                       "When the first block is mined, in seconds since 1970")
          ->required()
          ->check(CLI::Range(0.0, 9e9));
      command->add_option("--out", host_.out, "The history file to write")->required();
    }
    CLI::App* check = add_with_scenario(
        "check", "Merge histories, and judge them",
        [this](const auto& scenario) { return check_histories(scenario, host_); });
    check->add_option("histories", host_.histories, "History files")->required();
    check->add_option("--faults", host_.faults, "A file of [[event]] tables: what else happened");
    check->add_option("--out", host_.out, "The folder for the results")->required();
  }

  CLI::App app_{"Runs Tessera's relays and clients, and checks the promises.", "tessera-lab"};
  Action action_;
  std::filesystem::path scenario_file_;
  std::optional<uint64_t> seed_;
  LocalOptions local_;
  RunOptions run_;
  HostOptions host_;
  uint32_t mixed_events_ = 8;
  bool mix_floods_ = false;
};

}  // namespace
}  // namespace tessera::lab

int main(int argc, char** argv) {
  return tessera::run_program("tessera-lab", [&] {
    tessera::lab::restart_with_large_heap(argv);
    return tessera::lab::CommandLine().run(argc, argv);
  });
}
