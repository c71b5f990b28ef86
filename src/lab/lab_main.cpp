// tessera-lab: runs relays and clients on one machine or several, and checks the promises.
#include <CLI/CLI.hpp>

#include "base/error.h"
#include "lab/local.h"
#include "lab/run.h"

namespace tessera::lab {
namespace {

// Each command sets what is to be done once its arguments have been read.
using Action = std::function<int()>;

struct ScenarioArguments {
  std::filesystem::path file;
  std::optional<uint64_t> seed;

  void add_to(CLI::App& command) {
    command.add_option("scenario", file, "A scenario file")->required();
    command.add_option("--seed", seed, "Replaces the scenario's seed");
  }
  scenario::Scenario read() const {
    scenario::Scenario scenario = scenario::read_scenario(file);
    scenario.seed = seed.value_or(scenario.seed);
    return scenario;
  }
};

void add_local_options(CLI::App& command, LocalOptions& options) {
  command.add_option("--dir", options.dir, "The folder for their files")->required();
  command.add_option("--relays", options.relays, "How many")
      ->required()
      ->check(CLI::Range(size_t{1}, wire::kMaxRelays));
  command.add_option("--chain", options.chain, "Default: tessera")
      ->check(CLI::IsMember({"tessera", "regtest"}));
}

void add_run_options(CLI::App& command, RunOptions& options) {
  command.add_flag("--keep", options.keep, "Keep the relays' and clients' files in the folder");
  command.add_option("--serving-threads", options.relay_threads.serving, "For each relay");
  command.add_option("--validation-threads", options.relay_threads.validation, "For each relay");
  command.add_option("--swarm-threads", options.swarm_threads, "For the clients");
}

int run(int argc, char** argv) {
  CLI::App app("Runs Tessera's relays and clients, and checks the promises.", "tessera-lab");
  app.require_subcommand(1);
  Action action;
  const auto add_command = [&](const char* name, const char* help,
                               const Action& body) -> CLI::App& {
    return *app.add_subcommand(name, help)->callback([&action, body] { action = body; });
  };

  LocalOptions local;
  add_local_options(add_command("init", "Write the files of relays on loopback",
                                [&] {
                                  init_relays(local);
                                  return 0;
                                }),
                    local);
  add_local_options(add_command("up", "The same, then run them until interrupted",
                                [&] { return run_relays(local); }),
                    local);

  ScenarioArguments scenario;
  RunOptions options;
  CLI::App& run = add_command("run", "Run a scenario on real processes, and judge it",
                              [&] { return run_scenario(scenario.read(), options); });
  scenario.add_to(run);
  run.add_option("--out", options.out, "The folder for the results")->required();
  add_run_options(run, options);

  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kExitBadInput;
  }
  return action();
}

}  // namespace
}  // namespace tessera::lab

int main(int argc, char** argv) {
  return tessera::run_program("tessera-lab", [&] { return tessera::lab::run(argc, argv); });
}
