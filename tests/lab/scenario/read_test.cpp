#include <set>

#include "scenario/mixture.h"
#include "scenario/text.h"
#include "support/paths.h"

namespace tessera::scenario {
namespace {

constexpr std::string_view kSizes = "relays = 3\nnodes = 10\npools = 2\n";
constexpr std::string_view kBlocks = "[blocks]\ncount = 3\nbytes = 1000\ninterval_s = 2\n";

std::string with(std::string_view text) { return fmt::format("{}{}\n{}", kSizes, text, kBlocks); }

TEST(ReadScenario, EveryShippedScenarioIsSound) {
  size_t count = 0;
  for (const auto& entry :
       std::filesystem::recursive_directory_iterator(TESSERA_SOURCE_DIR "/scenarios")) {
    if (entry.path().extension() != ".toml") continue;
    EXPECT_GT(read_scenario(entry.path()).clients(), 0U) << entry.path();
    ++count;
  }
  EXPECT_GE(count, 4U);
}

TEST(ReadScenario, SharesAreRoundedByLargestRemainder) {
  const Scenario scenario = scenario_of(with(R"(client_class = [
      {name = "a", share = 0.34}, {name = "b", share = 0.28}, {name = "c", share = 0.38}])"));
  EXPECT_EQ(scenario.classes[0].count, 3U);
  EXPECT_EQ(scenario.classes[1].count, 3U);
  EXPECT_EQ(scenario.classes[2].count, 4U);
  EXPECT_EQ(scenario.class_of(3).name, "b");
  EXPECT_EQ(scenario.class_of(10).name, "pools");
}

TEST(ReadScenario, TakesFilesAsWindowsSavesThem) {
  EXPECT_EQ(
      scenario_of("\xEF\xBB\xBFrelays = 2\r\nnodes = 1\r\npools = 1\r\n[[block]]\r\nat_s = 0\r\n")
          .relays,
      2U);
}

TEST(ReadScenario, NamesWhatIsWrong) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"nodez = 3", "test.toml:4"},
      {"relay_uplink_mbit = [10, 10]", "one for each of the 3 relays"},
      {"relay_port_mbit = [10, 10]", "one for each of the 3 relays"},
      {"relay_port_packets_per_s = 0", "relay_port_packets_per_s"},
      {"network = {mesh_rtt_ms = [50, 5]}", "lower end first"},
      {"network = {mesh_loss_percent = 101}", "mesh_loss_percent"},
      {"client_class = [{share = 0.5}, {share = 0.7}]", "add up to 1.2"},
      {"client_class = [{share = 1, relays = [3]}]", "relays"},
      {R"(client_class = [{name = "a", share = 0.5}, {name = "a", share = 0.5}])", "named a"},
      {"pool_class = [{count = 3}]", "must be 3"},
      {"pool_class = [{count = 2, hash_percent = 60}]", "add up to 60"},
      {"block = [{at_s = 0}]", "not both"},
      {"block = [{at_s = 0, parent = 0}]", "earlier [[block]]"},
      {"block = [{at_s = 0, bytes = 4000001}]", "bytes"},
      {R"(block = [{at_s = 0, invalid = "ugly"}])", "double-spend"},
      {R"(event = [{at_s = 0, do = "explode"}])", "explode"},
      {R"(event = [{at_s = 0, do = "pause", disk = "old"}])", "disk"},
      {R"(event = [{at_s = 0, do = "kill", part = "fast", disk = "old"}])", "no disk"},
      {R"(event = [{at_s = 0, do = "cut", class = "nobody"}])", "nobody"},
      {R"(event = [{at_s = 0, do = "partition", sides = [[0, 1], [1]]}])", "two sides"},
      {R"(event = [{at_s = 0, do = "partition", sides = [0, 1]}])", "list of lists"},
      {R"(event = [{at_s = nan, do = "rebind"}])", "at_s"},
  };
  for (const auto& bad : cases) {
    EXPECT_THAT([&] { scenario_of(with(bad.first)); }, Refuses(bad.second)) << bad.first;
  }
  EXPECT_THAT([] { scenario_of(kSizes); }, Refuses("no blocks"));
}

TEST(ReadScenario, ABaseGivesAllButWhatIsAdded) {
  const Scratch folder;
  folder.write("base.toml", with(R"(event = [{at_s = 0, do = "rebind"}])"));
  const Scenario scenario = read_scenario(folder.write("more.toml", R"(base = "base.toml"
      seed = 7
      event = [{at_s = 1, do = "pause"}])"));
  EXPECT_EQ(scenario.nodes, 10U);
  EXPECT_EQ(scenario.seed, 7U);
  EXPECT_EQ(scenario.events.size(), 2U);
  EXPECT_THAT([&] { read_scenario(folder.write("loop.toml", R"(base = "loop.toml")")); },
              Refuses("name each other"));
}

TEST(Mixture, IsAValidScenarioThatFollowsFromTheSeed) {
  std::set<std::string> verbs;
  std::set<std::string> texts;
  for (int seed = 0; seed < 20; ++seed) {
    const std::string base = with(
        fmt::format("seed = {}\nfronts_per_relay = {}\nclient_class = [{{serving_percent = {}}}]",
                    seed, 1 + seed % 3, seed % 2 * 50));
    const std::string mixture = draw_mixture(scenario_of(base), 10, true);
    EXPECT_EQ(mixture, draw_mixture(scenario_of(base), 10, true));
    texts.insert(mixture);
    for (const Event& event : scenario_of(base + mixture).events) verbs.insert(event.name);
  }
  EXPECT_EQ(texts.size(), 20U);
  EXPECT_TRUE(verbs.insert("revoke").second);  // It is the operator's act, and not a fault.
  EXPECT_EQ(verbs.size(), std::variant_size_v<Event::Action>);
}

}  // namespace
}  // namespace tessera::scenario
