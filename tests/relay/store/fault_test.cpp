#include "base/error.h"
#include "store/fixture.h"
#include "store/forwarding_disk.h"
#include "store/records.h"
#include "store/signature_cache.h"

namespace tessera::store {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

// A history with a fork that overtakes, and an invalid block after every third valid one.
struct History {
  History() {
    source.options.signature_cache = std::make_shared<SignatureCache>();
    const Hash fork = source.grow(4);
    source.grow(3);
    source.grow(6, fork, 1);
    for (size_t index = 2; index < blocks().size(); index += 3) {
      poison[index] = source.miner
                          .mine({.parent = blocks()[index]->hash(),
                                 .bytes = 2000,
                                 .flaw = miner::Flaw::bad_signature})
                          .block;
    }
  }

  const std::vector<BlockPtr>& blocks() const { return source.blocks; }
  Chain open(Disk& disk) const { return {disk, source.params, source.options}; }

  // The state record counts the blocks. `confirmed` is how many were reported as accepted.
  void play(Chain& chain, size_t& confirmed) const {
    while (confirmed < blocks().size()) {
      const size_t index = confirmed;
      ASSERT_THAT(chain.accept(blocks()[index], {}, bytes_of(index + 1)), IsAccepted());
      ++confirmed;
      if (!poison.contains(index)) continue;
      ASSERT_THAT(accept_mending(chain, poison.at(index)), IsInvalid("signature"));
    }
  }

  // A side block may need a later block that is damaged. The relay fetches that and tries again.
  Outcome accept_mending(Chain& chain, const BlockPtr& block) const {
    Outcome outcome = chain.accept(block, {}, bytes_of(SIZE_MAX));
    for (const Hash& damaged : chain.damaged()) {
      if (outcome.reason.find(damaged.hex()) == std::string::npos) continue;
      EXPECT_THAT(chain.accept(*std::ranges::find(blocks(), damaged, &ledger::Block::hash)),
                  IsAccepted());
      return accept_mending(chain, block);
    }
    return outcome;
  }

  // Afterwards everything must be held, with the right coins, also after another restart.
  void expect_recovery(Disk& disk, size_t confirmed) {
    {
      Chain chain = open(disk);
      play(chain, confirmed);
    }
    Chain chain = open(disk);
    EXPECT_EQ(chain.opened(), Opened::intact);
    EXPECT_THAT(held_by(chain), testing::UnorderedElementsAreArray(hashes_of(blocks())));
    const Hash tip = blocks().back()->hash();
    EXPECT_EQ(chain.write_snapshot(tip).digest, source.chain->write_snapshot(tip).digest);
  }

  MemoryDisk full_disk() const {
    MemoryDisk disk;
    Chain chain = open(disk);
    size_t confirmed = 0;
    play(chain, confirmed);
    return disk;
  }

