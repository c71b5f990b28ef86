#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <csignal>
#include <random>
#include <thread>

#include "fastpath/rig.h"

namespace tessera::fastpath {
namespace {

bool holds(const Cache& cache, const store::ValidBlock& block) {
  const auto found = cache.find(block->hash());
  return found && std::ranges::equal(found->body, block->bytes());
}

TEST(Cache, NeverLosesTheTipOrMixesBlocksUp) {
  Mint mint;
  std::mt19937 random(1);
  Bytes memory(Cache::memory_for(3 * 6100));
  Cache cache(memory);
  std::vector<store::ValidBlock> blocks;
  size_t tip = 0;
  for (size_t i = 0; i < 200; ++i) {
    blocks.push_back(mint.next(1000 + random() % 5000));
    const bool is_tip = i == 0 || random() % 8 == 0;
    const Bytes sketch(random() % 100, static_cast<uint8_t>(i));
    ASSERT_TRUE(cache.publish(*blocks[i].block(), sketch, is_tip));
    if (is_tip) tip = i;
    ASSERT_TRUE(holds(cache, blocks[i]) && holds(cache, blocks[tip])) << i;
    EXPECT_TRUE(std::ranges::equal(cache.find(blocks[i]->hash())->sketch, sketch));
    for (const auto& old : blocks)
      ASSERT_EQ(cache.find(old->hash()).has_value(), holds(cache, old));
  }
}

TEST(Cache, KeepsTheNewestOfManySmallBlocksAndTheTip) {
  Mint mint;
  Bytes memory(Cache::memory_for(1'000'000));
  Cache cache(memory);
  std::vector<store::ValidBlock> blocks;
  for (size_t i = 0; i < Cache::kMaxBlocks + 10; ++i) {
    cache.publish(*blocks.emplace_back(mint.next(0)).block(), {}, i == 0);
  }
  for (size_t i = 0; i < blocks.size(); ++i) EXPECT_EQ(holds(cache, blocks[i]), i == 0 || i > 10);
}

TEST(Cache, RefusesWhatCannotFitAndTellsReadersOfAnOverwrite) {
  Mint mint;
  Bytes memory(Cache::memory_for(5000));
  Cache cache(memory);
  const store::ValidBlock first = mint.next(3000);
  ASSERT_TRUE(cache.publish(*first.block(), {}, false));
  const Cache::Found found = cache.find(first->hash()).value();
  EXPECT_FALSE(cache.publish(*mint.next(6000).block(), {}, true));
  EXPECT_TRUE(cache.publish(*first.block(), {}, false));
  EXPECT_TRUE(cache.intact(found));
  EXPECT_EQ(cache.largest_bytes(), 3000);
  EXPECT_TRUE(cache.publish(*mint.next(3000).block(), {}, true));
  EXPECT_FALSE(cache.intact(found));
}

[[noreturn]] void write_for_ever(Cache cache, const std::vector<store::ValidBlock>& blocks) {
  for (uint64_t i = cache.bulletin().edition + 1;; ++i) {
    cache.publish(*blocks[i % blocks.size()].block(), {}, i % 3 == 0);
    cache.announce(Bytes(700, static_cast<uint8_t>(i)), i, {}, {}, {});
  }
}

TEST(Cache, ReadersSeeOnlyWholeEntriesWhileWritersAreKilled) {
  Mint mint;
  std::vector<store::ValidBlock> blocks;
  blocks.reserve(9);
  for (size_t i = 0; i < 9; ++i) blocks.push_back(mint.next(5000 + 300 * i));
  const size_t size = Cache::memory_for(25'000);
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  const Cache cache({static_cast<uint8_t*>(memory), size});

  size_t whole = 0;
  size_t torn = 0;
  const auto read_all = [&] {
    for (const auto& block : blocks) {
      const auto found = cache.find(block->hash());
      if (!found) continue;
      const bool right = std::ranges::equal(found->body, block->bytes());
      if (cache.intact(*found)) ++(right ? whole : torn);
    }
    const Bulletin bulletin = cache.bulletin();
    const auto expected = static_cast<uint8_t>(bulletin.edition);
    if (std::ranges::count(bulletin.announcement(), expected) != bulletin.size) ++torn;
  };
  for (int round = 0; round < 40; ++round) {
    const uint64_t before = cache.bulletin().edition;
    const pid_t writer = fork();
    if (writer == 0) write_for_ever(cache, blocks);
    while (cache.bulletin().edition < before + 1000) read_all();
    kill(writer, SIGKILL);
    waitpid(writer, nullptr, 0);
    read_all();
  }
  EXPECT_EQ(torn, 0);
  EXPECT_GT(whole, 40);
  munmap(memory, size);
}

}  // namespace
}  // namespace tessera::fastpath
