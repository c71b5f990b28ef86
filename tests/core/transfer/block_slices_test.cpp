#include "transfer/coding/block_slices.h"

#include <gtest/gtest.h>

#include "miner/miner.h"
#include "transfer/fixtures.h"

namespace tessera::transfer {
namespace {

TEST(BlockSlices, ALostOneCostsOnlyTheBlocksThatItHasAPartOf) {
  miner::Miner miner(ledger::ChainParams::tessera(), {.block_bytes = wire::kSmallBlockBytes});
  std::vector<ledger::BlockPtr> blocks;
  std::map<ledger::Hash, Bytes> bodies;
  for (size_t i = 0; i < 32; ++i) {
    const ledger::BlockPtr& block =
        blocks.emplace_back(miner.mine({.bytes = i % 4 == 0 ? 800 + 100 * i : 0}).block);
    append(bodies[block->hash()], block->bytes().subspan(sizeof(ledger::Header)));
  }
  Recorder out;
  wire::Channel channel{.outbox = &out};
  send_slices(channel, blocks);
  const auto datagrams = out.take();
  ASSERT_GT(datagrams.size(), 10U);

  for (size_t lost = 0; lost <= datagrams.size(); ++lost) {
    SliceReader reader;
    size_t accounted = 0;
    for (size_t i = 0; i < datagrams.size(); ++i) {
      const auto& [path, datagram] = datagrams[i];
      const auto slice = wire::parse<wire::BlockSlice>(wire::Sealed::split(datagram)->payload);
      if (i == lost) {
        accounted += slice->starts.size() + (slice->carried > 0 ? 1 : 0);
        continue;
      }
      for (const SliceReader::Body& body : reader.read(*slice)) {
        EXPECT_EQ(body.bytes, bodies.at(body.block));
        ++accounted;
      }
    }
    EXPECT_EQ(accounted, blocks.size()) << lost;
  }
}

TEST(BlockSlices, ASenderCannotMakeABodyGrowPastItsSize) {
  SliceReader reader;
  const Bytes bytes(1000);
  EXPECT_TRUE(reader.read({.number = 1, .starts = {{{}, 1500}}, .bytes = bytes}).empty());
  for (uint32_t number = 2; number < 5; ++number)
    EXPECT_TRUE(reader.read({.number = number, .carried = 1000, .bytes = bytes}).empty());
  EXPECT_TRUE(reader.read({.number = 5, .carried = 500, .bytes = bytes}).empty());
}

}  // namespace
}  // namespace tessera::transfer
