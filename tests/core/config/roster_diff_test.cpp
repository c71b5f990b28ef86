#include "config/roster_diff.h"

#include "config/key_file.h"
#include "config/roster_editor.h"
#include "config/roster_file.h"
#include "config/sample_roster.h"
#include "support/scratch.h"
#include "wire/roster_edition.h"

namespace tessera::config {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using testing::StartsWith;

TEST(RosterDiff, NamesEveryKindOfChange) {
  const wire::Roster old = sample();
  EXPECT_THAT(roster_changes(old, old), IsEmpty());
  wire::Roster changed = old;
  changed.chain.maturity = 3;
  changed.relays[0].addresses = changed.relays[1].addresses;
  changed.relays[0].keys.next = key(50);
  changed.relays.pop_back();
  changed.pools.push_back({"new\n+ pool", {key(51)}});
  changed.signers.keys = {key(52)};
  EXPECT_THAT(roster_changes(old, changed),
              ElementsAre(StartsWith("- relay 5: "), HasSubstr("[chain]: maturity"),
                          "+ pool \"new\\n+ pool\": key " + to_text(key(51)),
                          StartsWith("~ relay 0: addresses [\"192.0.2.0:8400\""),
                          "~ relay 0: next_key none -> " + to_text(key(50)),
                          "+ signer " + to_text(key(52)), "+ signing: quorum 1"));
}

class UnsignedChanges : public testing::Test {
 protected:
  UnsignedChanges() {
    save_roster(file_, sample());
    RosterEditor(file_).add_signer(signer_.public_key());
    RosterEditor(file_).sign(signer_);
  }
  std::vector<std::string> shown() const { return RosterEditor(file_).unsigned_changes(); }

  Scratch scratch_;
  std::filesystem::path file_ = scratch_ / "roster.toml";
  wire::SecretKey signer_ = create_key(scratch_ / "signer.key");
};

TEST_F(UnsignedChanges, ShowPoolsThoughAnEditionHasOnlyTheirHash) {
  EXPECT_THAT(shown(), IsEmpty());
  RosterEditor(file_).add(wire::RosterPool{"south", {key(51)}});
  EXPECT_THAT(shown(), ElementsAre(StartsWith("+ pool \"south\"")));
  RosterEditor(file_).remove("north");
  EXPECT_THAT(shown(), ElementsAre(StartsWith("- pool \"north\""), StartsWith("+ pool \"south\"")));
  RosterEditor(file_).sign(signer_);
  EXPECT_THAT(shown(), IsEmpty());
  EXPECT_THAT(read_text(file_), Not(HasSubstr(kSignedPoolsComment)));
}

TEST_F(UnsignedChanges, AreNotHiddenByAFalseComment) {
  wire::Roster roster = *load_roster(file_);
  roster.pools[0].keys.current = key(51);
  write_file(file_, bytes_of_text(fmt::format("{}{}{}\n", to_text(roster), kSignedPoolsComment,
                                              to_hex(wire::encode_pools(roster.pools)))));
  EXPECT_THAT(shown(), Contains(HasSubstr(to_text(key(51)))));
  EXPECT_THAT(shown(), Contains(HasSubstr("they are not those of serial 1")));
}

TEST(RosterDiff, NamesServers) {
  const auto roster = std::make_shared<wire::Roster>(sample());
  EXPECT_THAT(roster_changes(RosterFile{roster, {{"a.example", 1}}}, {roster, {{"b.example", 1}}}),
              ElementsAre("- server tcp://a.example:1", "+ server tcp://b.example:1"));
}

}  // namespace
}  // namespace tessera::config
