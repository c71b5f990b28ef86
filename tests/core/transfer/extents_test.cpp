#include "transfer/tracking/extents.h"

#include <gmock/gmock.h>

namespace tessera::transfer {
namespace {

class ExtentsTest : public testing::Test {
 protected:
  static constexpr uint64_t kAll = 0b1111;

  ExtentsTest() {
    for (wire::RelayId id = 0; id < 4; ++id) roster->relays.push_back({.id = id});
    block.height = 50;
    block.work.words[0] = 50;
  }
  void sign(std::initializer_list<wire::RelayId> relays, uint64_t heard, uint32_t lowest = 100,
            uint32_t work = 200) {
    for (const wire::RelayId relay : relays) {
      wire::Extent extent{
          .relay = relay, .heard = heard, .root_height = 20, .lowest_block = lowest};
      extent.work.words[0] = work;
      extents.on_word(extent, now, roster);
    }
  }
  bool is_pruned() {
    extents.advance(now);
    return extents.pruning_of(block).by.any();
  }

  std::shared_ptr<wire::Roster> roster = std::make_shared<wire::Roster>();
  ledger::Entry block;
  Extents extents;
  Instant now{1h};
};

TEST_F(ExtentsTest, TakeEveryRelaysWordAndLapse) {
  sign({0, 1, 2}, kAll);
  EXPECT_FALSE(is_pruned());
  EXPECT_FALSE(extents.lack_header(20));
  sign({3}, kAll);
  EXPECT_TRUE(is_pruned());
  EXPECT_TRUE(extents.lack_header(20));
  EXPECT_FALSE(extents.lack_header(21));
  now += 30s;
  EXPECT_FALSE(is_pruned());
}

TEST_F(ExtentsTest, ARelayThatLagsMayYetHaveTheBlock) {
  sign({0, 1, 2}, kAll);
  sign({3}, kAll, 1, 49);
  EXPECT_TRUE(is_pruned());
  EXPECT_EQ(extents.pruning_of(block).others, RelaySet(0b1000));
  now += 1s;
  sign({3}, kAll, 50, 50);
  EXPECT_FALSE(is_pruned());
}

TEST_F(ExtentsTest, SoMayOneThatNobodyHears) {
  sign({0, 1, 2}, 0b0111);
  EXPECT_TRUE(is_pruned());
  EXPECT_EQ(extents.pruning_of(block).others, RelaySet(0b1000));
}

TEST_F(ExtentsTest, NoRelayIsLeftOutThatOneSignerHears) {
  sign({0, 1}, 0b0111);
  sign({2}, kAll);
  EXPECT_FALSE(is_pruned());
}

TEST_F(ExtentsTest, AMinorityDoesNotSpeakForTheOthers) {
  sign({0}, 0b0001);
  EXPECT_FALSE(is_pruned());
}

TEST_F(ExtentsTest, WordsUnderAnotherRosterCountNoMore) {
  sign({0, 1, 2}, kAll);
  roster = std::make_shared<wire::Roster>(*roster);
  sign({3}, kAll);
  EXPECT_FALSE(is_pruned());
}

}  // namespace
}  // namespace tessera::transfer
