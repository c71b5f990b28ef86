// What a block costs the disk, and what it costs the tip.
#include <atomic>
#include <future>
#include <random>
#include <semaphore>
#include <thread>

#include "store/disk_file_system.h"
#include "store/fixture.h"
#include "store/forwarding_disk.h"

namespace tessera::store {
namespace {

using testing::Each;

// Tells of each read, and of each batch that the coin database begins to write.
struct WatchedDisk : ForwardingDisk {
  explicit WatchedDisk(Disk& watched) : ForwardingDisk(watched) {}
  Bytes read(const std::string& name, uint64_t offset, size_t size) const override {
    if (on_read) on_read(name);
    return ForwardingDisk::read(name, offset, size);
  }
  void write(const std::string& name, uint64_t offset, ByteView bytes) override {
    if (on_table && offset == 0 && name == std::string("coindb-") + DiskFileSystem::kStagedFile)
      on_table();
    ForwardingDisk::write(name, offset, bytes);
  }

  std::function<void(const std::string&)> on_read;
  std::function<void()> on_table;
};

// A chain of 60 blocks, all of whose coins are in the database, just after a restart.
class Views : public testing::Test {
 protected:
  Views() {
    fork = rig.grow(10);
    rig.grow(40);
    while (rig.blocks.size() < 60) rig.blocks.push_back(rig.miner.mine().block);
    rig.accept_all();
    rig.chain.reset();
    chain.emplace(disk, rig.params, Options{.batch_bytes = 1 << 20});
    disk.on_read = [this](const std::string& name) {
      ++(name.ends_with(".log") ? log_reads : other_reads);
    };
  }
  BlockPtr mine(const miner::BlockSpec& spec = {.bytes = Rig::kBlockBytes}) {
    return rig.miner.mine(spec).block;
  }

