#include "client_cli/commands/config_file.h"

#include "config/toml.h"

namespace tessera::client_cli {
namespace {

std::string text_for(const CLI::Option& flag, const config::Value& value) {
  if (flag.get_expected_min() == 0) return value.as<bool>() ? "true" : "false";
  const std::string type = flag.get_type_name();
  if (type == "FILE" || type == "DIR") return value.as<std::filesystem::path>().string();
  const bool may_be_a_number = type != "CMD" && type != "URL" && type != "HEX";
  return value.is_text() || !may_be_a_number ? value.as<std::string>()
                                             : fmt::to_string(value.as<double>());
}

void set(CLI::Option& flag, const config::Value& value) {
  if (value.is_list() && flag.get_expected_max() <= 1) value.fail("must be one value, not a list");
  for (const config::Value& each : value.list()) flag.add_result(text_for(flag, each));
  try {
    if (!flag.empty()) flag.run_callback();
  } catch (const CLI::ParseError& error) {
    value.fail(fmt::format("is wrong: {}", error.what()));
  }
  // A flag that is off must not count as given, for what it needs or excludes.
  if (flag.get_expected_min() == 0 && !value.as<bool>()) flag.clear();
}

// This one and a flag that it excludes are two ways to set one thing. Any other conflict stays
// an error: `--bind` must not silently turn off a file's proxy.
bool has_alternatives(const CLI::Option& flag) { return flag.check_lname("send-templates"); }

bool is_given(const CLI::Option& flag) {
  return !flag.empty() || std::ranges::any_of(flag.get_excludes(), [&](const CLI::Option* other) {
    return !other->empty() && (has_alternatives(flag) || has_alternatives(*other));
  });
}

void read_flags(CLI::App& command, const std::string& file) {
  std::map<std::string, CLI::Option*> flags;
  std::set<const CLI::Option*> on_command_line;
  for (CLI::Option* flag : command.get_options()) {
    if (!flag->get_configurable()) continue;
    if (is_given(*flag)) on_command_line.insert(flag);
    for (std::string name : flag->get_lnames()) {
      flags[name] = flag;
      std::ranges::replace(name, '-', '_');
      flags[name] = flag;
    }
  }
  config::Keys keys;
  for (const auto& [key, flag] : flags) keys.push_back(key);
  const config::Table table = config::Table::read(file, keys);
  std::set<const CLI::Option*> seen;
  for (const auto& [key, flag] : flags) {
    const std::optional<config::Value> value = table.find(key);
    if (value && !seen.insert(flag).second) value->fail("is given twice");
    if (value && !on_command_line.contains(flag)) set(*flag, *value);
  }
}

}  // namespace

void add_config_flag(CLI::App& command) {
  command
      .add_option_function<std::string>(
          "--config", [&command](const std::string& file) { read_flags(command, file); },
          "Take further flags from this TOML file, such as: state = \"DIR\"")
      ->type_name("FILE")
      ->configurable(false);
}

}  // namespace tessera::client_cli
