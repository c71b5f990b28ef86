#include "ledger/tx_hashes.h"

#include <algorithm>

#include "ledger/hash_batch.h"

namespace tessera::ledger {
namespace {

// So many transactions are hashed at once. They and their copies fit the processor's first cache.
constexpr size_t kHashedTogether = 32;

}  // namespace

std::vector<TxEncoding> read_transactions(Reader& reader, size_t count) {
  std::vector<TxEncoding> encodings(count);
  TxFields fields;
  for (TxEncoding& tx : encodings) tx = read_transaction(reader, fields);
  return encodings;
}

std::vector<BlockTx> places_in(ByteView block, std::span<const TxEncoding> encodings) {
  std::vector<BlockTx> places(encodings.size());
  for (size_t i = 0; i < places.size(); ++i) {
    places[i].offset = static_cast<uint32_t>(encodings[i].whole.data() - block.data());
    places[i].size = static_cast<uint32_t>(encodings[i].whole.size());
  }
  return places;
}

void hash_unknown(std::span<BlockTx> transactions, std::span<const TxEncoding> encodings) {
  std::vector<size_t> batch;
  Bytes stripped;
  std::array<ByteView, 2 * kHashedTogether> messages;
  std::array<Hash, 2 * kHashedTogether> hashes;
  for (size_t next = 0; next < transactions.size(); batch.clear()) {
    size_t bytes = 0;
    for (; next < transactions.size() && batch.size() < kHashedTogether; ++next) {
      if (transactions[next].wtxid != Hash{}) continue;
      batch.push_back(next);
      bytes += encodings[next].stripped_size();
    }
    stripped.resize(std::max(bytes, stripped.size()));
    Writer out(stripped);
    const size_t count = batch.size();
    for (size_t i = 0; i < count; ++i) {
      const TxEncoding& tx = encodings[batch[i]];
      for (const ByteView part : tx.stripped()) out.write(part);
      messages[i] = tx.whole;
      messages[count + i] = out.written().last(tx.stripped_size());
    }
    sha256d_each(std::span(messages).first(2 * count), std::span(hashes).first(2 * count));
    for (size_t i = 0; i < count; ++i) {
      transactions[batch[i]].wtxid = hashes[i];
      transactions[batch[i]].txid = hashes[count + i];
    }
  }
}

std::vector<Hash> ids_of(std::span<const BlockTx> transactions, Hash BlockTx::* id) {
  std::vector<Hash> ids(transactions.size());
  std::ranges::transform(transactions, ids.begin(), id);
  return ids;
}

}  // namespace tessera::ledger
