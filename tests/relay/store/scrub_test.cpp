#include "store/fixture.h"

namespace tessera::store {
namespace {

void scrub(Chain& chain) {
  chain.scrub([](uint64_t) {});
}

// As the relay does.
void fetch_damaged(Rig& rig) {
  for (const Hash& hash : rig.chain->damaged()) {
    ASSERT_THAT(rig.chain->accept(*std::ranges::find(rig.blocks, hash, &ledger::Block::hash)),
                IsAccepted());
  }
}

Options pruning() {
  Options options = small_files();
  options.retain_blocks = 12;
  return options;
}

TEST(Scrub, ReadsEverythingAndChangesNothingThatIsSound) {
  Rig rig(pruning());
  rig.chain->write_snapshot(rig.grow(45));
  const uint64_t changes = rig.disk.changes();
  uint64_t paced = 0;
  rig.chain->scrub([&](uint64_t bytes) { paced += bytes; });
  const ScrubProgress progress = rig.chain->scrub_progress();
  EXPECT_EQ(progress.passes, 1);
  EXPECT_EQ(progress.blocks_checked, rig.blocks.size());
  EXPECT_EQ(progress.blocks_in_pass, rig.blocks.size());
  EXPECT_EQ(progress.faults_found, 0);
  EXPECT_EQ(progress.bytes_read, paced);
  EXPECT_GT(paced, rig.chain->held().size() * Rig::kBlockBytes);
  EXPECT_EQ(rig.disk.changes(), changes);
}

TEST(Scrub, FindsADamagedBlockWhichIsThenMendedForGood) {
  for (const Options& options : {small_files(), Options{}}) {  // In an old log, and in the newest.
    Rig rig(options);
    rig.grow(20);
    damage_block(rig.disk, *rig.blocks[4]);
    scrub(*rig.chain);
    EXPECT_THAT(rig.chain->damaged(), testing::ElementsAre(rig.blocks[4]->hash()));
    fetch_damaged(rig);
    scrub(*rig.chain);
    EXPECT_EQ(rig.chain->scrub_progress().faults_found, 1);
    EXPECT_EQ(held_by(rig.reopen()), hashes_of(rig.blocks));
    EXPECT_TRUE(rig.chain->load(rig.blocks[4]->hash()));
  }
}

TEST(Scrub, ALostLogCostsOnlyItsOwnBlocks) {
  Rig rig;
  rig.grow(30);
  rig.disk.remove("blocks-00000002.log");
  scrub(*rig.chain);
  EXPECT_THAT(rig.chain->damaged().size(), testing::AllOf(testing::Gt(0), testing::Lt(6)));
  fetch_damaged(rig);
  EXPECT_EQ(held_by(rig.reopen()), hashes_of(rig.blocks));
}

TEST(Scrub, PutsBackABaseThatIsGoneOrEmpty) {
  for (const bool removed : {false, true}) {
    Rig rig(pruning());
    rig.grow(45);
    const std::vector<Hash> held = held_by(*rig.chain);
    removed ? rig.disk.remove("base") : rig.disk.truncate("base", 0);
    scrub(*rig.chain);
    EXPECT_EQ(rig.chain->scrub_progress().faults_found, 1);
    EXPECT_EQ(held_by(rig.reopen()), held);
  }
}

TEST(Retention, ThatIsNewPrunesAtOnceButNotAboveItsLimit) {
  for (const ledger::Height checkpoint_blocks : {6, 1000}) {  // With an image at hand, and without.
    Options options = small_files();
    options.checkpoint_blocks = checkpoint_blocks;
    Rig rig(options);
    rig.grow(40);
    rig.options.retain_blocks = 5;
    rig.reopen().limit_base(20);
    rig.grow(1);
    rig.grow(1);
    EXPECT_EQ(rig.chain->base().height, 0);
    rig.chain->limit_base(100);
    const Hash tip = rig.grow(1);
    EXPECT_GT(rig.chain->base().height, 30);
    EXPECT_GE(rig.chain->held().size(), 5);

    const Hash digest = rig.chain->write_snapshot(tip).digest;
    rig.chain.reset();
    for (const std::string& name : rig.disk.list()) {
      if (name.starts_with("coin") || name == "snapshot" || name == "base-next")
        rig.disk.remove(name);
    }
    EXPECT_EQ(rig.reopen().write_snapshot(tip).digest, digest);
  }
}

TEST(Retention, TakesNoImageThatIsLargerThanTheBlocksWhileTheDiskHasRoom) {
  Options options = small_files();
  options.retain_blocks = 3;
  options.checkpoint_blocks = 1000;
  Rig rig(options);
  rig.grow(200);
  rig.options.cheap_image_bytes = 0;
  rig.reopen();
  rig.grow(10);
  const auto bytes_of_files = [&](const std::string& prefix) {
    uint64_t bytes = 0;
    for (const std::string& name : rig.disk.list(prefix)) bytes += rig.disk.size(name);
    return bytes;
  };
  int prunings = 0;
  for (int block = 0; block < 200; ++block) {
    const ledger::Height base = rig.chain->base().height;
    const uint64_t logs = bytes_of_files("blocks-");
    rig.grow(1);
    if (rig.chain->base().height == base) continue;
    ++prunings;
    EXPECT_GT(logs, rig.disk.size("base") / 2) << block;
  }
  EXPECT_THAT(prunings, testing::AllOf(testing::Ge(1), testing::Le(10)));

  rig.disk.set_capacity(rig.disk.used() + 3 * rig.disk.size("base") / 2);
  rig.grow(10);
  EXPECT_LE(rig.chain->held().size(), 10);
}

TEST(Retention, SparesBlocksForPeersOnlyUntilTheDiskIsFull) {
  Rig rig(pruning());
  rig.chain->spare_above(0);
  rig.grow(40);
  EXPECT_EQ(rig.chain->base().height, 0);
  const BlockPtr next = rig.miner.mine({.bytes = Rig::kBlockBytes}).block;
  rig.disk.set_capacity(rig.disk.used());
  for (int tries = 0; tries < 30 && !rig.chain->holds(next->hash()); ++tries)
    rig.chain->accept(next);
  EXPECT_TRUE(rig.chain->holds(next->hash()));
}

TEST(Retention, OnAFullDiskIsTriedAgainThoughNoBlockFits) {
  Options options = small_files();
  options.checkpoint_blocks = 1000;  // So that pruning must write an image.
  Rig rig(options);
  rig.grow(40);
  rig.options.retain_blocks = 5;
  rig.reopen();
  const BlockPtr large = rig.miner.mine({.bytes = 30'000}).block;
  rig.disk.set_capacity(rig.disk.used());
  ASSERT_FALSE(rig.chain->accept(large).block);
  rig.disk.set_capacity(rig.disk.used() + large->bytes().size() - 1);
  for (int refusals = 0; !rig.chain->accept(large).block; ++refusals) ASSERT_LT(refusals, 5);
  EXPECT_GT(rig.chain->base().height, 30);
}

TEST(Retention, NeedsNoFreeByteWhereverTheNewestLogEnds) {
  for (int blocks = 40; blocks < 46; ++blocks) {
    Options options = small_files();
    options.checkpoint_blocks = 1000;
    Rig rig(options);
    rig.grow(blocks);
    rig.options.retain_blocks = 5;
    rig.reopen();
    const BlockPtr next = rig.miner.mine({.bytes = Rig::kBlockBytes}).block;
    rig.disk.set_capacity(rig.disk.used());
    for (int refusals = 0; !rig.chain->accept(next).block; ++refusals)
      ASSERT_LT(refusals, 30) << blocks;
  }
}

TEST(Retention, NeedsNoFreeByteAndSurvivesAPowerCutAtEachStep) {
  for (const ledger::Height checkpoint_blocks : {6, 1000}) {
    Options options = small_files();
    options.checkpoint_blocks = checkpoint_blocks;
    Rig rig(options);
    const Hash tip = rig.grow(40);
    rig.chain.reset();
    rig.disk = MemoryDisk{};
    rig.reopen();
    const Bytes note(40);  // A relay's are no shorter, and they count toward the indexes.
    for (const BlockPtr& block : rig.blocks) rig.chain->accept(block, note);
    const BlockPtr next = rig.miner.mine({.bytes = Rig::kBlockBytes}).block;
    const auto takes_next = [&] {
      for (int turn = 0; turn < 12 && !rig.chain->holds(next->hash()); ++turn)
        rig.chain->accept(next);
      return rig.chain->holds(next->hash());
    };
    const auto reopen_full = [&] {
      rig.reopen();
      rig.disk.set_capacity(rig.disk.used());
    };
    rig.options.retain_blocks = 5;
    rig.chain.reset();
    const MemoryDisk whole = rig.disk;
    bool done = false;
    for (uint64_t changes = 0; !done; ++changes) {
      SCOPED_TRACE(changes);
      rig.disk = whole;
      reopen_full();
      rig.disk.cut_power_after(changes);
      survive_power_cut([&] {
        EXPECT_TRUE(takes_next());
        done = true;
      });
      rig.chain.reset();
      rig.disk.crash(changes);
      reopen_full();
      ASSERT_EQ(rig.chain->opened(), Opened::intact);
      ASSERT_TRUE(rig.chain->holds(tip));
      ASSERT_EQ(rig.chain->headers().tree->root()->height, 0);
      rig.disk.set_capacity(whole.used());
      ASSERT_TRUE(takes_next());
      ASSERT_GE(rig.chain->held().size(), 5);
      rig.chain.reset();
    }
  }
}

TEST(Retention, FreesADiskThatIsSmallerThanALongLog) {
  Rig rig({.checkpoint_blocks = 1000});
  const miner::BlockSpec large{.bytes = 500'000, .huge_transactions = true};
  for (int i = 0; i < 24; ++i) {
    const BlockPtr block = rig.miner.mine(large).block;
    ASSERT_THAT(rig.chain->accept(block, Bytes(40)), IsAccepted());  // with a relay's note
  }
  rig.options.retain_blocks = 5;
  rig.reopen();
  rig.disk.set_capacity(rig.disk.used());
  const BlockPtr next = rig.miner.mine(large).block;
  for (int turn = 0; turn < 12 && !rig.chain->holds(next->hash()); ++turn) rig.chain->accept(next);
  EXPECT_TRUE(rig.chain->holds(next->hash())) << rig.chain->accept(next).reason;
  EXPECT_GE(rig.chain->held().size(), 5);
}

TEST(FullDisk, TakesAStateThatFitsThoughTheLogIsDueToEnd) {
  for (const uint64_t room : {100, 500}) {  // None for a new log, and none for the old one's index
    Rig rig({.checkpoint_blocks = 1000});
    const Hash tip = rig.grow(20);
    rig.options.segment_bytes = 1000;
    rig.reopen();
    rig.disk.set_capacity(rig.disk.used() + room);
    rig.chain->write_state(text("floor"));
    EXPECT_EQ(rig.reopen().read_state().bytes, text("floor"));
    EXPECT_TRUE(rig.chain->holds(tip));
  }
}

TEST(Retention, ThatIsLoweredDoesNotWaitForTheImageOfTheFormerOne) {
  for (const bool full : {false, true}) {
    Rig rig(small_files());
    rig.grow(40);
    rig.options.retain_blocks = 30;
    rig.reopen();
    rig.grow(1);
    ASSERT_GT(rig.disk.size("base-next"), 0);
    const ledger::Height retained = rig.options.retain_blocks = full ? 18 : 10;
    rig.reopen();
    const BlockPtr large = rig.miner.mine({.bytes = 30'000}).block;
    if (full) rig.disk.set_capacity(rig.disk.used() + large->bytes().size() - 1);
    for (int turn = 0; turn < 3; ++turn) rig.chain->accept(large);
    EXPECT_TRUE(rig.chain->holds(large->hash()));
    EXPECT_GE(rig.chain->held().size(), retained);
    EXPECT_LE(rig.chain->held().size(), 2 * retained);
  }
}

TEST(Retention, RemovesTheLogsThatAStopHasLeft) {
  Rig rig(small_files());
  rig.grow(40);
  rig.chain.reset();
  const MemoryDisk whole = rig.disk;
  rig.options.retain_blocks = 10;
  rig.reopen();
  rig.grow(1);
  rig.grow(1);
  const std::string oldest = whole.list("blocks-").at(1);
  ASSERT_EQ(rig.disk.size(oldest), 0);
  rig.chain.reset();
  rig.disk.write(oldest, 0, whole.read(oldest, 0, whole.size(oldest)));
  const ledger::Height base = rig.reopen().base().height;
  rig.grow(1);
  ASSERT_EQ(rig.chain->base().height, base);
  EXPECT_EQ(rig.disk.size(oldest), 0);
}

TEST(Retention, KeepsTheLogsOfBlocksThatWaitForLostOnes) {
  Rig rig(pruning());
  const Hash tip = rig.grow(45);
  const auto first = rig.blocks.begin() + rig.chain->base().height;
  rig.chain.reset();
  for (int lost = 0; lost < 3; ++lost) damage_block(rig.disk, *first[lost]);
  for (const std::string& name : rig.disk.list("blocks-")) {
    if (name.ends_with(".index")) rig.disk.remove(name);
  }
  for (int lost = 0; lost < 3; ++lost) {
    rig.reopen().write_state(text("state"));
    ASSERT_FALSE(rig.chain->holds(tip));
    ASSERT_THAT(rig.chain->accept(first[lost]), IsAccepted());
  }
  EXPECT_TRUE(rig.chain->load(tip));
}

TEST(Scrub, MendsEveryOtherKindOfFile) {
  std::set<std::string> kinds;
  for (size_t file = 0;; ++file) {
    Rig rig(pruning());
    const Snapshot snapshot = rig.chain->write_snapshot(rig.grow(45));
    if (file == rig.disk.list().size()) break;
    const std::string name = rig.disk.list()[file];
    const bool table = name.ends_with(".sst");
    if (name.ends_with(".log") || (name.starts_with("coindb-") && !table)) continue;
    SCOPED_TRACE(name);
    kinds.insert(table ? "table" : name.substr(0, name.find("-0")));
    flip(rig.disk, name, table ? 50 : rig.disk.size(name) / 2);

    for (int pass = 0; pass < 2; ++pass) {
      scrub(*rig.chain);
      EXPECT_EQ(rig.chain->scrub_progress().faults_found, 1);
    }
    EXPECT_EQ(ledger::sha256(rig.chain->read_snapshot(0, snapshot.size)), snapshot.digest);
    const Hash tip = rig.grow(1);
    const Hash digest = rig.chain->write_snapshot(tip).digest;
    // What is left must be enough to build the database from.
    rig.chain.reset();
    for (const char* gone : {"snapshot", "coindb-CURRENT"}) rig.disk.remove(gone);
    EXPECT_EQ(rig.reopen().opened(), Opened::intact);
    EXPECT_EQ(rig.chain->headers().validated.size(), rig.blocks.size() + 1);
    EXPECT_EQ(rig.chain->write_snapshot(tip).digest, digest);
  }
  EXPECT_THAT(kinds, testing::IsSupersetOf(
                         {"base", "base-next", "blocks", "coins", "headers", "snapshot", "table"}));
}

}  // namespace
}  // namespace tessera::store
