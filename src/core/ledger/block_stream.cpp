#include "ledger/block_stream.h"

#include <algorithm>
#include <utility>

#include "ledger/tx_hashes.h"

namespace tessera::ledger {

BlockStream::Batch BlockStream::hash_batch(ByteView bytes, uint32_t offset, bool is_first) {
  Reader reader(bytes);
  const std::vector<TxEncoding> encodings = read_transactions(reader, kSubtreeLeaves);
  Batch batch{places_in(bytes, encodings)};
  hash_unknown(batch.transactions, encodings);
  for (BlockTx& transaction : batch.transactions) transaction.offset += offset;
  batch.txids = merkle_root(ids_of(batch.transactions, &BlockTx::txid));
  std::vector<Hash> wtxids = ids_of(batch.transactions, &BlockTx::wtxid);
  if (is_first) wtxids[0] = {};
  batch.wtxids = merkle_root(std::move(wtxids));
  return batch;
}

void BlockStream::append(ByteView more) {
  tessera::append(bytes_, more);
  if (bytes_.size() < next_try_ || bytes_.size() > UINT32_MAX) return;
  Reader reader(ByteView(bytes_).subspan(read_));
  if (read_ == 0) {
    reader.take(sizeof(Header));
    reader.compact_size();
    if (!reader.ok()) return;
    read_ = batch_start_ = bytes_.size() - reader.rest().size();
  }
  for (TxFields fields;;) {
    next_try_ = bytes_.size() + reader.rest().size();
    const size_t size = read_transaction(reader, fields).whole.size();
    if (!reader.ok() || size < kSmallestTransaction) return;
    read_ += size;
    if (++batch_size_ < kSubtreeLeaves) continue;
    const ByteView batch = ByteView(bytes_).first(read_).subspan(batch_start_);
    batches_.emplace_back(
        [bytes = Bytes(batch.begin(), batch.end()), offset = static_cast<uint32_t>(batch_start_),
         is_first = batches_.empty()] { return hash_batch(bytes, offset, is_first); });
    batch_start_ = read_;
    batch_size_ = 0;
  }
}

ParsedBlock BlockStream::finish(uint32_t witness_time) {
  BlockStream all = std::exchange(*this, {});
  if (all.bytes_.capacity() / 9 * 8 > all.bytes_.size()) all.bytes_.shrink_to_fit();
  // The helpers work from the other end.
  std::vector<Batch> batches(all.batches_.size());
  for (size_t i = batches.size(); i-- > 0;) batches[i] = all.batches_[i].get();
  Guesses known;
  known.guesses_.reserve(batches.size() * kSubtreeLeaves);
  for (const Batch& batch : batches) {
    for (const BlockTx& tx : batch.transactions) {
      known.guesses_.push_back(
          {tx.offset, ByteView(all.bytes_).subspan(tx.offset, tx.size), &tx.txid, &tx.wtxid});
    }
    known.txid_subtrees_.push_back(batch.txids);
    known.wtxid_subtrees_.push_back(batch.wtxids);
  }
  return parse_block(std::move(all.bytes_), known, witness_time);
}

}  // namespace tessera::ledger
