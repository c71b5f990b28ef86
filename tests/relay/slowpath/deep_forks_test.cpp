#include "slowpath/intake/deep_forks.h"

#include "store/fixture.h"

namespace tessera::slowpath {
namespace {

using ledger::Header;

class DeepForksTest : public testing::Test {
 protected:
  static constexpr ledger::Height kHeight = 150;

  DeepForksTest() : inventory(grown(rig)) {}
  static const store::Chain& grown(store::Rig& rig) {
    while (rig.blocks.size() < kHeight) rig.blocks.push_back(rig.miner.mine().block);
    rig.accept_all();
    return *rig.chain;
  }

  const Header& at_height(ledger::Height height) const { return rig.blocks[height - 1]->header(); }
  Header child_of(const Header& parent) {
    Header child = parent;
    child.parent = parent.hash();
    child.merkle_root = ledger::sha256(bytes_of(++made));
    ++child.time;
    miner::solve(child);
    return child;
  }
  std::vector<Header> branch_from(ledger::Height height, size_t length) {
    std::vector branch{child_of(at_height(height))};
    while (branch.size() < length) branch.push_back(child_of(branch.back()));
    return branch;
  }
  bool defers(const Header& header, const Party& party = {}) {
    return forks.defers(header, header.hash(), party, WallTime::max());
  }
  static Party pool(uint16_t number) {
    return Party::of({.kind = fastpath::SenderKind::pool, .member = number}, {});
  }

  store::Rig rig{store::Options{}};
  Inventory inventory;
  DeepForks forks{inventory};
  uint64_t made = 0;
};

TEST_F(DeepForksTest, TheWindowEndsAHundredBlocksDown) {
  EXPECT_FALSE(defers(child_of(at_height(kHeight - 100))));
  EXPECT_TRUE(defers(child_of(at_height(kHeight - 101))));
}

TEST_F(DeepForksTest, CheapHeadersNeitherGrowTheTreeNorShutOutAHeavierBranch) {
  const size_t known = inventory.tree().size();
  const std::vector<Header> branch = branch_from(kHeight - 105, 106);
  for (const Header& header : std::span(branch).first(105)) {
    // More in all than the table holds. The node keeps offering what was deferred.
    for (int cheap = 0; cheap < 2100; ++cheap) ASSERT_TRUE(defers(child_of(at_height(5))));
    for (const Header& offered : std::span(branch.data(), &header + 1))
      ASSERT_TRUE(defers(offered));
  }
  EXPECT_EQ(inventory.tree().size(), known);

  EXPECT_FALSE(defers(branch.back()));
  EXPECT_EQ(inventory.tree().size(), known + branch.size());
  for (const Header& header : branch) EXPECT_FALSE(defers(header));
  EXPECT_TRUE(defers(child_of(at_height(5))));
}

TEST_F(DeepForksTest, OnePoolsCheapHeadersNeitherGrowTheTreeNorPushOutAnothers) {
  const size_t known = inventory.tree().size();
  const std::vector<Header> branch = branch_from(kHeight - 105, 106);
  for (const Header& header : std::span(branch).first(105)) {
    ASSERT_TRUE(defers(header, pool(1)));
    ASSERT_TRUE(defers(header, {}));
  }
  for (size_t cheap = 0; cheap <= DeepForks::kLooseHeaders; ++cheap)
    ASSERT_TRUE(defers(child_of(at_height(5)), pool(1)));
  EXPECT_EQ(inventory.tree().size(), known);
  EXPECT_FALSE(defers(branch.back(), {}));
}

TEST(DeepForks, HeadersThatHaveSteppedDownGrowTheTreeOnlyByAddingToItsBestWork) {
  ledger::ChainParams params = ledger::ChainParams::regtest();
  params.difficulty = ledger::Difficulty::validator;
  params.genesis.bits = 0x2007ffff;  // 16 times the least work
  store::MemoryDisk disk;
  const store::Chain chain(disk, params);
  Inventory inventory(chain);
  DeepForks forks(inventory);
  auto cheap_child_of = [&, tag = uint8_t{0}](const Header& parent) mutable {
    Header child{4, parent.hash(), {{++tag}}, parent.time + 1, params.pow_limit_bits};
    miner::solve(child);
    return child;
  };
  const auto defers = [&](const Header& header) {
    return forks.defers(header, header.hash(), {}, WallTime::max());
  };
  const Header first = cheap_child_of(params.genesis);
  ASSERT_EQ(inventory.tree().add(first, WallTime::max()), ledger::HeaderVerdict::ok);
  EXPECT_FALSE(defers(cheap_child_of(first)));
  const size_t known = inventory.tree().size();
  for (int sibling = 0; sibling < 100; ++sibling) EXPECT_TRUE(defers(cheap_child_of(first)));
  EXPECT_EQ(inventory.tree().size(), known);

  // The best header may never get a body, so it keeps out no other sender's.
  const Header rival = cheap_child_of(first);
  const Party pool = Party::of({.kind = fastpath::SenderKind::pool}, {});
  EXPECT_FALSE(forks.defers(rival, rival.hash(), pool, WallTime::max()));
}

TEST_F(DeepForksTest, ALooseHeaderObeysTheRules) {
  const std::vector<Header> branch = branch_from(10, 3);
  for (const Header& header : branch) ASSERT_TRUE(defers(header));
  Header harder = child_of(branch.back());
  harder.bits = 0x1f7fffff;  // With the work of 256 blocks.
  miner::solve(harder);
  defers(harder);
  EXPECT_EQ(inventory.tree().find(harder.hash()), nullptr);
  EXPECT_TRUE(defers(branch.front()));
}

}  // namespace
}  // namespace tessera::slowpath
