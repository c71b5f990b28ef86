// The commands of `tessera-client`. Each has a file in this folder, with its flags.
#pragma once

#include "client_cli/commands/common_flags.h"

namespace tessera::client_cli {

class Command {
 public:
  Command(CLI::App& program, const std::string& name, const std::string& description)
      : flags_(*program.add_subcommand(name, description)) {}
  virtual ~Command() = default;

  bool is_chosen() const { return flags_.parsed(); }
  // Whether SIGHUP has it read its roster again. Otherwise that signal ends it.
  virtual bool reloads() const { return false; }
  // Returns the exit code.
  virtual int run() = 0;

 protected:
  CLI::App& flags_;
};

// One that runs a client.
class ClientCommand : public Command {
 public:
  ClientCommand(CLI::App& program, const std::string& name, const std::string& description)
      : Command(program, name, description) {
    common_.add_to(flags_);
  }

 protected:
  CommonFlags common_;
};

std::unique_ptr<Command> keygen_command(CLI::App& program);
std::unique_ptr<Command> follow_command(CLI::App& program);
std::unique_ptr<Command> submit_command(CLI::App& program);
std::unique_ptr<Command> bridge_command(CLI::App& program);
std::unique_ptr<Command> status_command(CLI::App& program);
std::unique_ptr<Command> report_command(CLI::App& program);

}  // namespace tessera::client_cli
