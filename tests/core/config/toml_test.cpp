#include "config/toml.h"

#include "support/scratch.h"

namespace tessera::config {
namespace {

Table parse(std::string_view text) {
  return Table::parse(text, "/etc/a.toml", {"count", "rate", "name", "inner"});
}

TEST(Toml, AMistypedKeyIsNamedWithItsLineAndTheLikelyKey) {
  EXPECT_THAT([] { parse("count = 1\n\nrtae = 2"); },
              Refuses("/etc/a.toml:3: unknown key \"rtae\"; did you mean \"rate\"?"));
  EXPECT_THAT([] { parse("[inner]\nSIZE = 1").table("inner", {"size"}); },
              Refuses(":2: unknown key \"inner.SIZE\"; did you mean \"size\"?"));
  EXPECT_THAT([] { parse("elephant = 1"); }, Refuses("choose from count, rate, name, inner"));
}

TEST(Toml, AWrongValueIsShown) {
  EXPECT_THAT([] { parse("\ncount = \"3\"").get<int>("count"); },
              Refuses(":2: count must be a whole number, not \"3\""));
  EXPECT_THAT([] { parse("count = 256").get<uint8_t>("count"); },
              Refuses("from 0 to 255, not 256"));
  EXPECT_THAT([] { parse("count = -1").get<uint64_t>("count"); }, Refuses("not -1"));
  EXPECT_THAT([] { parse("rate = nan").get<double>("rate"); }, Refuses("must be a number"));
  EXPECT_THAT([] { parse("").get<bool>("rate"); }, Refuses("rate is missing"));
  EXPECT_THAT([] { parse("rate = 1\nrate = 2"); }, Refuses("/etc/a.toml:2: "));
}

TEST(Toml, TakesFilesAsPeopleSaveThem) {
  const Table table = parse("\xEF\xBB\xBFrate = 3\r\nname = 'b/c'\r\n");
  EXPECT_EQ(table.get<double>("rate"), 3.0);
  EXPECT_EQ(table.get<std::filesystem::path>("name"), "/etc/b/c");
  EXPECT_EQ(table.list("rate").size(), 1);
  EXPECT_EQ(table.get("count", 7), 7);
}

TEST(Toml, RefusesDeepNestingOfEveryKind) {
  const auto repeated = [](std::string_view part) {
    std::string text;
    for (int i = 0; i < 100'000; ++i) text += part;
    return text;
  };
  for (const std::string& deep :
       {"name = " + repeated("[\n"), "name = " + repeated("{a = "), repeated("a.") + "a = 1",
        "[" + repeated("a.") + "a]", repeated("',='.") + "a = 1",
        "name = {a = '''x'''', " + repeated("a.") + "a = 1}"}) {
    EXPECT_THAT([&] { parse(deep); }, Refuses("nested too deeply: the limit is 16 levels"));
  }
  const std::string marks = repeated("[.");
  EXPECT_EQ(parse("# " + marks + "\nname = \"\\\"" + marks + '"').get<std::string>("name"),
            '"' + marks);
}

TEST(Toml, RefusesTooManyValuesAndCutsLongWords) {
  std::string list = "name = [";
  for (int i = 0; i < 500'000; ++i) list += "1,";
  EXPECT_THAT([&] { parse(list + "]"); }, Refuses("too many values: the limit is 500000"));
  EXPECT_THAT([&] { parse(std::string(100'000, 'x') + " = 1"); },
              Refuses("unknown key \"" + std::string(200, 'x') + "\"...; choose"));
}

TEST(Toml, QuotedTextStaysText) {
  const std::string text = "a\"\\\n[b]\t'é";
  EXPECT_EQ(parse("name = " + config::quoted(text)).get<std::string>("name"), text);
}

}  // namespace
}  // namespace tessera::config