  Rig source;
  std::map<size_t, BlockPtr> poison;
};

// Each takes an equal share of the seeds, so that they can run side by side.
constexpr int kShares = 6;
using ManyFaults = testing::TestWithParam<int>;
INSTANTIATE_TEST_SUITE_P(Share, ManyFaults, testing::Range(0, kShares));

TEST_P(ManyFaults, ACrashAtAnyWriteLosesNothingConfirmedAndAddsNothingInvalid) {
  History history;
  const uint64_t changes = history.full_disk().changes();
  ASSERT_GT(changes, 150);
  for (uint64_t seed = GetParam(); seed < 6 * changes; seed += kShares) {
    SCOPED_TRACE(seed);
    MemoryDisk disk;
    size_t confirmed = 0;
    // The second cut strikes while the first is being recovered from.
    for (const uint64_t cut : {seed % changes, seed % 13}) {
      disk.cut_power_after(cut);
      survive_power_cut([&] {
        Chain chain = history.open(disk);
        history.play(chain, confirmed);
      });
      disk.crash(seed);

      const Chain chain = history.open(disk);
      ASSERT_NE(chain.opened(), Opened::damaged);
      const std::vector<Hash> held = held_by(chain);
      ASSERT_THAT(held.size(), testing::AnyOf(confirmed, confirmed + 1));
      std::vector<Hash> expected = hashes_of(history.blocks());
      expected.resize(held.size());
      ASSERT_EQ(held, expected);
      ASSERT_EQ(Reader(chain.read_state().bytes).get<size_t>(), held.size());
      confirmed = held.size();
    }
    history.expect_recovery(disk, confirmed);
  }
}

TEST(Faults, NoCrashMakesOpeningBuildTheDatabaseAgain) {
  Rig rig;
  rig.grow(6);
  const MemoryDisk start = rig.disk;
  ASSERT_THAT(start.list("coindb-"), testing::Not(testing::IsEmpty()));
  rig.reopen();
  rig.grow(20);  // Enough for the tables to be merged.
  for (uint64_t seed = 0, changes = rig.disk.changes() - start.changes(); seed < 2 * changes;
       ++seed) {
    rig.chain.reset();
    rig.disk = start;
    rig.disk.cut_power_after(seed % changes);
    survive_power_cut([&] {
      rig.reopen();
      for (const BlockPtr& block : rig.blocks) rig.chain->accept(block);
    });
    rig.disk.crash(seed);
    const std::vector<std::string> files = rig.disk.list("coindb-");
    rig.reopen();
    ASSERT_EQ(rig.disk.list("coindb-"), files) << seed;
  }
}

TEST(Faults, AFullDiskDelaysBlocksAndLosesNone) {
  History history;
  const uint64_t needed = history.full_disk().used();
  for (uint64_t capacity = 0; capacity < needed / 2; capacity += 61) {
    SCOPED_TRACE(capacity);
    MemoryDisk disk;
    disk.set_capacity(capacity);
    size_t confirmed = 0;
    {
      Chain chain = history.open(disk);
      Outcome outcome;
      while ((outcome = chain.accept(history.blocks().at(confirmed))).block) ++confirmed;
      ASSERT_EQ(outcome.kind, Outcome::Kind::unavailable);
      EXPECT_THAT(outcome.reason, HasSubstr("full"));
      EXPECT_THROW(chain.write_state(Bytes(needed)), DiskError);
      EXPECT_EQ(chain.read_state().status, StoredState::Status::absent);
      MemoryDisk copy = disk;
      copy.crash(capacity);
      EXPECT_EQ(history.open(copy).held().size(), confirmed);
      disk.set_capacity(MemoryDisk::kUnlimited);
      history.play(chain, confirmed);
    }
    history.expect_recovery(disk, confirmed);
  }
}

TEST_P(ManyFaults, AnyDamageIsReportedOrHarmless) {
  History history;
  const MemoryDisk sound = history.full_disk();
  std::map<Opened, int> seen;
  constexpr uint64_t kSeeds = 1500 / kShares;
  for (uint64_t seed = GetParam() * kSeeds; seed < (GetParam() + 1) * kSeeds; ++seed) {
    SCOPED_TRACE(seed);
    MemoryDisk disk = sound;
    if (seed % 10 == 0) {
      disk.remove(disk.list()[seed / 10 % disk.list().size()]);
    } else {
      seed % 3 == 0 ? disk.cut_file(seed) : disk.flip_byte(seed);
    }
    {
      Chain chain = history.open(disk);
      ++seen[chain.opened()];
      if (chain.opened() != Opened::damaged) {
        ASSERT_EQ(held_by(chain), hashes_of(history.blocks()));
        ASSERT_EQ(Reader(chain.read_state().bytes).get<size_t>(), history.blocks().size());
      }
      for (const BlockPtr& block : history.blocks()) {
        const std::optional<ValidBlock> loaded = chain.load(block->hash());
        ASSERT_EQ(loaded.has_value(), chain.holds(block->hash()));
        ASSERT_TRUE(!loaded || std::ranges::equal((*loaded)->bytes(), block->bytes()));
      }
      size_t confirmed = 0;
      history.play(chain, confirmed);
    }
    history.expect_recovery(disk, history.blocks().size());
  }
  EXPECT_GT(seen[Opened::damaged], 300 / kShares);
  EXPECT_GT(seen[Opened::intact], 100 / kShares);
}

TEST(Faults, DamageCostsTheBlockAndItsDescendantsButNoOtherBranch) {
  Rig rig{Options{}};
  const Hash fork = rig.grow(1);
  rig.grow(2);
  const Hash side = rig.grow(1, fork);
  damage_block(rig.disk, *rig.blocks[3]);
  EXPECT_EQ(rig.reopen().opened(), Opened::damaged);
  EXPECT_THAT(held_by(*rig.chain), testing::ElementsAre(testing::_, testing::_, fork, side));
}

TEST(Faults, DamageToTheLastBlockIsNoTornWrite) {
  Rig rig{Options{}};
  damage_block(rig.disk, *rig.blocks.back());
  EXPECT_EQ(rig.reopen().opened(), Opened::damaged);
}

TEST(Faults, NoCrashHidesDamageBeforeTheCallerHasRecordedIt) {
  Rig rig{Options{}};
  rig.grow(3);
  rig.chain->write_state(text("trusted"));
  damage_block(rig.disk, *rig.blocks[3]);
  const MemoryDisk damaged = rig.disk;
  for (uint64_t cut = 0; cut < 60; ++cut) {
    rig.disk = damaged;
    rig.disk.cut_power_after(cut);
    survive_power_cut([&] {
      rig.reopen();
      rig.accept_all();
      rig.chain->write_state(text("distrusted"));
    });
    rig.disk.crash(cut);
    const StoredState state = rig.reopen().read_state();
    EXPECT_EQ(rig.chain->opened() == Opened::damaged, state.bytes != text("distrusted")) << cut;
  }
  EXPECT_EQ(rig.chain->opened(), Opened::intact);
}

TEST(Faults, ABlockDamagedWhileRunningIsReportedAndTakenAgain) {
  Rig rig;
  rig.grow(20);
  for (int empty = 0; empty < 10; ++empty) rig.chain->accept(rig.miner.mine().block);
  const BlockPtr victim = rig.blocks[4];
  damage_block(rig.disk, *victim);
  rig.reopen();
  // Without images, the way to a new database leads through the victim.
  for (const char* name : {"coins", "coins-older"}) rig.disk.remove(name);
  for (const std::string& name : rig.disk.list("coindb-")) rig.disk.remove(name);
  EXPECT_FALSE(rig.chain->load(victim->hash()));
  EXPECT_FALSE(rig.chain->holds(victim->hash()));
  EXPECT_THAT(rig.chain->damaged(), testing::ElementsAre(victim->hash()));

  const BlockPtr next = rig.miner.mine({.bytes = 1200}).block;
  EXPECT_THAT(rig.chain->accept(next).reason, HasSubstr(victim->hash().hex()));
  EXPECT_THAT(rig.chain->accept(victim), IsAccepted());
  EXPECT_THAT(rig.chain->damaged(), testing::IsEmpty());
  EXPECT_THAT(rig.chain->accept(next), IsAccepted());
  EXPECT_TRUE(rig.reopen().load(victim->hash()));
}

// The victim spent the coins that its rivals spend, and nobody has another copy of it.
TEST(Faults, ABlockLostForGoodHoldsUpNeitherItsRivalsNorTheTip) {
  for (const int below : {1, 3, 7, 12}) {
    Rig rig;
    const Hash fork = rig.grow(below);
    const BlockPtr earlier = rig.blocks.back();
    rig.grow(1);
    const BlockPtr victim = rig.blocks.back();
    const Hash tip = rig.grow(20);
    const BlockPtr later = rig.blocks.back();
    damage_block(rig.disk, *victim);
    ASSERT_FALSE(rig.reopen().load(victim->hash()));

    const BlockPtr rival =
        rig.miner.mine({.parent = fork, .bytes = Rig::kBlockBytes, .variant = 1}).block;
    EXPECT_THAT(rig.chain->accept(rival), IsAccepted()) << below;
    const auto on = [&](const Hash& parent) { return rig.miner.mine({.parent = parent}); };
    EXPECT_THAT(rig.chain->accept(transplant(*later, on(fork))), IsInvalid("")) << below;
    EXPECT_THAT(rig.chain->accept(transplant(*earlier, on(fork))), IsInvalid("")) << below;
    rig.grow(1, tip);
    EXPECT_THAT(rig.chain->damaged(), testing::ElementsAre(victim->hash()));
  }
}

TEST(Faults, DataOfAnotherVersionOrChainIsLeftAlone) {
  Rig rig;
  rig.grow(10);
  rig.chain.reset();
  const uint64_t changes = rig.disk.changes();
  EXPECT_THAT([&] { Chain(rig.disk, ledger::ChainParams::tessera()); },
              ThrowsMessage<InputError>(HasSubstr("another chain")));
  EXPECT_EQ(rig.disk.changes(), changes);

  const std::string name = rig.disk.list().front();
  auto frame = Reader(rig.disk.read(name, 0, sizeof(Frame))).get<Frame>();
  frame.version = 3;
  frame.checksum = frame.own_checksum();
  rig.disk.write(name, 0, bytes_of(frame));
  EXPECT_THAT([&] { rig.reopen(); }, ThrowsMessage<InputError>(HasSubstr("format version 3")));
  EXPECT_EQ(rig.disk.changes(), changes + 1);
}

TEST(Rebuild, ThatFillsTheDiskGivesTheRoomBackAndWaitsForMore) {
  Rig rig;
  rig.grow(20);
  const BlockPtr next = rig.miner.mine({.bytes = Rig::kBlockBytes}).block;
  rig.chain.reset();
  for (const std::string& name : rig.disk.list("coindb-")) rig.disk.remove(name);
  rig.disk.set_capacity(rig.disk.used() + 3000);
  rig.reopen();
  EXPECT_THAT(rig.disk.list("coindb-"), testing::IsEmpty());
  for (int tries = 0; tries < 5; ++tries) {
    EXPECT_THAT(rig.chain->accept(next).reason, HasSubstr("too full to build the coin database"));
  }
  rig.disk.set_capacity(MemoryDisk::kUnlimited);
  EXPECT_THAT(rig.chain->accept(next), IsAccepted());
}

// Neither disk ever shows more room than just after the failure.
TEST(Rebuild, ThatFailedForLackOfRoomWhichIsBackAlreadyIsRepeated) {
  constexpr uint64_t kRoom = 30 << 20;
  struct Shared final : ForwardingDisk {
    using ForwardingDisk::ForwardingDisk;
    uint64_t room() const override { return full && !thin ? 0 : kRoom; }
    void write(const std::string& name, uint64_t offset, ByteView bytes) override {
      if (full) throw DiskFull("no space left");
      ForwardingDisk::write(name, offset, bytes);
    }
    // Another program has met the full disk too, and tidies up at the same time.
    void remove(const std::string& name) override {
      if (!thin && name == "coindb-CURRENT") full = false;
      ForwardingDisk::remove(name);
    }
    bool thin = false;
    bool full = true;
  };
  for (const bool thin : {false, true}) {
    Rig rig;
    rig.grow(20);
    rig.chain.reset();
    for (const std::string& name : rig.disk.list("coindb-")) rig.disk.remove(name);
    Shared disk(rig.disk);
    disk.thin = thin;
    Chain chain(disk, rig.params, rig.options);
    ASSERT_THAT(disk.list("coindb-"), testing::IsEmpty());
    disk.full = false;
    EXPECT_THAT(chain.accept(rig.miner.mine({.bytes = Rig::kBlockBytes}).block), IsAccepted());
  }
}

}  // namespace
}  // namespace tessera::store
