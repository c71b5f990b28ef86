#include "base/error.h"
#include "store/fixture.h"

namespace tessera::store {
namespace {

Bytes read_in_chunks(const Chain& chain) {
  Bytes bytes;
  for (Bytes chunk; !(chunk = chain.read_snapshot(bytes.size(), 100)).empty();)
    append(bytes, chunk);
  return bytes;
}

bool start_from(Chain& chain, ByteView bytes, const Hash& digest) {
  for (size_t at = 0; at < bytes.size(); at += 100) {
    chain.receive_snapshot(at, bytes.subspan(at, std::min<size_t>(100, bytes.size() - at)));
  }
  return chain.start_from_snapshot(digest);
}

Options retaining(ledger::Height blocks) {
  Options options = small_files();
  options.retain_blocks = blocks;
  return options;
}

// Every header of the rig's one branch, from the pruned ones and the held ones.
void expect_all_headers(const Rig& rig) {
  const Headers headers = rig.chain->headers();
  EXPECT_EQ(headers.tree->anchor_at(headers.validated.front()),
            ledger::Anchor::genesis(rig.params));
  std::vector<Hash> hashes;
  for (const ledger::Entry* entry : std::span(headers.validated).subspan(1)) {
    EXPECT_EQ(entry->header.hash(), entry->hash);
    hashes.push_back(entry->hash);
  }
  EXPECT_EQ(hashes, hashes_of(rig.blocks));
}

TEST(Snapshot, StartsAnotherChainThatThenValidatesAlone) {
  Rig rig;
  const Hash at = rig.grow(15);
  const size_t older = rig.blocks.size();
  rig.grow(5);
  EXPECT_FALSE(rig.chain->snapshot());
  EXPECT_THROW(rig.chain->write_snapshot(Hash{}), InputError);
  const Snapshot snapshot = rig.chain->write_snapshot(at);
  Bytes bytes = read_in_chunks(*rig.chain);
  EXPECT_EQ(bytes.size(), snapshot.size);
  EXPECT_EQ(snapshot.anchor.header.hash(), at);
  EXPECT_FALSE(start_from(*rig.chain, bytes, snapshot.digest));  // It would lose work.

  rig.chain.reset();
  rig.disk = MemoryDisk{};
  rig.blocks.erase(rig.blocks.begin(), std::next(rig.blocks.begin(), static_cast<int>(older)));
  bytes.back() ^= 1;
  EXPECT_FALSE(start_from(rig.reopen(), bytes, snapshot.digest));
  EXPECT_EQ(rig.disk.used(), 0);
  bytes.back() ^= 1;
  ASSERT_TRUE(start_from(*rig.chain, bytes, snapshot.digest));
  rig.accept_all();

  EXPECT_EQ(rig.reopen().base(), snapshot.anchor);
  EXPECT_EQ(held_by(*rig.chain), hashes_of(rig.blocks));
  EXPECT_EQ(read_in_chunks(*rig.chain), bytes);
  rig.grow(8, at, 1);
  EXPECT_THAT(rig.chain->accept(rig.miner.mine({.flaw = miner::Flaw::missing_input}).block),
              IsInvalid("unknown"));
  EXPECT_EQ(rig.chain->write_snapshot(at).digest, snapshot.digest);
}

TEST(Snapshot, ReplacesAChainThatIsBehindWhateverTheCrash) {
  Rig rig;
  rig.grow(8);
  rig.chain->write_state(text("floor"));
  const MemoryDisk behind = rig.disk;
  const std::vector<Hash> held_before = held_by(*rig.chain);
  const Snapshot snapshot = rig.chain->write_snapshot(rig.grow(10));
  const Bytes bytes = read_in_chunks(*rig.chain);
  const BlockPtr next = rig.miner.mine({.bytes = Rig::kBlockBytes}).block;

  bool uncut = false;
  for (uint64_t cut = 0; !uncut; ++cut) {
    SCOPED_TRACE(cut);
    rig.chain.reset();
    rig.disk = behind;
    rig.reopen();
    rig.disk.cut_power_after(cut);
    survive_power_cut([&] { uncut = start_from(*rig.chain, bytes, snapshot.digest); });
    rig.disk.crash(cut);
    ASSERT_EQ(rig.reopen().opened(), Opened::intact);
    EXPECT_EQ(rig.chain->read_state().bytes, text("floor"));
    if (rig.chain->base() != snapshot.anchor) {
      ASSERT_EQ(held_by(*rig.chain), held_before);
      ASSERT_TRUE(start_from(*rig.chain, bytes, snapshot.digest));
    }
    ASSERT_THAT(rig.chain->accept(next), IsAccepted());
    EXPECT_THAT(held_by(rig.reopen()), testing::ElementsAre(next->hash()));
    EXPECT_THAT(rig.disk.list(), testing::IsSupersetOf(behind.list("blocks-")));
  }
}

TEST(Snapshot, BringsBackTheStoredBlocksAboveIt) {
  Rig rig;
  rig.grow(4);
  const Snapshot snapshot = rig.chain->write_snapshot(rig.grow(10));
  const Bytes bytes = read_in_chunks(*rig.chain);
  const Hash tip = rig.grow(3);
  rig.chain.reset();
  for (const std::string& name : rig.disk.list("blocks-00000001")) rig.disk.remove(name);
  ASSERT_FALSE(rig.reopen().holds(tip));
  ASSERT_TRUE(start_from(*rig.chain, bytes, snapshot.digest));
  ASSERT_TRUE(rig.chain->holds(tip));
  rig.grow(1);
}

TEST(Retention, BoundsTheDiskAndKeepsTheRecentBlocks) {
  Options options = retaining(10);
  options.checkpoint_blocks = Options{}.checkpoint_blocks;
  Rig rig(options);
  uint64_t most_used = 0;
  for (int step = 1; step <= 200; ++step) {
    rig.grow(1);
    if (step % 7 == 0) {
      ASSERT_EQ(rig.reopen().opened(), Opened::intact);
    }
    ASSERT_GE(rig.chain->held().size(), std::min(step, 10));
    ASSERT_LE(rig.chain->held().size(), 22);
    most_used = std::max(most_used, rig.disk.used());
  }
  EXPECT_LT(most_used, 200 * Rig::kBlockBytes / 2);
  EXPECT_FALSE(rig.chain->load(rig.blocks[5]->hash()));
  expect_all_headers(rig);
  rig.grow(12, rig.chain->base().header.hash(), 1);
}

TEST(Retention, SurvivesACrashAtAnyWrite) {
  Rig rig(retaining(3));
  rig.reopen();
  const MemoryDisk start = rig.disk;
  rig.reopen();
  const uint64_t opened = rig.disk.changes();
  rig.grow(16);
  const uint64_t changes = rig.disk.changes() - opened;
  const Hash tip = rig.blocks.back()->hash();
  const Hash digest = rig.chain->write_snapshot(tip).digest;
  for (uint64_t cut = 0; cut < changes; ++cut) {
    SCOPED_TRACE(cut);
    rig.disk = start;
    size_t next = 2;
    const auto play = [&] {
      for (; next < rig.blocks.size(); ++next) {
        ASSERT_THAT(rig.chain->accept(rig.blocks[next]), IsAccepted());
      }
    };
    rig.reopen();
    rig.disk.cut_power_after(cut);
    EXPECT_THROW(play(), PowerCut);
    rig.disk.crash(cut);
    ASSERT_EQ(rig.reopen().opened(), Opened::intact);
    play();
    expect_all_headers(rig);
    ASSERT_EQ(rig.chain->write_snapshot(tip).digest, digest);
  }
}

TEST(Retention, WithNoSoundImageAndNoDatabaseTheChainStartsAgain) {
  Rig rig(retaining(5));
  rig.grow(30);
  rig.chain.reset();
  for (const char* gone : {"base-next", "coins", "coins-older", "coindb-CURRENT"})
    rig.disk.remove(gone);
  flip(rig.disk, "base", 300);
  EXPECT_EQ(rig.reopen().opened(), Opened::damaged);
  EXPECT_EQ(rig.chain->base().height, 0);
  rig.accept_all();
}

const std::array<void (*)(Disk&), 3> kLossesOfTheBase{
    [](Disk& disk) { flip(disk, "base", 20); }, [](Disk& disk) { disk.truncate("base", 100); },
    [](Disk& disk) { disk.remove("base"); }};

void expect_to_outlive(Rig& rig, void (*loss)(Disk&)) {
  const std::vector<Hash> held = held_by(*rig.chain);
  rig.chain.reset();
  loss(rig.disk);
  EXPECT_EQ(rig.reopen().opened(), Opened::damaged);
  ASSERT_EQ(held_by(*rig.chain), held);
  rig.chain->write_state(text("recovered"));
  EXPECT_EQ(rig.reopen().opened(), Opened::intact);
  EXPECT_EQ(held_by(*rig.chain), held);
  rig.grow(12);
}

TEST(Retention, ALostBaseCostsNoBlockAndNoHeader) {
  for (const auto loss : kLossesOfTheBase) {
    Rig rig(retaining(5));
    rig.grow(30);
    expect_to_outlive(rig, loss);
    expect_all_headers(rig);
  }
}

TEST(Retention, ALostBaseIsFoundInTheSnapshotThatItCameFrom) {
  for (const auto loss : kLossesOfTheBase) {
    Rig rig(retaining(50));
    const Hash digest = rig.chain->write_snapshot(rig.grow(10)).digest;
    const Bytes bytes = read_in_chunks(*rig.chain);
    rig.chain.reset();
    rig.disk = {};
    ASSERT_TRUE(start_from(rig.reopen(), bytes, digest));
    rig.grow(5);
    expect_to_outlive(rig, loss);
  }
}

TEST(Retention, WithoutItsBaseAndOldHeadersItGoesOnFromAnotherImage) {
  Rig rig(retaining(5));
  const Hash tip = rig.grow(32);
  rig.chain.reset();
  rig.disk.truncate("base", 100);
  for (const std::string& name : rig.disk.list("headers-")) rig.disk.remove(name);
  ASSERT_TRUE(rig.reopen().holds(tip));
  rig.grow(12);
}

TEST(Retention, ALostBaseWithNoOtherCoinsIsDamageAndTheChainCanBeFetchedAgain) {
  for (const bool removed : {false, true}) {
    Rig rig(retaining(5));
    rig.grow(30);
    rig.chain.reset();
    for (const char* gone : {"base-next", "coins", "coins-older", "coindb-CURRENT"})
      rig.disk.remove(gone);
    removed ? rig.disk.remove("base") : rig.disk.truncate("base", 100);
    rig.options.retain_blocks = 0;
    EXPECT_EQ(rig.reopen().opened(), Opened::damaged);
    EXPECT_EQ(rig.chain->base().height, 0);
    rig.accept_all();
    rig.chain->write_state(text("recovered"));
    EXPECT_EQ(rig.reopen().opened(), Opened::intact);
    EXPECT_EQ(held_by(*rig.chain), hashes_of(rig.blocks));
  }
}

}  // namespace
}  // namespace tessera::store
