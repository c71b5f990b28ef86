// A block whose bytes are proven to be the one body that its header commits to.
//
// Anyone can pair a true header with other bytes, so a BodyFault says something about the bytes
// and their sender, never about the block hash. Conversely, whatever is wrong with a Block is
// wrong with its hash for good. Neither work nor size nor any spending rule is checked here.
//
// The one exception is a ledger on which BIP141 may not be in force yet: see witnesses_in_doubt().
#pragma once

#include "ledger/merkle.h"
#include "ledger/transaction.h"

namespace tessera::ledger {

struct BlockTx {
  uint32_t offset = 0;  // In the block's bytes.
  uint32_t size = 0;
  Hash txid;
  Hash wtxid;  // The hash of those bytes, for the coinbase too.
};

enum class BodyFault : uint8_t {
  none,
  malformed,
  wrong_merkle_root,
  repeated_transactions,
  inner_nodes_as_transactions,
  wrong_witness_commitment,
  uncommitted_witness,
};
std::string_view to_string(BodyFault fault);

class Block;
using BlockPtr = std::shared_ptr<const Block>;

struct ParsedBlock {
  BlockPtr block;  // Null exactly if there is a fault.
  BodyFault fault = BodyFault::none;
  Bytes refused;  // If there is a fault: the bytes, handed back.
};

// Transactions that a block is likely to have, by their offsets in it. One with the very bytes of
// its guess is not hashed again; a wrong guess does no harm.
class Guesses {
 public:
  void reserve(size_t count) { guesses_.reserve(guesses_.size() + count); }
  void add(uint32_t offset, TxPtr transaction);
  // Some of `source`'s, in a row.
  void add(uint32_t offset, const Block& source, std::span<const BlockTx> run);

 private:
  friend class Block;
  friend class BlockStream;
  struct Guess {
    uint32_t offset = 0;
    ByteView bytes;
    const Hash* txid = nullptr;
    const Hash* wtxid = nullptr;
  };

  std::vector<Guess> guesses_;
  std::vector<std::shared_ptr<const void>> owners_;  // of what those point to
  // These are no guesses: only a BlockStream sets them, for its own bytes.
  std::vector<MerkleRoot> txid_subtrees_;
  std::vector<MerkleRoot> wtxid_subtrees_;
};

// A block from before `witness_time` may have a commitment and no witnesses.
ParsedBlock parse_block(Bytes bytes, const Guesses& likely = {}, uint32_t witness_time = 0);

class Block : public std::enable_shared_from_this<Block> {
 public:
  ByteView bytes() const { return bytes_; }
  const Header& header() const { return header_; }
  const Hash& hash() const { return hash_; }
  // Never empty.
  const std::vector<BlockTx>& transactions() const { return transactions_; }
  ByteView bytes(const BlockTx& tx) const { return bytes().subspan(tx.offset, tx.size); }
  // Bytes outside witnesses count four times (BIP141).
  uint64_t weight() const { return 4 * uint64_t{bytes_.size()} - 3 * witness_bytes_; }
  // It has a commitment and no witnesses: valid before BIP141, and stripped of them afterwards.
  bool lacks_witnesses() const { return has_commitment_ && witness_bytes_ == 0; }
  // Whether its hash has two bodies, with and without witnesses, of which either may be the valid
  // one. `witness_time` is the chain's.
  bool witnesses_in_doubt(uint32_t witness_time) const {
    return has_commitment_ && header_.time < witness_time;
  }

  // All that parsing has found, for another process that believes this one.
  Bytes index() const;
  // It checks nothing: the index must be that of these bytes.
  static BlockPtr from_index(Bytes bytes, ByteView index);

 private:
  friend ParsedBlock parse_block(Bytes bytes, const Guesses& likely, uint32_t witness_time);
  explicit Block(Bytes bytes) : bytes_(std::move(bytes)) {}

  BodyFault read(const Guesses& likely, uint32_t witness_time);
  void take_hashes(const Guesses& likely);
  BodyFault check_witnesses(const TxFields& first, const Guesses& likely, uint32_t witness_time);

  Bytes bytes_;
  Header header_;
  Hash hash_;
  std::vector<BlockTx> transactions_;
  uint64_t witness_bytes_ = 0;
  bool has_commitment_ = false;
};

}  // namespace tessera::ledger
