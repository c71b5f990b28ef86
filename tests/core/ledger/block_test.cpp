#include <gtest/gtest.h>

#include "ledger/block_stream.h"
#include "ledger/merkle.h"
#include "miner/assembly.h"

namespace tessera::ledger {
namespace {

using miner::Mutation;

class Body : public testing::Test {
 protected:
  miner::Mined mine(size_t bytes) { return miner_.mine({.bytes = bytes}); }

 private:
  miner::Miner miner_{ChainParams::regtest(), {.block_bytes = 10'000}};
};

TEST_F(Body, TransactionsTileTheBlockAndEncodeToTheSameBytes) {
  const BlockPtr block = mine(10'000).block;
  size_t offset = sizeof(Header) + 1;
  size_t stripped = offset;
  for (const BlockTx& tx : block->transactions()) {
    EXPECT_EQ(tx.offset, offset);
    offset += tx.size;
    TxFields fields = fields_of(block->bytes(tx));
    EXPECT_EQ(sha256d(encode(fields)), tx.wtxid);
    EXPECT_EQ(parse_transaction(encode(fields))->txid(), tx.txid);
    for (TxInput& input : fields.inputs) input.witness = {};
    EXPECT_EQ(sha256d(encode(fields)), tx.txid);
    stripped += encode(fields).size();
  }
  EXPECT_EQ(offset, 10'000);
  EXPECT_EQ(block->weight(), 3 * stripped + offset);
}

TEST_F(Body, ItsIndexGivesAllThatParsingDoes) {
  const BlockPtr parsed = mine(10'000).block;
  const BlockPtr block =
      Block::from_index({parsed->bytes().begin(), parsed->bytes().end()}, parsed->index());
  EXPECT_EQ(block->hash(), parsed->hash());
  EXPECT_EQ(block->header(), parsed->header());
  EXPECT_EQ(block->weight(), parsed->weight());
  EXPECT_TRUE(block->witnesses_in_doubt(UINT32_MAX));
  const auto fields = [](const BlockTx& tx) {
    return std::tie(tx.offset, tx.size, tx.txid, tx.wtxid);
  };
  EXPECT_TRUE(
      std::ranges::equal(block->transactions(), parsed->transactions(), {}, fields, fields));
}

TEST_F(Body, EveryWholeTransactionIsFoundInAPiece) {
  const BlockPtr block = mine(10'000).block;
  for (uint32_t start = 0; start < 7000; start += 97) {
    std::set<Hash> found;
    for (const TxPtr& tx : find_transactions(block->bytes().subspan(start, 3000))) {
      found.insert(tx->wtxid());
    }
    for (const BlockTx& tx : block->transactions()) {
      const bool whole = tx.offset >= start && tx.offset + tx.size <= start + 3000;
      EXPECT_EQ(found.contains(tx.wtxid), whole) << start;
    }
  }
}

TEST_F(Body, GuessesAtItsTransactionsChangeNoResult) {
  const miner::Mined mined = mine(10'000);
  const std::span places = mined.block->transactions();
  std::vector<TxPtr> loose = miner::loose_transactions(*mined.block);
  std::swap(loose[0], loose[1]);
  Guesses likely;
  likely.add(places[8].offset, *mined.block, places.subspan(8, places.size() - 9));
  for (size_t i = 0; i < 6; ++i) likely.add(places[i + 1].offset, loose[i]);
  likely.add(places[7].offset - 1, *mined.block, places);
  likely.add(UINT32_MAX, loose[3]);

  const BlockPtr block = parse_block(mined.bytes, likely).block;
  ASSERT_TRUE(block);
  for (const auto id : {&BlockTx::txid, &BlockTx::wtxid}) {
    EXPECT_TRUE(std::ranges::equal(block->transactions(), mined.block->transactions(), {}, id, id));
  }
  for (size_t index = sizeof(Header); index < mined.bytes.size(); index += 7) {
    Bytes changed = mined.bytes;
    changed[index] ^= 1;
    ASSERT_FALSE(parse_block(changed, likely).block) << index;
  }
}

TEST(BlockStream, GivesWhatParsingAllAtOnceDoes) {
  miner::Miner miner(ChainParams::regtest(), {.block_bytes = 250'000});
  const miner::Mined mined = miner.mine({.bytes = 250'000});
  ASSERT_GT(mined.block->transactions().size(), 2 * kSubtreeLeaves);
  std::vector<Bytes> bodies{mined.bytes, {mined.bytes.begin(), mined.bytes.end() - 1}};
  for (size_t at = sizeof(Header); at < mined.bytes.size(); at += at / 8) {
    bodies.push_back(mined.bytes);
    bodies.back()[at] ^= 1;
  }
  for (size_t piece = 1; const Bytes& body : bodies) {
    BlockStream stream;
    for (size_t at = 0; at < body.size(); at += piece)
      stream.append(ByteView(body).subspan(at, std::min(piece, body.size() - at)));
    const ParsedBlock parsed = stream.finish();
    ASSERT_EQ(parsed.fault, parse_block(body).fault) << piece;
    ASSERT_EQ(parsed.block != nullptr, body == mined.bytes);
    if (parsed.block) {
      EXPECT_TRUE(std::ranges::equal(std::as_bytes(std::span(parsed.block->transactions())),
                                     std::as_bytes(std::span(mined.block->transactions()))));
    }
    piece += 997;
  }
}

TEST_F(Body, NoChangeToAnyByteAfterTheHeaderPasses) {
  for (const size_t size : {0, 1500}) {
    const Bytes bytes = mine(size).bytes;
    for (size_t index = sizeof(Header); index < bytes.size(); ++index) {
      for (int bit = 0; bit < 8; ++bit) {
        Bytes changed = bytes;
        changed[index] ^= 1 << bit;
        ASSERT_FALSE(parse_block(changed).block) << index;
      }
      Bytes cut = bytes;
      cut.resize(index);
      ASSERT_EQ(parse_block(cut).fault, BodyFault::malformed);
    }
    Bytes longer = bytes;
    longer.push_back(0);
    EXPECT_EQ(parse_block(longer).fault, BodyFault::malformed);
  }
  EXPECT_EQ(parse_block({}).fault, BodyFault::malformed);
}

TEST_F(Body, MutantsWithTheTrueMerkleRootAreRefused) {
  int repeated = 0;
  for (size_t size = 600; size < 9000; size += 200) {
    const BlockPtr block = mine(size).block;
    for (const Mutation mutation : {Mutation::altered_witness, Mutation::stripped_witness}) {
      EXPECT_EQ(parse_block(mutate(*block, mutation).value()).fault,
                BodyFault::wrong_witness_commitment);
    }
    if (const auto mutant = mutate(*block, Mutation::repeated_transactions)) {
      EXPECT_EQ(parse_block(*mutant).fault, BodyFault::repeated_transactions);
      ++repeated;
    }
  }
  EXPECT_GT(repeated, 20);
  EXPECT_EQ(parse_block(mutate(*mine(0).block, Mutation::altered_witness).value()).fault,
            BodyFault::uncommitted_witness);
}

TEST(Merkle, A64ByteTransactionCountsOnlyBehindACoinbase) {
  const miner::Draft small{.inputs = {{}}, .outputs = {{0, Bytes(4)}}};
  const TxPtr tx = parse_transaction(encode(small.fields()));
  ASSERT_EQ(tx->bytes().size(), 64);
  miner::BlockParts parts{.header = ChainParams::regtest().genesis, .coinbase = small};
  EXPECT_EQ(parse_block(miner::assemble(parts)).fault, BodyFault::inner_nodes_as_transactions);
  parts.coinbase.inputs[0].at = kNoOutPoint;
  parts.transactions = {tx};
  EXPECT_EQ(parse_block(miner::assemble(parts)).fault, BodyFault::none);
}

// The transactions of Bitcoin's block 100,000.
TEST(Merkle, MatchesBitcoin) {
  std::vector<Hash> txids;
  for (const char* txid : {"8c14f0db3df150123e6f3dbbf30f8b955a8249b62ac1d1ff16284aefa3d06d87",
                           "fff2525b8931402dd09222c50775608f75787bd2b87e56995a7bdd30f79702c4",
                           "6359f0868171b1d194cbee1af2f16ea598ae8fad666d9b012c8ed2b79a236ec4",
                           "e9a66845e05d5abc0ad04ec80f774a7e585c6e8db975962d069a522137b80c1d"}) {
    txids.push_back(Hash::from_hex(txid).value());
  }
  EXPECT_EQ(merkle_root(txids).root.hex(),
            "f3e94742aca4b5ef85488dc37c06c3282295ffec960994b2c0d5ac2a25a95766");
}

TEST(Merkle, LargeTreesMatchThoseMadeLevelByLevel) {
  for (const size_t count : {1, 2, 3, 5, 255, 256, 257, 258, 511, 512, 513, 768, 1025, 4097}) {
    std::vector<Hash> leaves(count);
    for (size_t i = 0; i < count; ++i) leaves[i] = sha256(bytes_of(i));
    std::vector<Hash> level = leaves;
    while (level.size() > 1) {
      if (level.size() % 2 != 0) level.push_back(level.back());
      for (size_t i = 0; i < level.size(); i += 2)
        level[i / 2] = sha256d({level[i].bytes, level[i + 1].bytes});
      level.resize(level.size() / 2);
    }
    EXPECT_EQ(merkle_root(leaves).root, level[0]) << count;
    EXPECT_FALSE(merkle_root(leaves).ambiguous) << count;

    if (std::has_single_bit(count)) continue;
    const size_t odd_subtree = size_t{1} << std::countr_zero(count);
    for (size_t i = count - odd_subtree; i < count; ++i) leaves.push_back(leaves[i]);
    EXPECT_EQ(merkle_root(leaves).root, level[0]) << count;
    EXPECT_TRUE(merkle_root(leaves).ambiguous) << count;
  }
}

TEST(Transaction, HasOnlyOneEncoding) {
  const std::string input = std::string(72, '0') + "00ffffffff";
  const auto parses = [](const std::string& middle) {
    return parse_transaction(from_hex("02000000" + middle + "00000000").value()) != nullptr;
  };
  EXPECT_TRUE(parses("01" + input + "00"));
  EXPECT_TRUE(parses("000101" + input + "00" + "0100"));
  EXPECT_FALSE(parses("000101" + input + "00" + "00"));    // A marker but no witness.
  EXPECT_FALSE(parses("000201" + input + "00" + "0100"));  // An unknown flag.
  EXPECT_FALSE(parses("fd0100" + input + "00"));           // A padded count.
  EXPECT_FALSE(parses("0000"));
  EXPECT_FALSE(parses("ffffffffffffffffff" + input));
}

}  // namespace
}  // namespace tessera::ledger
