// Each call to the disk goes wrong in turn, and then the disk is sound again. That may cost a
// retry, and nothing else.
#include "store/fixture.h"
#include "store/flaky_disk.h"
#include "store/signature_cache.h"

namespace tessera::store {
namespace {

using Fault = FlakyDisk::Fault;

// As the relay does: it tries again after an error.
auto patiently(const auto& action) {
  for (int tries = 1;; ++tries) {
    try {
      return action();
    } catch (const DiskError&) {
      if (tries == 50) throw;
    }
  }
}

Outcome accept_patiently(Chain& chain, const BlockPtr& block, size_t state = 0) {
  return patiently([&] {
    Outcome outcome = chain.accept(block, {}, bytes_of(state));
    if (outcome.kind == Outcome::Kind::unavailable) throw DiskError(outcome.reason);
    return outcome;
  });
}

Options pruning() {
  Options options = small_files();
  options.retain_blocks = 5;
  options.signature_cache = std::make_shared<SignatureCache>();
  return options;
}

struct Drill {
  FlakyDisk::Plan plan;  // Its first call is counted up.
  const char* name = "";
};

// A pruned directory with a snapshot, and blocks that take it through a fork and another pruning.
class PassingFaults : public testing::TestWithParam<Drill> {
 protected:
  PassingFaults() {
    const Hash fork = rig_.grow(14);
    snapshot_ = rig_.chain->write_snapshot(fork);
    image_ = rig_.chain->read_snapshot(0, snapshot_.size);
    rig_.grow(1);
    start_ = rig_.disk;
    stored_ = held_by(*rig_.chain);
    known_ = rig_.blocks.size();
    poison_ = rig_.miner.mine({.bytes = 2000, .flaw = miner::Flaw::double_spend}).block;
    tip_ = rig_.chain->write_snapshot(rig_.grow(6, fork, 1));
  }

  // Runs `work` on a copy of `start` once for each call that it makes to the disk, then `check`
  // after a power cut.
  void at_each_call(const MemoryDisk& start, const std::function<void(FlakyDisk&)>& work,
                    const std::function<void(Chain&)>& check) {
    FlakyDisk::Plan plan = GetParam().plan;
    uint64_t struck = 0;
    for (uint64_t calls = 1; plan.first_call < calls && !HasFailure(); plan.first_call += kStep) {
      SCOPED_TRACE(plan.first_call);
      MemoryDisk disk = start;
      FlakyDisk flaky(disk, plan);
      ASSERT_NO_THROW(work(flaky));
      calls = flaky.calls();
      if (!flaky.struck()) continue;
      ++struck;
      disk.crash(plan.first_call);
      Chain chain(disk, rig_.params, rig_.options);
      EXPECT_NE(chain.opened(), Opened::damaged);
      check(chain);
    }
    EXPECT_GT(struck * kStep, 20);
  }

