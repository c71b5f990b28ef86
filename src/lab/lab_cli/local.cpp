#include "lab_cli/local.h"

#include <fmt/ranges.h>
#include <sys/wait.h>

#include <csignal>

#include "base/error.h"
#include "config/addresses.h"
#include "config/roster_file.h"
#include "deployment/deployment.h"
#include "lab_cli/output/console.h"
#include "lab_cli/process.h"

namespace tessera::lab {

void init_relays(const LocalOptions& options) {
  const deployment::RelaySpec relay{.settings =
                                        options.trace ? "[lab]\ntrace = \"trace.jsonl\"\n" : ""};
  const deployment::Deployment deployment = deployment::create_deployment(
      options.dir,
      {ledger::ChainParams::preset(options.chain).value_or(ledger::ChainParams::tessera()),
       std::vector(options.relays, relay), options.pools});
  say(fmt::format("Wrote {}, {} and the files of {} relays.", deployment.roster_file().string(),
                  deployment.pool_key_file().string(), options.relays));
}

int run_relays(const LocalOptions& options) {
  const deployment::Deployment files{.dir = options.dir};
  if (!std::filesystem::exists(files.roster_file())) init_relays(options);
  const wire::RosterPtr roster = config::load_roster(files.roster_file());
  if (roster->relays.size() != options.relays ||
      (!options.chain.empty() && roster->chain.name != options.chain)) {
    throw InputError("{} has {} relays on the chain {}; ask for those, or choose a new folder",
                     files.roster_file().string(), roster->relays.size(), roster->chain.name);
  }

  hold_signals();
  std::map<pid_t, wire::RelayId> running;
  for (const wire::RosterRelay& relay : roster->relays) {
    // With setpriv, they end even if this command is killed.
    running[spawn({"setpriv", "--pdeathsig", "TERM", program("tessera-relay"), "run", "--config",
                   files.relay_file(relay.id)})] = relay.id;
    say(fmt::format("Relay {} is starting on {}", relay.id, config::to_text(relay.addresses)));
  }
  say(fmt::format("Follow them with: tessera-client follow --roster {}\nCtrl-C ends them.",
                  files.roster_file().string()));

  int code = 0;
  bool ending = false;
  const auto end_all = [&] {
    ending = true;
    for (const auto& [pid, id] : running) {
      kill(pid, SIGTERM);
      kill(-pid, SIGCONT);
    }
  };
  while (!running.empty()) {
    if (next_signal() != SIGCHLD) end_all();
    int status = 0;
    for (pid_t pid = 0; (pid = waitpid(-1, &status, WNOHANG)) > 0; running.erase(pid)) {
      if (ending) continue;
      say(fmt::format("Relay {} exited with code {}.", running[pid], exit_code_of(status)));
      // A relay that is killed by hand is an experiment. One that cannot start is an error.
      if (exit_code_of(status) == kExitBadInput) code = kExitBadInput;
    }
    if (code != 0) end_all();
  }
  return code;
}

}  // namespace tessera::lab