  Rig rig;
  Hash fork;
  WatchedDisk disk{rig.disk};
  std::optional<Chain> chain;
  int log_reads = 0;
  int other_reads = 0;
};

TEST_F(Views, ABlockThatWasSentAheadReadsNothing) {
  ASSERT_THAT(chain->accept(mine({})), IsAccepted());
  const BlockPtr block = mine();
  other_reads = 0;
  ASSERT_THAT(chain->precheck(miner::loose_transactions(*block)), Each(Precheck::valid));
  EXPECT_GT(other_reads, 0);
  other_reads = 0;
  EXPECT_THAT(chain->accept(block), IsAccepted());
  EXPECT_EQ(log_reads + other_reads, 0);
}

TEST_F(Views, AnEmptySideBlockReadsNoBlockAndNoSideBlockMakesTheTipReadOne) {
  EXPECT_THAT(chain->accept(mine({.parent = fork})), IsAccepted());
  EXPECT_EQ(log_reads, 0);
  for (const miner::Flaw flaw : {miner::Flaw::none, miner::Flaw::missing_input}) {
    const Outcome side = chain->accept(mine({.parent = fork, .bytes = 2000, .flaw = flaw}));
    EXPECT_EQ(side.kind,
              flaw == miner::Flaw::none ? Outcome::Kind::accepted : Outcome::Kind::invalid);
    EXPECT_GT(std::exchange(log_reads, 0), 40);
    EXPECT_THAT(chain->accept(mine()), IsAccepted());
    EXPECT_EQ(log_reads, 0);
  }
}

TEST_F(Views, ASideBlockGivesWayAfterOneBlocksReadingAndStillGetsThrough) {
  constexpr int kReadsOfABlock = 4;  // The frames and payloads of its body and its undo record.
  const BlockPtr side = mine({.parent = fork, .bytes = 2000});
  const uint64_t changes = rig.disk.changes();
  int attempts = 0;
  for (Outcome outcome; !outcome.block; ++attempts) {
    ASSERT_LT(attempts, 60);
    ASSERT_EQ(rig.disk.changes(), changes);
    std::stop_source interrupt;
    log_reads = 0;
    disk.on_read = [&](const std::string& name) {
      if (name.ends_with(".log") && ++log_reads == 1) interrupt.request_stop();
    };
    outcome = chain->accept(side, {}, {}, interrupt.get_token());
    ASSERT_TRUE(outcome.block || outcome.interrupted) << outcome.reason;
    ASSERT_LE(log_reads, kReadsOfABlock);
  }
  EXPECT_GT(attempts, 30);
}

TEST_F(Views, ASideBlockGetsThroughBetweenTheBlocksThatInterruptIt) {
  const BlockPtr side = mine({.parent = fork, .bytes = 2000});
  for (int attempts = 0; !chain->holds(side->hash()); ++attempts) {
    ASSERT_LT(attempts, 60);
    std::stop_source interrupt;
    log_reads = 0;
    disk.on_read = [&](const std::string& name) {
      if (name.ends_with(".log") && ++log_reads == 12) interrupt.request_stop();
    };
    chain->accept(side, {}, {}, interrupt.get_token());
    disk.on_read = nullptr;
    ASSERT_THAT(chain->accept(mine({})), IsAccepted());
  }
}

TEST_F(Views, AnInterruptedCheckOfSignaturesPassesNothing) {
  const BlockPtr bad = mine({.bytes = 2000, .flaw = miner::Flaw::bad_signature});
  ASSERT_THAT(chain->accept(bad), IsInvalid("signature"));  // Its coins are found by now.
  std::stop_source interrupt;
  interrupt.request_stop();
  EXPECT_TRUE(chain->accept(bad, {}, {}, interrupt.get_token()).interrupted);
  EXPECT_FALSE(chain->holds(bad->hash()));
}

// Both branches are far longer than what stays in memory, and they spend the same coins.
TEST(DeepFork, ReadsEachBlockAFewTimesAndJudgesAsAChainThatHasOnlyTheBranch) {
  constexpr int kDepth = 80;
  Rig rig({.batch_bytes = 70'000});
  const Hash fork = rig.grow(10);
  const std::vector<BlockPtr> below = rig.blocks;
  rig.grow(kDepth);
  rig.chain.reset();
  WatchedDisk disk(rig.disk);
  Chain chain(disk, rig.params, rig.options);
  MemoryDisk other_disk;
  Chain alone(other_disk, rig.params);
  for (const BlockPtr& block : below) ASSERT_THAT(alone.accept(block), IsAccepted());

  int log_reads = 0;
  std::stop_source interrupt;
  std::mt19937 random(1);
  disk.on_read = [&](const std::string& name) {
    log_reads += name.ends_with(".log") ? 1 : 0;
    if (random() % 100 == 0) interrupt.request_stop();
  };
  const auto expect_alike = [&](const BlockPtr& block) {
    Outcome outcome{.interrupted = true};
    while (outcome.interrupted) outcome = chain.accept(block, {}, {}, (interrupt = {}).get_token());
    const Outcome expected = alone.accept(block);
    EXPECT_EQ(std::pair(outcome.kind, outcome.reason), std::pair(expected.kind, expected.reason));
    return outcome.block.has_value();
  };
  std::vector<BlockPtr> side;
  for (Hash parent = fork; side.size() < kDepth + 20; parent = side.back()->hash()) {
    // What the branch has spent already, and what only the other one has made.
    const auto empty = [&] { return rig.miner.mine({.parent = parent}); };
    if (!side.empty()) {
      EXPECT_FALSE(expect_alike(transplant(*side[random() % side.size()], empty())));
      EXPECT_FALSE(expect_alike(transplant(*rig.blocks.back(), empty())));
    }
    side.push_back(
        rig.miner.mine({.parent = parent, .bytes = Rig::kBlockBytes, .variant = 1}).block);
    ASSERT_TRUE(expect_alike(side.back()));
    if (side.size() == kDepth) {
      EXPECT_THAT(disk.list(), testing::Contains("fork-side-CURRENT"));
      EXPECT_LT(log_reads, 80 * kDepth);  // Each block again for each would be 1,400 * kDepth.
    }
  }
  EXPECT_THAT(rig.disk.list("fork-"), testing::IsEmpty());
  const Hash tip = side.back()->hash();
  EXPECT_EQ(chain.write_snapshot(tip).digest, alone.write_snapshot(tip).digest);
}

// The database's writer stands still for the first tips, and runs beside the later ones.
TEST(DeepFork, TheTipsAfterItDoNotWaitForTheDatabaseAndAreJudgedAlike) {
  constexpr int kDepth = 80;
  Rig rig({.batch_bytes = 70'000});
  const Hash fork = rig.grow(10);
  rig.grow(kDepth);
  const BlockPtr loser = rig.blocks.back();
  Hash tip = rig.grow(kDepth, fork, 1);
  rig.chain.reset();

  std::promise<void> go_on;
  std::atomic<bool> holding = false;
  std::atomic<bool> waited = false;
  std::counting_semaphore<> held(0);
  WatchedDisk disk(rig.disk);
  disk.on_table = [&, released = go_on.get_future().share()] {
    if (!holding || waited) return;
    held.release();
    waited = released.wait_for(60s) == std::future_status::timeout;
  };
  rig.options.threads = 1;
  Chain chain(disk, rig.params, rig.options);
  const auto extend = [&](int blocks) {
    for (int i = 0; i < blocks; ++i) {
      const auto empty = [&] { return rig.miner.mine({.parent = tip}); };
      const BlockPtr earlier = rig.blocks.end()[-1 - i];
      EXPECT_THAT(chain.accept(transplant(*earlier, empty())), IsInvalid("already spent"));
      EXPECT_THAT(chain.accept(transplant(*loser, empty())), IsInvalid("already spent"));
      rig.blocks.push_back(rig.miner.mine({.parent = tip, .bytes = Rig::kBlockBytes}).block);
      ASSERT_THAT(chain.accept(rig.blocks.back()), IsAccepted());
      tip = rig.blocks.back()->hash();
    }
  };
  holding = true;
  extend(5);
  EXPECT_TRUE(held.try_acquire_for(30s)) << "the writer was never held";
  go_on.set_value();
  EXPECT_FALSE(waited);
  extend(40);

  MemoryDisk other_disk;
  Chain alone(other_disk, rig.params);
  for (const BlockPtr& block : rig.blocks) ASSERT_THAT(alone.accept(block), IsAccepted());
  EXPECT_EQ(chain.write_snapshot(tip).digest, alone.write_snapshot(tip).digest);
}

// A small block's four reads are made to take as long as a full block's do.
TEST(DeepFork, TheFirstTipAfterItDoesNotWaitForTheDatabase) {
  constexpr int kDepth = 80;
  Rig rig({.batch_bytes = 70'000});
  const Hash fork = rig.grow(10);
  rig.grow(kDepth);
  const Hash level = rig.grow(kDepth, fork, 1);
  rig.chain.reset();
  std::atomic<bool> slow = false;
  WatchedDisk disk(rig.disk);
  disk.on_read = [&](const std::string& name) {
    if (slow && name.ends_with(".log")) std::this_thread::sleep_for(8ms);
  };
  rig.options.threads = 1;
  Chain chain(disk, rig.params, rig.options);
  const BlockPtr winner = rig.miner.mine({.parent = level}).block;
  const BlockPtr next = rig.miner.mine({.parent = winner->hash()}).block;

  slow = true;
  const auto began = std::chrono::steady_clock::now();
  ASSERT_THAT(chain.accept(winner), IsAccepted());
  ASSERT_THAT(chain.accept(next), IsAccepted());
  const Duration took = std::chrono::steady_clock::now() - began;
  slow = false;
  EXPECT_LT(to_seconds(took), 2);
}

// The first batch is held until the blocks stop for it, and the second until they go on.
TEST(SlowDatabase, ABlockWaitsForOneBatchAndNotForAll) {
  constexpr int kBlocks = 300;
  Rig rig({.batch_bytes = 70'000});
  rig.grow(10);
  rig.chain.reset();
  std::vector<BlockPtr> blocks;
  while (blocks.size() < kBlocks)
    blocks.push_back(rig.miner.mine({.bytes = Rig::kBlockBytes}).block);

  std::atomic<int> accepted = 0;
  std::atomic<int> stopped_at = -1;
  std::atomic<int> batches = 0;
  std::atomic<bool> went_on = false;
  WatchedDisk disk(rig.disk);
  rig.options.threads = 1;
  disk.on_table = [&] {
    const int batch = accepted > 0 ? ++batches : 0;
    while (batch == 1 && stopped_at.exchange(accepted) != accepted) std::this_thread::sleep_for(1s);
    for (int turn = 0; batch == 2 && turn < 3000 && !(went_on = accepted > stopped_at); ++turn)
      std::this_thread::sleep_for(10ms);
  };
  {
    Chain chain(disk, rig.params, rig.options);
    for (const BlockPtr& block : blocks) {
      ASSERT_THAT(chain.accept(block), IsAccepted());
      ++accepted;
    }
  }
  EXPECT_TRUE(went_on) << "the blocks stopped at " << stopped_at;
}

TEST(CoinCache, ForgetsACoinWhoseSpendingHasReachedTheDatabase) {
  Rig rig;
  rig.grow(12);
  const BlockPtr spender = rig.miner.mine({.bytes = 1200}).block;
  ASSERT_THAT(rig.chain->precheck(miner::loose_transactions(*spender)), Each(Precheck::valid));
  ASSERT_THAT(rig.chain->accept(spender), IsAccepted());
  for (int later = 0; later < 12; ++later) {
    const miner::Mined empty = rig.miner.mine();
    ASSERT_THAT(rig.chain->accept(transplant(*spender, empty)), IsInvalid("already spent"));
    ASSERT_THAT(rig.chain->accept(empty.block), IsAccepted());
  }
}

}  // namespace
}  // namespace tessera::store