  std::unique_ptr<Chain> open(Disk& disk) const {
    return patiently([&] { return std::make_unique<Chain>(disk, rig_.params, rig_.options); });
  }
  void accept_the_rest(Chain& chain) const {
    for (size_t index = known_; index < rig_.blocks.size(); ++index)
      ASSERT_THAT(accept_patiently(chain, rig_.blocks[index], index), IsAccepted());
  }
  void expect_the_tip(Chain& chain) const {
    EXPECT_EQ(chain.write_snapshot(tip_.anchor.header.hash()).digest, tip_.digest);
    EXPECT_EQ(Reader(chain.read_state().bytes).get<size_t>(), rig_.blocks.size() - 1);
  }
  static void expect_nothing_given_up(const FlakyDisk& disk, const Chain& chain) {
    for (const char* name : {"base", "snapshot", "coindb-CURRENT"})
      EXPECT_FALSE(disk.removed().contains(name)) << name;
    EXPECT_THAT(chain.damaged(), testing::IsEmpty());
  }

#ifdef TESSERA_SANITIZED
  static constexpr uint64_t kStep = 7;
#else
  static constexpr uint64_t kStep = 1;
#endif
  Rig rig_{pruning()};
  MemoryDisk start_;
  std::vector<Hash> stored_;
  size_t known_ = 0;
  BlockPtr poison_;
  Snapshot snapshot_;
  Bytes image_;
  Snapshot tip_;
};

INSTANTIATE_TEST_SUITE_P(Of, PassingFaults,
                         testing::Values(Drill{{Fault::refused, 0}, "OneError"},
                                         Drill{{Fault::refused, 0, 8}, "EightErrors"},
                                         Drill{{Fault::half_done, 0}, "ACallHalfDone"},
                                         Drill{{Fault::wrong_bytes, 0}, "AWrongByte"}),
                         [](const auto& each) { return each.param.name; });

TEST_P(PassingFaults, WhileOpeningAndAcceptingLoseNothingAndChangeNoVerdict) {
  ASSERT_GT(start_.size("base"), 0);
  ASSERT_GT(start_.size("coindb-CURRENT"), 0);
  const auto work = [&](FlakyDisk& disk) {
    const auto chain = open(disk);
    ASSERT_EQ(chain->opened(), Opened::intact);
    ASSERT_EQ(held_by(*chain), stored_);
    ASSERT_EQ(chain->headers().tree->root()->height, 0);
    ASSERT_THAT(accept_patiently(*chain, poison_), IsInvalid(""));
    accept_the_rest(*chain);
    expect_nothing_given_up(disk, *chain);
  };
  at_each_call(start_, work, [&](Chain& chain) { expect_the_tip(chain); });
}

TEST_P(PassingFaults, WhileScrubbingAndServingAreNoDamage) {
  const auto work = [&](FlakyDisk& disk) {
    const auto chain = open(disk);
    patiently([&] { chain->scrub([](uint64_t) {}); });
    EXPECT_EQ(chain->scrub_progress().faults_found, 0);
    const auto loaded = chain->load(stored_.back());
    EXPECT_TRUE(!loaded ||
                std::ranges::equal((*loaded)->bytes(), rig_.blocks[known_ - 1]->bytes()));
    EXPECT_EQ(
        patiently([&] { return chain->write_snapshot(snapshot_.anchor.header.hash()); }).digest,
        snapshot_.digest);
    expect_nothing_given_up(disk, *chain);
  };
  at_each_call(start_, work, [&](Chain& chain) {
    EXPECT_EQ(held_by(chain), stored_);
    EXPECT_EQ(chain.read_snapshot(0, snapshot_.size), image_);
  });
}

TEST_P(PassingFaults, WhileTheDatabaseIsBuiltAgainCostNoBlock) {
  MemoryDisk start = start_;
  for (const std::string& name : start.list())
    if (name.starts_with("coin") || name == "snapshot" || name == "base-next") start.remove(name);
  const auto work = [&](FlakyDisk& disk) {
    const auto chain = open(disk);
    ASSERT_EQ(chain->opened(), Opened::intact);
    ASSERT_THAT(accept_patiently(*chain, rig_.blocks[known_]), IsAccepted());
    EXPECT_FALSE(disk.removed().contains("base"));
  };
  at_each_call(start, work, [&](Chain& chain) {
    EXPECT_TRUE(chain.holds(rig_.blocks[known_]->hash()));
    EXPECT_EQ(chain.write_snapshot(snapshot_.anchor.header.hash()).digest, snapshot_.digest);
  });
}

TEST_P(PassingFaults, WhileASnapshotIsTakenUpLeaveTheOldChainOrTheNew) {
  const auto work = [&](FlakyDisk& disk) {
    const auto chain = open(disk);
    EXPECT_TRUE(patiently([&] {
      EXPECT_EQ(chain->base().height, 0);
      chain->receive_snapshot(0, image_);
      return chain->start_from_snapshot(snapshot_.digest);
    }));
    ASSERT_THAT(accept_patiently(*chain, rig_.blocks[known_]), IsAccepted());
  };
  at_each_call({}, work, [&](Chain& chain) {
    EXPECT_TRUE(chain.holds(rig_.blocks[known_]->hash()));
    EXPECT_EQ(chain.write_snapshot(snapshot_.anchor.header.hash()).digest, snapshot_.digest);
  });
}

}  // namespace
}  // namespace tessera::store
