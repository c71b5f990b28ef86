// The program `tessera-client`: its command line.
#include <nss.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>

#include "base/command_line.h"
#include "base/error.h"
#include "base/hangup.h"
#include "client_cli/commands/command.h"
#include "client_cli/signals.h"

namespace tessera::client_cli {
namespace {

// A bridge's servers are each bounded, but together need more than the usual 1,024.
void raise_descriptor_limit() {
  constexpr rlim_t kEnough = 8192;
  rlimit limit{};
  checked(getrlimit(RLIMIT_NOFILE, &limit), "cannot read the limit on open files");
  limit.rlim_cur = std::max(limit.rlim_cur, std::min(limit.rlim_max, kEnough));
  checked(setrlimit(RLIMIT_NOFILE, &limit), "cannot raise the limit on open files");
}

[[gnu::used, gnu::section(".preinit_array")]] void (*const kAtStart)() = [] { hold_hangup(true); };

int run(int argc, char** argv) {
#ifdef TESSERA_STATIC
  // These two are in the C library. Any other source that nsswitch.conf names is a module of the
  // host's, which would bring a second C library with it.
  checked(__nss_configure_lookup("hosts", "files dns"), "cannot set up the look-up of names");
#endif
  CLI::App app("A client of the Tessera block relays", "tessera-client");
  app.set_version_flag("--version", TESSERA_VERSION);
  app.require_subcommand(1);
  const std::array commands{
      keygen_command(app), follow_command(app), submit_command(app),
      bridge_command(app), status_command(app), report_command(app),
  };
  if (const auto exit_code = parse_command_line(app, argc, argv)) return *exit_code;
  Command& command = **std::ranges::find_if(commands, &Command::is_chosen);
  if (!command.reloads()) hold_hangup(false);
  stand_in_for_init();
  raise_descriptor_limit();
  return command.run();
}

}  // namespace
}  // namespace tessera::client_cli

int main(int argc, char** argv) {
  return tessera::run_program("tessera-client",
                              [&] { return tessera::client_cli::run(argc, argv); });
}
