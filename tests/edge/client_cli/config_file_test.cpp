// A flag means the same in the file of `--config` as on the command line.
#include "client_cli/commands/command.h"
#include "client_cli/rig.h"

namespace tessera::client_cli {
namespace {

using Words = std::vector<std::string>;
using MakeCommand = std::unique_ptr<Command> (*)(CLI::App&);

struct Parser {
  explicit Parser(MakeCommand make) : command(make(app)) {}

  // Each flag that counts as given, with its values.
  std::map<std::string, Words> parse(Words words, const std::string& file) {
    const Scratch scratch;
    words.insert(words.begin(), {flags.get_name(), "--config", scratch.write("flags.toml", file)});
    app.parse(Words(words.rbegin(), words.rend()));
    std::map<std::string, Words> given;
    for (const CLI::Option* flag : flags.get_options()) {
      if (flag->empty() || !flag->get_configurable()) continue;
      given[flag->get_name()] =
          flag->get_expected_min() > 0 ? flag->results() : Words{flag->as<bool>() ? "on" : "off"};
    }
    return given;
  }

  CLI::App app;
  std::unique_ptr<Command> command;
  CLI::App& flags = *app.get_subcommand(0);
};

// The same flags in both forms.
struct Setting {
  void add(const CLI::Option* flag) {
    if (!added.insert(flag).second) return;
    for (const CLI::Option* needed : flag->get_needs()) add(needed);
    const std::string type = flag->get_type_name();
    const std::string value = type == "FILE" || type == "DIR" ? "/7" : "7";
    if (flag->get_lnames().empty()) return operands.push_back(value);
    const std::string& name = flag->get_lnames().front();
    const bool is_switch = flag->get_expected_min() == 0;
    words.push_back(is_switch ? "--" + name : fmt::format("--{}={}", name, value));
    file += is_switch ? name + " = true\n" : fmt::format("{} = {:?}\n", name, value);
  }

  std::set<const CLI::Option*> added;
  Words operands;
  Words words;
  std::string file;
};

TEST(ConfigFile, EveryFlagMeansTheSameThere) {
  for (const MakeCommand make : {follow_command, submit_command, bridge_command, status_command}) {
    const Parser all(make);
    for (const CLI::Option* flag : all.flags.get_options()) {
      if (!flag->get_configurable()) continue;
      Setting setting;
      for (const CLI::Option* each : all.flags.get_options()) {
        if (each == flag || each->get_required()) setting.add(each);
      }
      Words words = setting.operands;
      std::ranges::copy(setting.words, std::back_inserter(words));
      const auto expected = Parser(make).parse(words, "");
      EXPECT_TRUE(expected.contains(flag->get_name()));
      EXPECT_EQ(Parser(make).parse(setting.operands, setting.file), expected);
    }
  }
}

TEST(ConfigFile, TheCommandLineWinsOverAnotherWayToSayTheSame) {
  using testing::ElementsAre;
  using testing::Key;
  EXPECT_NO_THROW(
      Parser(follow_command).parse({"--roster=r", "--ordered", "--from=5"}, "history = 7"));
  EXPECT_THAT(
      Parser(bridge_command).parse({"--roster=r", "--no-send-templates"}, "send_templates = true"),
      ElementsAre(Key("--no-send-templates"), Key("--roster")));
  EXPECT_THROW(
      Parser(bridge_command)
          .parse({"--roster=r", "--key=k"}, "send_templates = true\nno_send_templates = true"),
      CLI::ExcludesError);
  EXPECT_THROW(Parser(follow_command).parse({"--roster=r", "--bind=::"}, "proxy = 'socks5://a:1'"),
               CLI::ExcludesError);
}

}  // namespace
}  // namespace tessera::client_cli
