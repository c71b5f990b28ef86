// The flags of `tessera-client submit`.
#include "base/error.h"
#include "client_cli/commands/command.h"
#include "client_cli/submit.h"

namespace tessera::client_cli {
namespace {

class SubmitCommand : public ClientCommand {
 public:
  explicit SubmitCommand(CLI::App& app)
      : ClientCommand(app, "submit", "Submit blocks in order, and wait until they are saved") {
    flags_.add_option("--relay", relay_, "Talk to this relay only")->type_name("I");
    flags_.add_option("--timeout", timeout_s_, "Seconds to wait for each block to be saved")
        ->type_name("S")
        ->capture_default_str();
    flags_.add_option("files", files_, "One block each, raw or in hexadecimal")
        ->required()
        ->type_name("FILE");
    flags_.footer("Exit: 0 all saved, 1 one rejected, 2 bad input, 3 not confirmed in time.");
  }

  int run() override {
    constexpr double kMaxTimeoutSeconds = 1e7;
    if (!(timeout_s_ > 0 && timeout_s_ <= kMaxTimeoutSeconds)) {
      throw InputError("--timeout must be above 0 and at most {:.0f} seconds, not {}",
                       kMaxTimeoutSeconds, timeout_s_);
    }
    runner::Options options = common_.load();
    client::SubmitOptions how{.timeout = from_seconds(timeout_s_)};
    if (relay_) {
      if (!std::in_range<wire::RelayId>(*relay_) || !options.roster->find(*relay_)) {
        throw InputError("--relay {}: the roster has no such relay", *relay_);
      }
      how.first = {static_cast<wire::RelayId>(*relay_)};
      how.only_first = true;
    }
    return submit(std::move(options), how, {files_.begin(), files_.end()});
  }

 private:
  std::optional<int> relay_;
  double timeout_s_ = to_seconds(client::SubmitOptions{}.timeout);
  std::vector<std::string> files_;
};

}  // namespace

std::unique_ptr<Command> submit_command(CLI::App& program) {
  return std::make_unique<SubmitCommand>(program);
}

}  // namespace tessera::client_cli
