#include "client_cli/block_file.h"

#include <boost/algorithm/string/case_conv.hpp>

#include "runner/chains.h"

namespace tessera::client_cli {
namespace {

using testing::HasSubstr;

class BlockFileTest : public testing::Test {
 protected:
  static BlockFile decode(std::string_view text, const ledger::ChainParams& chain = kRegtest) {
    return decode_block({text.begin(), text.end()}, "f", chain);
  }

  miner::Miner miner = small_miner();
  miner::Mined mined = miner.mine({.bytes = 2000});
  std::string raw{mined.bytes.begin(), mined.bytes.end()};
  std::string hex = to_hex(mined.bytes);
};

TEST_F(BlockFileTest, ReadsABlockHoweverItWasSaved) {
  std::string wrapped;
  for (size_t i = 0; i < hex.size(); i += 60) wrapped += hex.substr(i, 60) + "\r\n";
  for (const std::string& content : {raw, hex, hex + "\n", "\xEF\xBB\xBF" + hex + "\r\n\r\n",
                                     boost::to_upper_copy(hex), " \t" + hex, wrapped}) {
    EXPECT_EQ(decode(content).block->hash(), mined.hash);
  }
}

TEST_F(BlockFileTest, NamesWhatIsNoBlock) {
  EXPECT_THAT([&] { decode(""); }, Refuses("f is empty"));
  EXPECT_THAT([&] { decode(" \n"); }, Refuses("f is empty"));
  EXPECT_THAT([&] { decode("00\n0g"); }, Refuses("f, line 2: 'g' is not a hexadecimal digit"));
  EXPECT_THAT([&] { decode(hex.substr(1)); }, Refuses("is odd"));
  EXPECT_THAT([&] { decode(raw.substr(0, 500)); }, Refuses("f is not a block"));
  EXPECT_THAT([&] { decode(hex + "\n" + hex); }, Refuses("exactly one block"));
}

TEST_F(BlockFileTest, RejectsWhatNoRelayWouldTake) {
  const auto rejection = [&](miner::Flaw flaw) {
    return decode(to_hex(miner.mine({.bytes = 2000, .flaw = flaw}).bytes)).rejection;
  };
  EXPECT_THAT(rejection(miner::Flaw::no_work), HasSubstr("proof of work"));
  EXPECT_EQ(rejection(miner::Flaw::wrong_body), to_string(ledger::BodyFault::wrong_merkle_root));
  ledger::ChainParams chain = kRegtest;
  chain.max_block_bytes = raw.size();
  EXPECT_TRUE(decode(raw, chain).block);
  --chain.max_block_bytes;
  EXPECT_THAT(decode(raw, chain).rejection, HasSubstr("too large"));
}

TEST_F(BlockFileTest, ReadsTransactionsOrNamesTheLine) {
  const Scratch scratch;
  const auto transactions = miner::loose_transactions(*mined.block);
  const std::string line = to_hex(transactions[0]->bytes());
  const auto read =
      read_transactions(scratch.write("a", "\xEF\xBB\xBF" + line + "\r\n\r\n" + line));
  ASSERT_EQ(read.size(), 2);
  EXPECT_EQ(read[1]->wtxid(), transactions[0]->wtxid());
  EXPECT_THAT([&] { read_transactions(scratch.write("b", line + "\n\n00\n")); },
              Refuses("line 3: not a transaction"));
}

}  // namespace
}  // namespace tessera::client_cli
