// A block that is accepted on the strength of the caller's copy.
#include "store/fixture.h"

namespace tessera::store {
namespace {

struct Agreeable : Validator {
  Verdict verdict(const ledger::Block& /*block*/) override { return {Verdict::Kind::valid}; }
};

struct Unsynced : Rig {
  // With small segments, the write after the block starts a new one.
  explicit Unsynced(uint64_t segment_bytes = 1 << 20)
      : Rig({.validator = std::make_shared<Agreeable>(), .segment_bytes = segment_bytes}) {}

  Outcome accept_next(bool has_copy, std::string_view state) {
    const std::atomic<bool> flag = has_copy;
    blocks.push_back(miner.mine({.bytes = kBlockBytes}).block);
    return chain->accept(blocks.back(), {}, text(state), {}, false, &flag);
  }
  void cut_power(uint64_t seed) {
    chain.reset();
    disk.crash(seed);
    reopen();
  }
};

TEST(UnsyncedBlock, ItsOneSyncComesWithTheNextWrite) {
  Unsynced rig;
  EXPECT_FALSE(rig.accept_next(false, "one").unsynced);
  const uint64_t before = rig.disk.syncs();
  EXPECT_TRUE(rig.accept_next(true, "two").unsynced);
  EXPECT_TRUE(rig.chain->load(rig.blocks.back()->hash()));
  EXPECT_EQ(rig.disk.syncs(), before);
  rig.chain->write_state(text("two"));
  EXPECT_EQ(rig.disk.syncs(), before + 1);
  rig.cut_power(1);
  EXPECT_EQ(held_by(*rig.chain), hashes_of(rig.blocks));
  EXPECT_EQ(rig.chain->read_state().bytes, text("two"));
}

TEST(UnsyncedBlock, APowerCutAtAnyWriteDamagesNothingAndSparesItOnceAWriteHasFollowed) {
  for (uint64_t seed = 0; seed < 600; ++seed) {
    Unsynced rig(seed % 2 == 0 ? 1000 : 1 << 20);
    size_t durable = rig.blocks.size();
    rig.disk.cut_power_after(seed / 12);
    survive_power_cut([&] {
      rig.accept_next(true, "one");
      rig.accept_next(true, "two");
      ++durable;
      rig.chain->write_state(text("two"));
      ++durable;
    });
    rig.cut_power(seed);
    EXPECT_EQ(rig.chain->opened(), Opened::intact) << seed;
    for (size_t i = 0; i < durable; ++i)
      EXPECT_TRUE(rig.chain->load(rig.blocks[i]->hash())) << seed;
  }
}

TEST(UnsyncedBlock, NoWriteSucceedsUntilAFailedSyncIsMadeGood) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Unsynced rig;
    ASSERT_TRUE(rig.accept_next(true, "one").unsynced);
    rig.disk.fail_device(true);
    for (uint64_t tries = 0; tries <= seed % 3; ++tries)
      EXPECT_THROW(rig.chain->write_state(text("one")), DiskError);
    rig.disk.fail_device(false);
    rig.chain->write_state(text("one"));
    rig.cut_power(seed);
    EXPECT_TRUE(rig.chain->load(rig.blocks.back()->hash())) << seed;
    EXPECT_EQ(held_by(*rig.chain), hashes_of(rig.blocks));
    EXPECT_EQ(rig.chain->read_state().bytes, text("one"));
  }
}

}  // namespace
}  // namespace tessera::store
