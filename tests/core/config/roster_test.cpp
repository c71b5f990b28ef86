#include "config/kept_roster.h"
#include "config/key_file.h"
#include "config/roster_editor.h"
#include "config/roster_file.h"
#include "config/roster_signing.h"
#include "support/scratch.h"

namespace tessera::config {
namespace {

using testing::HasSubstr;
using testing::Not;

wire::PublicKey key(uint16_t number) {
  return wire::SecretKey({static_cast<uint8_t>(number), static_cast<uint8_t>(number >> 8)})
      .public_key();
}

wire::RosterRelay relay(wire::RelayId id) {
  return {id,
          {key(id)},
          {*wire::parse_endpoint(fmt::format("192.0.2.{}:8400", id))},
          {*wire::parse_endpoint(fmt::format("[2001:db8::{}]:8401", id))}};
}

wire::Roster sample() {
  return {ledger::ChainParams::tessera(), {relay(0), relay(5)}, {{"north", {key(100)}}}};
}

auto parsing(const wire::Roster& roster) {
  return [=] { parse_roster(to_text(roster), "r"); };
}

TEST(Roster, EverythingSurvivesSaving) {
  wire::Roster roster = sample();
  roster.chain.maturity = 3;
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

wire::SecretKey signer(uint8_t number) { return wire::SecretKey({number, 200}); }

// The next edition, with another pool.
wire::Roster changed(wire::Roster roster, std::initializer_list<uint8_t> signed_by) {
  roster.pools.push_back({fmt::to_string(roster.pools.size()), {key(100 + roster.pools.size())}});
  for (const uint8_t number : signed_by) sign_roster(roster, signer(number));
  return parse_roster(to_text(roster), "r");
}

wire::Roster with_signers(std::initializer_list<uint8_t> numbers, uint32_t quorum,
                          wire::Roster roster = sample()) {
  roster.signers = {{}, quorum};
  for (const uint8_t number : numbers) roster.signers.keys.push_back(signer(number).public_key());
  return roster;
}

TEST(SignedRoster, TakesOnlyTheNextSerialWithAQuorumOfItsOwnSigners) {
  const wire::Roster first = changed(with_signers({1, 2, 3}, 2), {1, 2});
  const wire::Roster second = changed(first, {3, 1});
  const auto takes = [&](ByteView edition) {
    wire::Roster held = first;
    return wire::take_edition(held, edition);
  };
  EXPECT_TRUE(takes(second.editions.at(1)));
  EXPECT_FALSE(takes(first.editions.at(0)));
  EXPECT_FALSE(takes(changed(second, {1, 2}).editions.at(2)));
  // One signer, twice; and one who lowers the quorum and brings a friend.
  for (const wire::Roster& half :
       {changed(first, {1, 1}), changed(with_signers({1, 9}, 1, first), {1, 9})}) {
    EXPECT_EQ(half.serial(), 1);
    EXPECT_FALSE(half.draft.empty() || takes(half.draft));
  }
  wire::Roster other_genesis = with_signers({1, 2, 3}, 2);
  other_genesis.chain.genesis.nonce += 1;
  EXPECT_FALSE(takes(changed(changed(other_genesis, {1, 2}), {1, 2}).editions.at(1)));

  const Bytes& sound = second.editions[1];
  for (size_t i = 0; i < sound.size(); ++i) {
    Bytes altered = sound;
    altered[i] ^= 1;
    EXPECT_FALSE(takes(altered) || takes(ByteView(sound).first(i))) << i;
  }
  wire::Roster without_signers = sample();
  EXPECT_FALSE(wire::take_editions(without_signers, second.editions));
}

TEST(SignedRoster, WhatIsKeptCountsOnlyAsFarAsItFollowsFromTheFile) {
  const auto own = std::make_shared<const wire::Roster>(changed(with_signers({1}, 1), {1}));
  wire::Roster third = changed(with_signers({2}, 1, *own), {1});
  third.chain.max_block_bytes = 5000;
  third.snapshot = {ledger::Anchor::genesis(third.chain), {{7}}};
  third = changed(third, {2});
  const Bytes kept = keep_roster(third);

  const wire::RosterPtr taken = with_kept(own, kept, true);
  EXPECT_EQ(taken->serial(), 3);
  EXPECT_EQ(taken->pools.size(), third.pools.size());
  EXPECT_EQ(taken->chain, own->chain);
  EXPECT_FALSE(taken->snapshot);

  const auto other = std::make_shared<const wire::Roster>(changed(with_signers({3}, 1), {3}));
  EXPECT_EQ(with_kept(other, kept, false), other);
  EXPECT_EQ(with_kept(taken, keep_roster(*own), false), taken);
  EXPECT_EQ(with_kept(own, ByteView(kept).first(kept.size() - 1), false)->serial(), 2);
}

TEST(SignedRoster, TheFirstSignatureAfterAChangeRaisesTheSerial) {
  const Scratch scratch;
  const auto file = scratch.write("r.toml", to_text(sample()) + "# last words\n");
  RosterEditor editor(file);
  editor.add_signer(signer(1).public_key());
  editor.add_signer(signer(2).public_key());
  EXPECT_THAT([&] { editor.sign(signer(3)); }, Refuses("not among the roster's signers"));
  editor.set_quorum(2);
  for (const int serial : {1, 2}) {
    editor.move(5, {*wire::parse_endpoint(fmt::format("192.0.2.77:{}", serial))}, {});
    for (const uint8_t number : {1, 2, 2}) {
      editor.sign(signer(number));
      EXPECT_THAT(read_text(file), HasSubstr(fmt::format("\nserial = {}\n", serial)));
      EXPECT_EQ(wire::is_as_signed(*load_roster(file)), number == 2);
    }
  }
  std::string text = read_text(file);
  EXPECT_THAT(text, HasSubstr("# last words"));
  text.replace(text.find("serial = 2"), 10, "serial = 9");
  EXPECT_THAT([&] { parse_roster(text, "r"); }, Refuses("must be 2"));
  EXPECT_THAT([&] { editor.set_quorum(3); }, Refuses("more than the number of signers"));
}

}  // namespace
}  // namespace tessera::config
