// Several blocks for one sync.
#include "store/fixture.h"
#include "store/signature_cache.h"

namespace tessera::store {
namespace {

// Later blocks spend what earlier ones of the run create.
class Runs : public testing::Test {
 protected:
  Runs() : start_(rig_.disk), known_(rig_.blocks.size()) {
    const Hash tip = rig_.grow(8);
    digest_ = rig_.chain->write_snapshot(tip).digest;
    for (const BlockPtr& block : std::span(rig_.blocks).subspan(known_))
      run_.push_back({block, text(block->hash().hex())});
  }

  Chain open(Disk& disk) const { return {disk, rig_.params, rig_.options}; }
  void expect_all(Chain& chain) const {
    ASSERT_EQ(held_by(chain), hashes_of(rig_.blocks));
    for (const auto& [block, note] : run_) {
      EXPECT_EQ(chain.note(block->hash()), note);
      EXPECT_TRUE(std::ranges::equal(chain.load(block->hash()).value()->bytes(), block->bytes()));
    }
    EXPECT_EQ(chain.write_snapshot(run_.back().block->hash()).digest, digest_);
  }

  Rig rig_{{.signature_cache = std::make_shared<SignatureCache>()}};
  MemoryDisk start_;
  size_t known_;
  std::vector<NewBlock> run_;
  Hash digest_;
};

TEST_F(Runs, CostOneSyncAndAreReadBackLikeOtherBlocks) {
  {
    Chain chain = open(start_);
    const uint64_t syncs = start_.syncs();
    ASSERT_EQ(chain.accept_run(run_).size(), run_.size());
    EXPECT_EQ(start_.syncs(), syncs + 1);
    expect_all(chain);
  }
  start_.crash(0);
  rig_.options.segment_bytes = 1;  // The next write ends the log, which is then read by its index.
  for (int opening = 0; opening < 2; ++opening) {
    Chain chain = open(start_);
    EXPECT_EQ(chain.opened(), Opened::intact);
    expect_all(chain);
    chain.write_state(text("state"));
  }
  EXPECT_GT(start_.size("blocks-00000001.index"), 0);
}

TEST_F(Runs, EndBeforeABlockWithAnyFlaw) {
  const Hash parent = run_[3].block->hash();
  std::vector<BlockPtr> bad{transplant(*run_[2].block, rig_.miner.mine({.parent = parent})),
                            run_[5].block, run_[3].block};
  using miner::Flaw;
  for (const Flaw flaw :
       std::initializer_list<Flaw>{Flaw::bad_signature, Flaw::double_spend, Flaw::overpay,
                                   Flaw::bad_version, Flaw::too_old})
    bad.push_back(rig_.miner.mine({.parent = parent, .bytes = 2000, .flaw = flaw}).block);
  for (const BlockPtr& block : bad) {
    MemoryDisk disk = start_;
    Chain chain = open(disk);
    std::vector<NewBlock> run = run_;
    run[4].block = block;
    ASSERT_EQ(chain.accept_run(run).size(), 4);
    EXPECT_EQ(chain.held().size(), known_ + 4);
    EXPECT_THAT(chain.accept_run(std::span(run).subspan(4)), testing::IsEmpty());
    ASSERT_EQ(chain.accept_run(std::span(run_).subspan(4)).size(), 4);
    expect_all(chain);
  }
}

TEST_F(Runs, AreHeldWholeOrNotAtAllAfterACrash) {
  std::set<size_t> seen;
  for (uint64_t seed = 0; seed < 400; ++seed) {
    MemoryDisk disk = start_;
    size_t confirmed = 0;
    disk.cut_power_after(seed % 56);
    survive_power_cut([&] { confirmed = open(disk).accept_run(run_).size(); });
    disk.crash(seed);
    Chain chain = open(disk);
    ASSERT_EQ(chain.opened(), Opened::intact) << seed;
    const size_t held = chain.held().size() - known_;
    ASSERT_GE(held, confirmed) << seed;
    seen.insert(held);
    chain.accept_run(run_);
    expect_all(chain);
  }
  EXPECT_THAT(seen, testing::ElementsAre(0, run_.size()));
}

TEST_F(Runs, OnAFullDiskChangeNothing) {
  Chain chain = open(start_);
  start_.set_capacity(start_.used() + 5000);
  EXPECT_THAT(chain.accept_run(run_), testing::IsEmpty());
  EXPECT_FALSE(chain.holds(run_.front().block->hash()));
  start_.set_capacity(MemoryDisk::kUnlimited);
  EXPECT_EQ(chain.accept_run(run_).size(), run_.size());
  expect_all(chain);
}

}  // namespace
}  // namespace tessera::store
