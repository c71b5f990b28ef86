// How each program reads its command line.
#pragma once

#include <CLI/CLI.hpp>
#include <optional>
#include <set>

#include "base/error.h"

namespace tessera {

// CLI11 would read 010 as eight.
inline void read_integers_as_decimal(CLI::App& command) {
  static const std::set<std::string> kIntegers{"INT", "UINT", "N", "I", "ASN"};
  for (CLI::Option* option : command.get_options()) {
    const std::string type = option->get_type_name();
    if (!kIntegers.contains(type.substr(0, type.find_first_of(":,")))) continue;
    option->transform([](std::string text) {
      while (text.starts_with('0') && text[1] >= '0' && text[1] <= '9') text.erase(0, 1);
      return text;
    });
  }
  for (CLI::App* each : command.get_subcommands({})) read_integers_as_decimal(*each);
}

// An unset variable in a script would else turn such an option off without a word.
inline void refuse_empty_paths(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    const std::string type = option->get_type_name();
    if (type != "FILE" && type != "DIR") continue;
    option->check([](const std::string& path) { return path.empty() ? "the path is empty" : ""; });
  }
  for (CLI::App* each : command.get_subcommands({})) refuse_empty_paths(*each);
}

// Returns an exit code if the program is to end here, having printed its help or the fault.
inline std::optional<int> parse_command_line(CLI::App& program, int argc, char** argv) {
  read_integers_as_decimal(program);
  refuse_empty_paths(program);
  try {
    program.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return program.exit(error) == 0 ? 0 : kExitBadInput;
  }
  return std::nullopt;
}

}  // namespace tessera
