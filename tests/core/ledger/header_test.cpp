#include <gmock/gmock.h>

#include <random>

#include "ledger/header_tree.h"
#include "miner/miner.h"

namespace tessera::ledger {
namespace {

constexpr WallTime kAnyTime = WallTime::max();

Header child_of(const HeaderTree& tree, const Entry* parent, uint32_t time, uint8_t tag = 0) {
  Header header{4, parent->hash, {{tag}}, time, tree.next_bits(parent)};
  miner::solve(header);
  return header;
}

const Entry* extend(HeaderTree& tree, const Entry* parent, uint32_t gap_s, uint8_t tag = 0) {
  const Header header = child_of(tree, parent, parent->header.time + gap_s, tag);
  EXPECT_THAT(tree.add(header, kAnyTime), testing::AnyOf(HeaderVerdict::ok, HeaderVerdict::known));
  return tree.find(header.hash());
}

ChainParams retargeting_every(Height blocks) {
  ChainParams params = ChainParams::regtest();
  params.retarget_interval = blocks;
  return params;
}

TEST(HeaderTree, AValidatorsDifficultyIsBoundedOnlyInItsSteps) {
  ChainParams params = ChainParams::regtest();
  params.genesis.bits = 0x2000ffff;
  params.pow_limit_bits = 0x203fffff;
  const auto verdict_on = [&](uint32_t bits) {
    Header header{4, params.genesis.hash(), {}, params.genesis.time + 1, bits};
    miner::solve(header);
    return HeaderTree(params).check(header, kAnyTime);
  };
  EXPECT_EQ(verdict_on(0x2001ffff), HeaderVerdict::bad_bits);
  params.difficulty = Difficulty::validator;
  // The last two are 16 times the genesis's, but for rounding.
  for (const uint32_t bits : {0x2000ffffU, 0x2001ffffU, 0x200fffffU, 0x1f0fffe0U})
    EXPECT_EQ(verdict_on(bits), HeaderVerdict::ok) << std::hex << bits;
  for (const uint32_t bits : {0x20101000U, 0x1f0ff000U})
    EXPECT_EQ(verdict_on(bits), HeaderVerdict::steep_step) << std::hex << bits;
  params.max_difficulty_step = 0;
  EXPECT_EQ(verdict_on(0x203fffff), HeaderVerdict::ok);
  EXPECT_EQ(verdict_on(0x207fffff), HeaderVerdict::too_easy);

  Header unworked{4, params.genesis.hash(), {}, params.genesis.time + 1, 0x1d00ffff};
  EXPECT_EQ(HeaderTree(params).check(unworked, kAnyTime), HeaderVerdict::no_work);
}

TEST(Hash, MatchesKnownValues) {
  EXPECT_EQ(to_hex(sha256({bytes_of_text("a"), {}, bytes_of_text("bc")}).bytes),
            "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
  const Hash genesis = ChainParams::regtest().genesis.hash();
  EXPECT_EQ(genesis.hex(), "0f9188f13cb7b2c71f2a335e3a4fc328bf5beb436012afca590b1a11466e2206");
  EXPECT_EQ(Hash::from_hex(genesis.hex()), genesis);
  EXPECT_FALSE(Hash::from_hex("0f91"));
}

TEST(Work, FollowsBitcoinsArithmetic) {
  EXPECT_EQ(work_of(0x1d00ffff), Work::from_hex("100010001"));
  EXPECT_EQ(work_of(0x207fffff), Work::from_hex("2"));
  EXPECT_EQ(target_of(0x02123456), Work::from_hex("1234"));
  EXPECT_EQ(target_of(0x05009234), Work::from_hex("92340000"));
  EXPECT_EQ(target_of(0x22000001), Work::from_hex("01" + std::string(62, '0')));
  for (const uint32_t bits :
       {0U, 0x01003456U, 0x04923456U, 0x21010000U, 0x23000001U, 0xff123456U}) {
    EXPECT_FALSE(target_of(bits)) << bits;
    EXPECT_EQ(work_of(bits), Work{});
  }
  // Bitcoin's first change of difficulty, at height 32,256.
  EXPECT_EQ(scale_target(0x1d00ffff, 1'262'152'739 - 1'261'130'161, 1'209'600, 0x1d00ffff),
            0x1d00d86a);

  const Work low = *Work::from_hex(std::string(32, 'F'));
  const Work one = *Work::from_hex("1");
  EXPECT_EQ((low + one).hex(), std::string(31, '0') + "1" + std::string(32, '0'));
  EXPECT_EQ(low + one - one, low);
  EXPECT_LT(low, low + one);
  EXPECT_FALSE(Work::from_hex(""));
  EXPECT_FALSE(Work::from_hex(std::string(65, '1')));
}

TEST(Params, GenesisBlocksHaveWorkAndRewardsHalve) {
  for (const char* name : {"tessera", "regtest"}) {
    const ChainParams params = ChainParams::preset(name).value();
    EXPECT_TRUE(has_claimed_work(params.genesis, params.genesis.hash(), params));
    EXPECT_EQ(params.reward_at(params.halving_interval - 1), params.first_reward);
    EXPECT_EQ(params.reward_at(params.halving_interval), params.first_reward / 2);
    EXPECT_EQ(params.reward_at(params.halving_interval * 64), 0);
  }
  const Header easy = ChainParams::regtest().genesis;
  EXPECT_FALSE(has_claimed_work(easy, easy.hash(), ChainParams::tessera()));
}

TEST(HeaderTree, TimeRulesHoldToTheSecondAndEarlyIsNotForGood) {
  HeaderTree tree(ChainParams::regtest());
  // Of an even number of times, the later of the middle two counts.
  const Entry* first = extend(tree, tree.root(), 10);
  EXPECT_EQ(tree.median_time(first), first->header.time);
  for (int count = 0; count < 20; ++count) extend(tree, tree.best(), 10);
  const uint32_t median = tree.best()->header.time - 50;
  EXPECT_EQ(tree.check(child_of(tree, tree.best(), median), kAnyTime), HeaderVerdict::too_old);

  const Header header = child_of(tree, tree.best(), median + 1);
  const WallTime earliest = WallTime(std::chrono::seconds(header.time)) - 2h;
  EXPECT_EQ(tree.add(header, earliest - 1ms), HeaderVerdict::too_early);
  EXPECT_EQ(tree.add(header, earliest), HeaderVerdict::ok);
  EXPECT_EQ(tree.add(header, earliest), HeaderVerdict::known);
  EXPECT_EQ(HeaderTree(tree.params()).check(header, kAnyTime), HeaderVerdict::parent_unknown);
}

TEST(HeaderTree, RetargetsWithinBoundsAndPrefersWorkToLength) {
  HeaderTree tree(retargeting_every(8));
  const auto branch = [&](int length, uint32_t gap_s) {
    const Entry* tip = tree.root();
    for (int count = 0; count < length; ++count) tip = extend(tree, tip, gap_s);
    return tip;
  };
  const Entry* slow = branch(12, 60'000);
  const Entry* fast = branch(10, 1);
  EXPECT_EQ(slow->header.bits, 0x207fffff);
  EXPECT_EQ(fast->header.bits, 0x201fffff);
  EXPECT_EQ(HeaderTree::ancestor(fast, 7)->header.bits, 0x207fffff);
  EXPECT_EQ(tree.best(), fast);
}

TEST(HeaderTree, AnAnchorKnowsAllThatTheFullTreeDoes) {
  HeaderTree full(retargeting_every(16));
  std::mt19937 random(1);
  while (full.best()->height < 60) extend(full, full.best(), 100 + random() % 700);
  for (Height start = 0; start < 40; ++start) {
    const Anchor anchor = full.anchor_at(HeaderTree::ancestor(full.best(), start));
    HeaderTree part(full.params(), Anchor::from_text(anchor.to_text()).value());
    for (Height height = start + 1; height <= 60; ++height) {
      const Entry* entry = HeaderTree::ancestor(full.best(), height);
      ASSERT_EQ(part.add(entry->header, kAnyTime), HeaderVerdict::ok);
      ASSERT_EQ(part.anchor_at(part.best()), full.anchor_at(entry));
      ASSERT_EQ(part.median_time(part.best()), full.median_time(entry));
    }
    EXPECT_EQ(HeaderTree::ancestor(part.best(), start - 1), nullptr);
  }
  std::string mistyped = full.anchor_at(full.best()).to_text();
  mistyped[200] = mistyped[200] == '0' ? '1' : '0';
  EXPECT_FALSE(Anchor::from_text(mistyped));
  EXPECT_FALSE(Anchor::from_text(""));
}

TEST(HeaderTree, JumpsAgreeWithWalking) {
  HeaderTree tree(ChainParams::regtest());
  std::mt19937 random(2);
  std::vector entries{tree.root()};
  while (entries.size() < 2000) {
    const Entry* parent = random() % 50 ? entries.back() : entries[random() % entries.size()];
    entries.push_back(extend(tree, parent, 1, random()));
  }
  for (const Entry* entry : entries) {
    const Entry* other = entries[random() % entries.size()];
    const Entry* a = entry;
    for (const Entry* b = other; a != b;) a->height > b->height ? a = a->parent : b = b->parent;
    ASSERT_EQ(HeaderTree::fork_point(entry, other), a);
    ASSERT_EQ(HeaderTree::ancestor(entry, a->height), a);
  }
}

TEST(HeaderTree, AnOverlayAddsToItsBaseAndTheFirstSeenWins) {
  const auto base = std::make_shared<HeaderTree>(ChainParams::regtest());
  const Entry* first = extend(*base, base->root(), 1);
  HeaderTree overlay(base);
  const Entry* second = extend(overlay, overlay.root(), 2);
  const Entry* third = extend(overlay, overlay.root(), 3);
  EXPECT_THAT((std::array{overlay.at_height(1, 0), overlay.at_height(1, 1), overlay.at_height(1, 2),
                          overlay.at_height(1, 3)}),
              testing::ElementsAre(first, second, third, nullptr));
  EXPECT_EQ(overlay.best(), first);
  const Entry* higher = extend(overlay, third, 1);
  EXPECT_EQ(overlay.best(), higher);
  EXPECT_EQ(overlay.size(), 5);
  EXPECT_EQ(base->size(), 2);
}

}  // namespace
}  // namespace tessera::ledger
