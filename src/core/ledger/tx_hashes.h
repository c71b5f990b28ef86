// Finding and hashing a run of a block's transactions.
#pragma once

#include "ledger/block.h"

namespace tessera::ledger {

// One input and no outputs.
inline constexpr size_t kSmallestTransaction = 51;

std::vector<TxEncoding> read_transactions(Reader& reader, size_t count);
// Their hashes are zero.
std::vector<BlockTx> places_in(ByteView block, std::span<const TxEncoding> encodings);
// Hashes those whose wtxid is still zero.
void hash_unknown(std::span<BlockTx> transactions, std::span<const TxEncoding> encodings);
std::vector<Hash> ids_of(std::span<const BlockTx> transactions, Hash BlockTx::* id);

}  // namespace tessera::ledger
