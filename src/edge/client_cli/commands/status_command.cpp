// The flags of `tessera-client status`.
#include "base/error.h"
#include "client_cli/commands/command.h"
#include "client_cli/status.h"

namespace tessera::client_cli {
namespace {

class StatusCommand : public ClientCommand {
 public:
  explicit StatusCommand(CLI::App& app)
      : ClientCommand(app, "status", "Show each relay, path and neighbour") {
    flags_.get_option("--roster")->required(false)->description("Try these relays afresh");
    flags_.get_option("--state")->description("Ask the running client that has this directory");
    flags_.add_flag("--json", json_, "Print JSON");
    flags_.footer("Exit: 0 fresh, 1 not fresh, 2 bad input, 3 no client is running.");
  }

  int run() override {
    if (!common_.state().empty()) return show_running_client(common_.state(), json_);
    if (common_.has_roster()) return show_new_client(common_.load(), json_);
    throw InputError(
        "give --state DIR to ask a running client, or --roster FILE to try the relays");
  }

 private:
  bool json_ = false;
};

}  // namespace

std::unique_ptr<Command> status_command(CLI::App& program) {
  return std::make_unique<StatusCommand>(program);
}

}  // namespace tessera::client_cli
