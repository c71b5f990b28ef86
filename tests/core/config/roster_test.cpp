#include "config/key_file.h"
#include "config/roster_editor.h"
#include "config/roster_file.h"
#include "config/sample_roster.h"
#include "support/scratch.h"

namespace tessera::config {
namespace {

using testing::HasSubstr;
using testing::Not;

auto parsing(const wire::Roster& roster) {
  return [=] { parse_roster(to_text(roster), "r"); };
}

TEST(Roster, EverythingSurvivesSaving) {
  wire::Roster roster = sample();
  roster.chain.maturity = 3;
  roster.chain.difficulty = ledger::Difficulty::validator;
  roster.chain.max_difficulty_step = 0;
  roster.chain.genesis.nonce = 9;
  roster.relays[1].keys.next = key(50);
  roster.snapshot = {ledger::Anchor::genesis(roster.chain), {{7}}};
  const wire::Roster read = parse_roster(to_text(roster), "r");
  EXPECT_EQ(read.chain, roster.chain);
  EXPECT_EQ(read.relays[1].id, 5);
  EXPECT_EQ(read.relays[1].keys.all(), roster.relays[1].keys.all());
  EXPECT_EQ(read.relays[1].addresses, roster.relays[1].addresses);
  EXPECT_EQ(read.relays[1].mesh_addresses, roster.relays[1].mesh_addresses);
  EXPECT_EQ(read.pools[0].name, "north");
  EXPECT_EQ(read.snapshot->anchor, roster.snapshot->anchor);
  EXPECT_EQ(read.snapshot->digest, roster.snapshot->digest);
}

TEST(Roster, ABoundOnStepsNeedsTheValidatorsDifficulty) {
  wire::Roster roster = sample();
  roster.chain.max_difficulty_step = 4;
  EXPECT_THAT(parsing(roster), Refuses(R"(counts only with difficulty = "validator")"));
}

TEST(Roster, NothingMayAppearTwice) {
  wire::Roster roster = sample();
  roster.pools[0].keys.next = key(5);
  EXPECT_THAT(parsing(roster), Refuses("pool.next_key repeats the key"));
  roster = sample();
  roster.relays[1].mesh_addresses = roster.relays[0].addresses;
  EXPECT_THAT(parsing(roster), Refuses("repeats the address 192.0.2.0:8400 of line 9"));
  roster = sample();
  roster.relays[1].id = 0;
  EXPECT_THAT(parsing(roster), Refuses("repeats the id 0"));
}

TEST(Roster, RefusesUnsoundKeysAndUnusableAddresses) {
  wire::Roster roster = sample();
  roster.relays[0].keys.current = {{1}};  // The neutral point.
  EXPECT_THAT(parsing(roster), Refuses("must be a sound public key"));
  roster = sample();
  roster.relays[0].addresses[0].port = 0;
  EXPECT_THAT(parsing(roster), Refuses("an IP address and port"));
  roster.relays[0].addresses = {*wire::parse_endpoint("0.0.0.0:8400")};
  EXPECT_THAT(parsing(roster), Refuses("that others can send to"));
}

TEST(Roster, ARelaysTwoKeysMustDifferInEpoch) {
  std::map<uint16_t, wire::PublicKey> by_epoch;
  uint16_t number = 1000;
  while (by_epoch.emplace(key(number).epoch(), key(number)).second) ++number;
  wire::Roster roster = sample();
  roster.relays[0].keys = {by_epoch[key(number).epoch()], key(number)};
  EXPECT_THAT(parsing(roster), Refuses("same ticket epoch"));
}

TEST(Roster, AnUnknownVersionIsNamedBeforeItsKeys) {
  EXPECT_THAT([] { parse_roster("novelty = 1\nversion = 2", "r"); }, Refuses("r:2: version is 2"));
}

TEST(RosterEditor, KeepsCommentsAndLineEnds) {
  const Scratch scratch;
  std::string upper = to_text(key(0));
  for (char& digit : upper) digit = static_cast<char>(std::toupper(digit));
  const auto file =
      scratch.write("roster.toml",
                    "\xEF\xBB\xBFversion = 1\r\n[chain]\r\npreset = 'regtest'\r\n# "
                    "Frankfurt\r\n[[relay]]\r\nid = 0\r\n"
                    "key = '" +
                        upper +
                        "'  # in the safe\r\naddresses = [\r\n '192.0.2.0:1',\r\n]\r\n"
                        "mesh_addresses = '192.0.2.0:2'",
                    0640);
  RosterEditor editor(file);
  editor.add(relay(3));
  editor.add(wire::RosterPool{"a \"pool\"", {key(100)}});
  editor.set_next_key(wire::RelayId{0}, key(7));
  editor.set_next_key(wire::RelayId{0}, key(8));
  editor.promote(wire::RelayId{0});
  editor.remove(wire::RelayId{3});
  editor.set_snapshot({ledger::Anchor::genesis(editor.roster().chain), {{1}}});
  editor.set_snapshot({ledger::Anchor::genesis(editor.roster().chain), {{2}}});
  EXPECT_THAT(read_text(file), HasSubstr("# Frankfurt\r\n[[relay]]\r\nid = 0\r\nkey = '" +
                                         to_text(key(8)) + "'  # in the safe\r\naddresses"));
  EXPECT_THAT(read_text(file), Not(HasSubstr("id = 3")));
  EXPECT_EQ(load_roster(file)->pools.at(0).name, "a \"pool\"");
  EXPECT_EQ(load_roster(file)->snapshot->digest, ledger::Hash{{2}});
  EXPECT_EQ(std::filesystem::status(file).permissions(), std::filesystem::perms{0640});
}

TEST(RosterEditor, KeepsTheCommentsOfLinesThatGo) {
  const Scratch scratch;
  const auto file = scratch.write(
      "roster.toml",
      fmt::format("version = 1\n[chain]\npreset = 'regtest'\n[[relay]]\nid = 0\nkey = '{}'\n"
                  "next_key = '{}'  # in the safe\naddresses = [  # public\n"
                  "  '192.0.2.0:1',  # first line\n  '192.0.2.1:1',\n]  # end\nmesh_addresses = "
                  "'192.0.2.0:2'\n",
                  to_text(key(0)), to_text(key(1))));
  RosterEditor editor(file);
  editor.promote(wire::RelayId{0});
  editor.move(0, {*wire::parse_endpoint("192.0.2.9:1")}, {});
  EXPECT_THAT(read_text(file), HasSubstr("\n# in the safe\n# public\n  # first line\n"
                                         "addresses = [\"192.0.2.9:1\"]  # end\n"));
}

TEST(RosterEditor, AWrongChangeLeavesTheFileAlone) {
  const Scratch scratch;
  const auto file = scratch.write("roster.toml", to_text(sample()));
  EXPECT_THAT([&] { RosterEditor(file).add(relay(5)); }, Refuses("repeats the id 5"));
  EXPECT_THAT([&] { RosterEditor(file).remove("south"); }, Refuses("lists no pool \"south\""));
  EXPECT_THAT([&] { RosterEditor(file).promote("north"); }, Refuses("has no next key"));
  EXPECT_EQ(read_text(file), to_text(sample()));
}

TEST(RosterEditor, DoesNotTakeANeighbourOnTheSameLine) {
  const Scratch scratch;
  const std::string text = fmt::format(
      "version = 1\nchain.preset = 'tessera'\npool = [{{name='a', key='{}'}}, {{name='b', "
      "key='{}'}}]\n",
      to_text(key(1)), to_text(key(2)));
  const auto file = scratch.write("roster.toml", text);
  EXPECT_THAT([&] { RosterEditor(file).remove("a"); }, Refuses("edit it by hand"));
  EXPECT_EQ(read_text(file), text);
}

}  // namespace
}  // namespace tessera::config
