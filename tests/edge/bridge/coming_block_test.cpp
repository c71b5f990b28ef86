#include "bridge/pool_call.h"
#include "runner/chains.h"

namespace tessera::bridge {
namespace {

PoolRequest in_pieces(std::string_view body, size_t piece) {
  ComingBlock block(body.size());
  for (size_t come = 0; come < body.size(); come += piece) block.read_on(body.substr(0, come));
  return {body, kRegtest, std::move(block)};
}

std::string submission(const std::string& hex, const std::string& id = "1") {
  return R"({"id":")" + id + R"(","method":"submitblock","params":[")" + hex + R"("]})";
}

TEST(ComingBlock, IsTheSameInPiecesOfAnySize) {
  const miner::Mined mined = small_miner().mine({.bytes = 5000});
  for (const size_t piece : {1, 2, 3, 161, 1000, 4001, 20'000}) {
    const ledger::BlockPtr block = in_pieces(submission(to_hex(mined.bytes)), piece).calls[0].block;
    ASSERT_TRUE(block) << piece;
    EXPECT_TRUE(std::ranges::equal(block->bytes(), mined.bytes));
    for (const auto id : {&ledger::BlockTx::txid, &ledger::BlockTx::wtxid}) {
      EXPECT_TRUE(
          std::ranges::equal(block->transactions(), mined.block->transactions(), {}, id, id));
    }
    Bytes changed = mined.bytes;
    changed[changed.size() / 2] ^= 1;
    EXPECT_FALSE(in_pieces(submission(to_hex(changed)), piece).calls[0].block) << piece;
  }
}

TEST(ComingBlock, OtherLongTextsAreLeftAsTheyAre) {
  const miner::Mined mined = small_miner().mine({.bytes = 2000});
  const std::string hex = to_hex(mined.bytes);
  const PoolCall with_long_id = in_pieces(submission(hex, hex), 100).calls[0];
  EXPECT_TRUE(with_long_id.block);
  EXPECT_EQ(with_long_id.id, '"' + hex + '"');
  EXPECT_TRUE(in_pieces(submission(hex.substr(0, hex.size() - 1) + "\\u0030"), 100).calls[0].block);
  for (const char* more : {"0", "00", "zz"})
    EXPECT_THAT(in_pieces(submission(hex + more), 100).calls[0].for_node, testing::HasSubstr(hex));
}

}  // namespace
}  // namespace tessera::bridge
