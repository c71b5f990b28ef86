// The flags of `tessera-client keygen`.
#include <iostream>

#include "base/error.h"
#include "client_cli/commands/command.h"
#include "config/key_file.h"

namespace tessera::client_cli {
namespace {

class KeygenCommand : public Command {
 public:
  explicit KeygenCommand(CLI::App& app)
      : Command(app, "keygen", "Write a pool's new secret key, and print its public key") {
    flags_.add_option("FILE", file_)->required();
  }

  int run() override {
    std::cout << config::to_text(config::create_key(file_).public_key()) << '\n' << std::flush;
    if (!std::cout) throw InputError("cannot print the public key; {} has it in a comment", file_);
    return 0;
  }

 private:
  std::string file_;
};

}  // namespace

std::unique_ptr<Command> keygen_command(CLI::App& program) {
  return std::make_unique<KeygenCommand>(program);
}

}  // namespace tessera::client_cli
