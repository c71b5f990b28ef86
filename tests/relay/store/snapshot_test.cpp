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

Options retaining(ledger::Height blocks) {
  Options options = small_files();
  options.retain_blocks = blocks;
  return options;
}

// Every header of the rig's one branch, from the pruned ones and the held ones.
void expect_all_headers(const Rig& rig) {
  const OldHeaders old = rig.chain->old_headers();
  EXPECT_EQ(old.start, ledger::Anchor::genesis(rig.params));
  std::vector<Hash> hashes(old.headers.size());
  std::ranges::transform(old.headers, hashes.begin(), &ledger::Header::hash);
  std::ranges::copy(held_by(*rig.chain), std::back_inserter(hashes));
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
  EXPECT_THROW(rig.chain->start_from_snapshot(bytes, snapshot.digest), InputError);

  rig.chain.reset();
  rig.disk = MemoryDisk{};
  rig.blocks.erase(rig.blocks.begin(), std::next(rig.blocks.begin(), static_cast<int>(older)));
  bytes.back() ^= 1;
  EXPECT_FALSE(rig.reopen().start_from_snapshot(bytes, snapshot.digest));
  EXPECT_EQ(rig.disk.used(), 0);
  bytes.back() ^= 1;
  ASSERT_TRUE(rig.chain->start_from_snapshot(bytes, snapshot.digest));
  rig.accept_all();

  EXPECT_EQ(rig.reopen().base(), snapshot.anchor);
  EXPECT_EQ(held_by(*rig.chain), hashes_of(rig.blocks));
  EXPECT_EQ(read_in_chunks(*rig.chain), bytes);
  rig.grow(8, at, 1);
  EXPECT_THAT(rig.chain->accept(rig.miner.mine({.flaw = miner::Flaw::missing_input}).block),
              IsInvalid("unknown"));
  EXPECT_EQ(rig.chain->write_snapshot(at).digest, snapshot.digest);
}

TEST(Retention, BoundsTheDiskAndKeepsTheRecentBlocks) {
  Rig rig(retaining(10));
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
  const MemoryDisk start = rig.disk;
  rig.grow(16);
  const uint64_t changes = rig.disk.changes() - start.changes();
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

TEST(Retention, ALostBaseIsDamageAndTheChainCanBeFetchedAgain) {
  for (const bool removed : {false, true}) {
    Rig rig(retaining(5));
    rig.grow(30);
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
