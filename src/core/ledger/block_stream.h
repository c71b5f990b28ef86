// A block whose bytes come in order. Other threads hash its transactions meanwhile, and the lower
// levels of its two trees.
#pragma once

#include "base/meanwhile.h"
#include "ledger/block.h"

namespace tessera::ledger {

class BlockStream {
 public:
  void reserve(size_t bytes) { bytes_.reserve(bytes); }
  void append(ByteView more);
  // Gives what parse_block() would, and leaves it empty.
  ParsedBlock finish(uint32_t witness_time = 0);

 private:
  // Of kSubtreeLeaves transactions.
  struct Batch {
    std::vector<BlockTx> transactions;
    MerkleRoot txids;
    MerkleRoot wtxids;
  };
  static Batch hash_batch(ByteView bytes, uint32_t offset, bool is_first);

  Bytes bytes_;
  std::vector<Meanwhile<Batch>> batches_;
  size_t batch_start_ = 0;  // of the next; 0 until the count of transactions has come
  size_t batch_size_ = 0;
  size_t read_ = 0;
  size_t next_try_ = 0;  // A transaction that is not whole is read again at twice its length.
};

}  // namespace tessera::ledger
