#include "config/kept_roster.h"
#include "config/roster_editor.h"
#include "config/roster_file.h"
#include "config/roster_signing.h"
#include "config/sample_roster.h"
#include "support/paths.h"
#include "support/scratch.h"
#include "wire/checkpoint.h"

namespace tessera::config {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using wire::Roster;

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

Roster signed_by(Roster roster, uint8_t number) {
  sign_roster(roster, signer(number));
  return roster;
}

bool takes_last(Roster held, const Roster& from) {
  return wire::take_edition(held, from.draft.empty() ? from.editions.back() : from.draft);
}

// At a relay's start, after it has had `held` in force.
wire::RosterChoice choose(const Roster& file, const Roster& held) {
  return with_kept(file, keep_roster(held), "kept", true);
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
  EXPECT_FALSE(wire::take_edition(without_signers, first.editions[0]));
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

TEST(SignedRoster, AChangeOfSignersNeedsTheOldQuorumAndTheNew) {
  const Roster first = changed(with_signers({1, 2}, 1), {1});
  const Roster handed_over = with_signers({3, 4}, 2, first);
  for (const Roster& half :
       {changed(handed_over, {1}), changed(handed_over, {1, 2, 3}), changed(handed_over, {3, 4}),
        changed(with_signers({1, 2}, 2, first), {1})}) {
    EXPECT_EQ(half.serial(), 1);
    EXPECT_FALSE(takes_last(first, half));
  }
  EXPECT_THAT(signing_state(changed(handed_over, {3})), HasSubstr("; and 1 more of these"));
  EXPECT_TRUE(takes_last(first, changed(handed_over, {3, 2, 4})));
}

// Even the same members and signers as the old history began with, before a thief was among them.
TEST(SignedRoster, NothingSignedBeforeANewStartFollowsIt) {
  const Roster unsigned_file = with_signers({1}, 1);
  const Roster old = signed_by(unsigned_file, 1);
  const Roster with_thief = changed(with_signers({1, 2}, 1, old), {1});
  const Roster again = signed_by(unsigned_file, 1);
  EXPECT_TRUE(takes_last(old, with_thief));
  EXPECT_FALSE(takes_last(again, with_thief));
  EXPECT_FALSE(takes_last(unsigned_file, old));

  for (const Roster& file : {again, sample()}) {
    const wire::RosterChoice choice = choose(file, with_thief);
    EXPECT_EQ(choice.roster->editions, file.editions);
    EXPECT_THAT(choice.warnings, ElementsAre(HasSubstr("up to serial 2")));
  }
  Roster spliced = again;
  spliced.editions.push_back(with_thief.editions.back());
  EXPECT_THAT([&] { parse_roster(to_text(spliced), "r"); }, Refuses("from another roster"));
}

TEST(SignedRoster, AFileThatLacksASignatureIsCompletedFromTheNetwork) {
  const Roster half = changed(with_signers({1, 2}, 2), {1});
  EXPECT_TRUE(takes_last(half, signed_by(half, 2)));
  EXPECT_FALSE(takes_last(half, changed(with_signers({1, 2}, 2), {1, 2})));
}

TEST(SignedRoster, TheDefaultQuorumIsAMajority) {
  const Scratch scratch;
  const auto file = scratch.write("r.toml", to_text(sample()));
  RosterEditor editor(file);
  std::vector<uint32_t> quorums;
  const auto note = [&] { quorums.push_back(load_roster(file)->signers.quorum); };
  for (const uint8_t number : {1, 2, 3, 4, 5}) {
    editor.add_signer(signer(number).public_key());
    note();
  }
  for (const uint8_t number : {1, 2, 3}) editor.sign(signer(number));
  for (const uint8_t number : {5, 4, 3}) {
    editor.remove_signer(signer(number).public_key());
    note();
  }
  editor.add_signer(signer(3).public_key());
  editor.set_quorum(1);
  editor.add_signer(signer(4).public_key());
  note();
  EXPECT_THAT(quorums, ElementsAre(1, 2, 2, 3, 3, 3, 3, 2, 1));

  std::string by_hand = to_text(with_signers({1, 2, 3}, 1));
  by_hand.erase(by_hand.find("quorum = 1"), 10);
  EXPECT_EQ(parse_roster(by_hand, "r").signers.quorum, 2);
}

TEST(SignedRoster, MoreAddressesThanARelayCanBindAreNeitherWrittenNorSigned) {
  const Scratch scratch;
  wire::Roster roster = with_signers({1}, 1);
  const auto file = scratch.write("r.toml", to_text(roster));
  std::vector<wire::Endpoint>& nine = roster.relays[0].addresses;
  while (nine.size() < 9)
    nine.push_back(wire::parse_endpoint(fmt::format("192.0.2.{}:7000", nine.size())).value());
  EXPECT_THAT([&] { RosterEditor(file).move(roster.relays[0].id, nine, {}); },
              Refuses("8 addresses"));
  scratch.write("r.toml", to_text(roster));
  EXPECT_THAT([&] { RosterEditor(file).sign(signer(1)); }, Refuses("8 addresses"));
}

TEST(SignedRoster, ReplacingASignerLowersNoQuorum) {
  const Scratch other;
  const Scratch scratch;
  for (uint8_t signers = 3; signers <= 6; ++signers) {
    for (uint32_t choice = 0; choice < 2U * signers; ++choice) {
      const uint32_t quorum = 1 + choice / 2;
      const bool adds_first = choice % 2 == 0;
      RosterEditor editor(scratch.write("r.toml", to_text(sample())));
      for (uint8_t i = 1; i <= signers; ++i) editor.add_signer(signer(i).public_key());
      editor.set_quorum(quorum);
      if (quorum == signers) {
        EXPECT_THAT(
            [&] {
              RosterEditor(other.write("r.toml", to_text(editor.roster())))
                  .remove_signer(signer(1).public_key());
            },
            Refuses("more than the number of signers"));
      }
      for (uint32_t i = 1; i <= quorum; ++i) editor.sign(signer(i));
      if (adds_first) editor.add_signer(signer(9).public_key());
      editor.remove_signer(signer(1).public_key());
      if (!adds_first) editor.add_signer(signer(9).public_key());
      EXPECT_GE(editor.roster().signers.quorum, quorum) << +signers << " " << adds_first;
    }
  }
}

TEST(SignedRoster, SignersWhoAreAddedFirstRaiseNoQuorum) {
  const Scratch scratch;
  for (const auto& [signers, replaced] : {std::pair{3, 1}, {3, 2}, {4, 2}, {5, 1}}) {
    for (const bool raises : {false, true}) {
      const auto file = scratch.write("r.toml", to_text(sample()));
      for (int i = 1; i <= signers; ++i) RosterEditor(file).add_signer(signer(i).public_key());
      const int majority = signers / 2 + 1;
      for (int i = 1; i <= majority; ++i) RosterEditor(file).sign(signer(i));
      for (int i = 1; i <= replaced; ++i) RosterEditor(file).add_signer(signer(9 + i).public_key());
      if (raises) RosterEditor(file).set_quorum(majority + 1);
      for (int i = 1; i <= replaced; ++i) RosterEditor(file).remove_signer(signer(i).public_key());
      EXPECT_EQ(RosterEditor(file).roster().signers.quorum, majority + raises) << signers;
    }
  }
}

TEST(RosterChoice, WhatIsKeptCountsOnlyAsFarAsItFollowsFromTheFile) {
  const Roster own = changed(with_signers({1}, 1), {1});
  Roster third = changed(with_signers({2}, 1, own), {1, 2});
  third.chain.max_block_bytes = 5000;
  third.snapshot = {ledger::Anchor::genesis(third.chain), {{7}}};
  third = changed(third, {2});

  const wire::RosterChoice taken = choose(own, third);
  EXPECT_EQ(taken.roster->serial(), 3);
  EXPECT_EQ(taken.roster->pools, third.pools);
  EXPECT_EQ(taken.roster->chain, own.chain);
  EXPECT_FALSE(taken.roster->snapshot);
  EXPECT_THAT(taken.warnings, IsEmpty());

  const Roster other = changed(with_signers({3}, 1), {3});
  EXPECT_EQ(choose(other, third).roster->editions, other.editions);
  EXPECT_EQ(choose(third, own).roster->serial(), 3);
  EXPECT_THAT(choose(third, own).warnings, IsEmpty());
  const Bytes kept = keep_roster(third);
  EXPECT_EQ(with_kept(own, ByteView(kept).first(kept.size() - 2), {}, false).roster->serial(), 2);
}

TEST(RosterChoice, DamageToWhatIsKeptStopsNoStartAndAdmitsNoRevokedPool) {
  const Roster first = changed(with_signers({1}, 1), {1});
  const Roster file = changed(first, {1});
  Roster third = file;
  third.pools.pop_back();
  const Bytes kept = keep_roster(signed_by(third, 1));
  for (size_t i = 0; i < kept.size(); ++i) {
    Bytes damaged = kept;
    damaged[i] ^= 1;
    const wire::RosterPtr roster = with_kept(file, damaged, {}, true).roster;
    ASSERT_GE(roster->serial(), 2) << i;
    EXPECT_TRUE(roster->serial() == 2 || roster->pools.empty() || roster->pools == third.pools)
        << i;
  }
}

TEST(RosterChoice, ABranchIsRefusedAtAnyLengthUnlessItDismissesTheOthersSigners) {
  const Roster first = changed(with_signers({1, 2}, 1), {1});
  const Roster held = changed(changed(first, {1}), {1});
  Roster branch = first;
  branch.relays.pop_back();
  while (branch.serial() < 5) {
    branch = changed(branch, {2});
    EXPECT_THAT([&] { choose(branch, held); }, Refuses("another serial 2 has been handed on"));
  }
  const Roster rescue = changed(with_signers({2}, 1, first), {2});
  EXPECT_EQ(choose(rescue, held).roster->editions, rescue.editions);
  EXPECT_THAT(choose(rescue, held).warnings, ElementsAre(HasSubstr("up to serial 3")));
}

TEST(RosterChoice, AnUnsignedRemovalOutlastsLaterEditionsAndAnAdditionDoesNot) {
  const Roster first = changed(with_signers({1, 2}, 1), {1});
  Roster file = with_signers({1}, 1, first);
  file.pools = {file.pools[1], {"unsigned", {key(60)}}};
  file.relays = {{0, {key(61)}, file.relays[0].addresses, file.relays[0].mesh_addresses}};
  // It ran on the file as signed, and then on the edited one.
  Roster held = *choose(file, *choose(first, {}).roster).roster;
  const Roster second = changed(first, {1});
  const Roster third = changed(second, {1});
  EXPECT_FALSE(takes_last(held, changed(first, {2})));
  for (const Roster& next : {second, third}) {
    ASSERT_TRUE(wire::take_edition(held, next.editions.back()));
    EXPECT_EQ(held.relays, file.relays);
    held.pool_lists.push_back(wire::encode_pools(next.pools));
    const wire::RosterChoice choice = choose(file, held);
    held = *choice.roster;
    EXPECT_EQ(held.relays, file.relays);
    EXPECT_EQ(held.signers, file.signers);
    EXPECT_EQ(held.pools, std::vector(next.pools.begin() + 1, next.pools.end()));
    EXPECT_THAT(choice.lapsed, ElementsAre("pool \"unsigned\""));
    EXPECT_EQ(wire::removed_unsigned(held).size(), 4);
    EXPECT_EQ(choice.warnings.size(), 5);
  }
  // Without the first edition's pools, any pool that the file lacks may have been removed from it.
  EXPECT_THAT(choose(file, third).roster->pools, ElementsAre(first.pools[1]));
}

TEST(RosterChoice, AnUnsignedChangeNeverBringsBackAKeyThatWasRevokedSince) {
  Roster first = with_signers({1}, 1);
  first.relays[1].keys.next = key(50);
  first.pools[0].keys.next = key(51);
  first = signed_by(first, 1);
  Roster file = first;
  file.relays[1].keys.next = file.pools[0].keys.next = std::nullopt;
  Roster promoted = first;
  promoted.relays[1].keys = {key(50)};
  promoted.pools[0].keys = {key(51)};
  promoted = signed_by(promoted, 1);
  for (const auto& lists : {std::vector<Bytes>{}, {wire::encode_pools(first.pools)}}) {
    promoted.pool_lists = lists;
    const wire::RosterPtr roster = choose(file, promoted).roster;
    EXPECT_THAT(roster->relays, ElementsAre(first.relays[0]));
    EXPECT_THAT(roster->pools, IsEmpty());
  }
}

// As a relay's reload does.
Roster reloaded(const Roster& file, const Roster& held) {
  Roster in_force = *choose(file, held).roster;
  wire::note_dismissals(in_force, file);
  return in_force;
}

// The next edition, in which the first pool and the first relay have other keys.
Roster with_new_keys(Roster roster, uint8_t number) {
  roster.pools[0].keys = {key(number)};
  roster.relays[0].keys = {key(number + 1)};
  return signed_by(roster, 1);
}

class UnsignedRemoval : public testing::Test {
 protected:
  UnsignedRemoval() {
    file_.pools.erase(file_.pools.begin());
    file_.relays.erase(file_.relays.begin());
  }
  // What is in force once a relay that has `held` has been given the editions of `later`.
  Roster given(Roster held, const Roster& later) const {
    held.editions = later.editions;
    held.pool_lists.push_back(wire::encode_pools(later.pools));
    return *choose(file_, held).roster;
  }
  void expect_out(const Roster& in_force) const {
    EXPECT_EQ(in_force.pools, file_.pools);
    EXPECT_EQ(in_force.relays, file_.relays);
  }

  const Roster first_ = changed(with_signers({1}, 1), {1});
  const Roster stolen_ = with_new_keys(with_new_keys(first_, 70), 72);
  const Roster started_ = *choose(first_, {}).roster;
  Roster file_ = first_;
};

TEST_F(UnsignedRemoval, EndsAKeyThatIsNewerThanTheFile) {
  const Roster before = given(started_, stolen_);
  expect_out(before);
  expect_out(given(reloaded(file_, before), signed_by(with_signers({1, 2}, 1, stolen_), 1)));
  EXPECT_EQ(wire::removed_unsigned(before).size(), 2);
}

TEST_F(UnsignedRemoval, GivesWayToAKeyThatIsSignedAfterIt) {
  const Roster replaced = with_new_keys(stolen_, 74);
  Roster removed = reloaded(file_, given(started_, stolen_));
  removed = reloaded(file_, given(removed, replaced));
  EXPECT_EQ(removed.pools, replaced.pools);
  EXPECT_EQ(removed.relays, replaced.relays);
}

TEST_F(UnsignedRemoval, HoldsForAnyKeyOnceItsNoteIsLostOrDamaged) {
  expect_out(given(*choose(file_, {}).roster, stolen_));
  const Bytes kept = keep_roster(reloaded(file_, given(started_, stolen_)));
  for (size_t i = 0; i < kept.size(); ++i) {
    Bytes damaged = kept;
    damaged[i] ^= 1;
    const auto owners = wire::owners_of(*with_kept(file_, damaged, {}, true).roster);
    EXPECT_FALSE(owners.contains(key(72)) || owners.contains(key(73))) << i;
  }
}

TEST(RosterChoice, AnUnsignedChangeOfSignersTakesNobodyBackAndHoldsNoEditionUp) {
  const Roster first = changed(with_signers({1, 2, 3}, 2), {1, 2});
  const Roster second = changed(first, {1, 2});
  const Roster more = with_signers({1, 2, 3, 4}, 3, first);
  const Roster stricter = with_signers({1, 2, 3}, 3, first);
  const Roster without_one = with_signers({2, 3}, 2, first);
  for (const Roster& file : {more, stricter, without_one}) {
    EXPECT_EQ(choose(file, second).roster->serial(), 2);
    EXPECT_TRUE(takes_last(file, changed(first, {2, 3})));
  }
  EXPECT_THAT(choose(more, second).lapsed, ElementsAre("the signers"));
  EXPECT_EQ(choose(without_one, second).roster->signers, without_one.signers);
  EXPECT_FALSE(takes_last(without_one, second));
}

TEST(RosterChoice, AnEditOfAFileThatWasCompletedElsewhereTakesNobodyBack) {
  Roster half = changed(with_signers({1, 2}, 2), {1});
  const Roster second = changed(signed_by(half, 2), {1, 2});
  half.relays.pop_back();
  const wire::RosterPtr in_force = choose(half, second).roster;
  EXPECT_EQ(in_force->serial(), 2);
  EXPECT_EQ(in_force->relays, half.relays);
}

class RosterOfRelease020 : public testing::Test {
 protected:
  const std::filesystem::path files_ = TESSERA_SOURCE_DIR "/tests/core/config/release-0.2.0";
  const Roster first_ = *load_roster(files_ / "first.toml");
  const Roster third_ = *load_roster(files_ / "third.toml");
};

TEST_F(RosterOfRelease020, OpensWhole) {
  EXPECT_EQ(third_.serial(), 3);
  EXPECT_TRUE(wire::is_as_signed(third_));
  Roster never_signed = first_;
  never_signed.editions.clear();
  for (const Roster& file : {first_, never_signed}) {
    for (const bool relay : {false, true}) {
      const auto kept = files_ / (relay ? "kept-by-relay" : "kept-by-client");
      const wire::RosterChoice choice = with_kept(file, read_kept(kept), kept, relay);
      EXPECT_EQ(choice.roster->editions, third_.editions);
      EXPECT_EQ(choice.roster->relays, third_.relays);
      EXPECT_EQ(choice.roster->pools.size(), relay ? 1 : 0);
      EXPECT_THAT(choice.warnings, IsEmpty());
    }
  }
}

TEST_F(RosterOfRelease020, GoesOnWithLinksAndIsNeverTakenFromTheNetwork) {
  Roster held = first_;
  EXPECT_FALSE(wire::take_edition(held, third_.editions[1]));
  EXPECT_TRUE(takes_last(third_, changed(third_, {2})));

  // Nor from a disk, once the roster has started again.
  Roster again = first_;
  again.editions.clear();
  again = signed_by(again, 1);
  Roster mixed = third_;
  mixed.editions[0] = again.editions[0];
  EXPECT_EQ(choose(again, mixed).roster->serial(), 1);
  EXPECT_THAT([&] { parse_roster(to_text(mixed), "r"); }, Refuses("release 0.2.0 has signed"));
}

TEST(RostersOfLaterReleases, OpenWholeWithTheirLinksAndStandForTheCertificate) {
  for (const char* release : {"release-0.3.0", "release-6f7cb8e"}) {
    SCOPED_TRACE(release);
    const auto files = std::filesystem::path(TESSERA_SOURCE_DIR) / "tests/core/config" / release;
    const Roster first = *load_roster(files / "first.toml");
    for (const bool relay : {false, true}) {
      const auto kept = files / (relay ? "kept-by-relay" : "kept-by-client");
      const wire::RosterChoice choice = with_kept(first, read_kept(kept), kept, relay);
      EXPECT_EQ(choice.roster->serial(), 3);
      EXPECT_EQ(choice.roster->pools.size(), relay ? 3 : 0);
      EXPECT_THAT(choice.warnings, IsEmpty());
      Roster held = first;
      EXPECT_TRUE(wire::take_edition(held, choice.roster->editions.at(1)));
    }
    const auto certificate = wire::Certificate::from_bytes(read_file(files / "certificate"), first);
    EXPECT_TRUE(certificate.complete(first));
  }
}

}  // namespace
}  // namespace tessera::config
