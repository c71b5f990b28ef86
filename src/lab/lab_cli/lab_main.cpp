// tessera-lab: runs relays and clients on one machine or several, and checks the promises.
#include <CLI/CLI.hpp>

#include "base/command_line.h"
#include "base/error.h"
#include "base/save_file.h"
#include "config/toml.h"
#include "lab_cli/compare.h"
#include "lab_cli/local.h"
#include "lab_cli/output/results.h"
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
    add_host_options(*app_.get_subcommand("run"));
    add_check_command();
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
      run_.part.scenario_file = scenario_file_;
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
      command->add_flag("--trace", local_.trace, "Have each relay record what it holds and signs");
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

  void add_host_options(CLI::App& run) {
    CLI::Option* hosts =
        run.add_option("--hosts", run_.part.hosts_file, "A file of the hosts that share the run")
            ->check(CLI::ExistingPath)
            ->excludes("--virtual");
    hosts->needs(
        run.add_option("--part", run_.part.number, "This host's place in that file, from 0")
            ->needs(hosts));
    run.add_option("--wait", run_.part.wait_s, "Seconds for the other hosts to come")
        ->check(CLI::Range(1, 86'400))
        ->capture_default_str()
        ->needs(hosts);
  }

  void add_check_command() {
    CLI::App* check = add_with_scenario("check", "Judge a run's history again",
                                        [this](const auto& scenario) { return judge(scenario); });
    check->add_option("histories", histories_, "History files")->required();
    check->add_option("--faults", faults_, "A file of [[event]] tables: what else happened");
    check->add_option("--out", run_.out, "The folder for the results")->required();
  }

  int judge(scenario::Scenario scenario) const {
    // The run did not know of the faults, so it did not last any longer for them.
    const scenario::Span recorded = scenario::draw_plan(scenario).run;
    if (!faults_.empty()) scenario::add_events(scenario, faults_);
    scenario::Plan plan = scenario::draw_plan(std::move(scenario));
    plan.run = recorded;
    check::History history;
    for (const std::filesystem::path& file : histories_) check::read_history(file, history);
    std::filesystem::create_directories(run_.out);
    return publish_results(run_.out, plan, std::move(history)).exit_code;
  }

  CLI::App app_{"Runs Tessera's relays and clients, and checks the promises.", "tessera-lab"};
  Action action_;
  std::filesystem::path scenario_file_;
  std::optional<uint64_t> seed_;
  LocalOptions local_;
  RunOptions run_;
  std::vector<std::filesystem::path> histories_;
  std::filesystem::path faults_;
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
