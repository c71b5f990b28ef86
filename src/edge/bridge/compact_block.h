// The payloads of compact blocks (BIP 152), in version 2: with witnesses, and short ids of wtxids.
#pragma once

#include <map>

#include "ledger/block.h"

namespace tessera::bridge {

// sendcmpct.
struct CompactMode {
  static constexpr uint64_t kVersion = 2;

  bool high_bandwidth = false;  // "Send me new blocks unasked."
  uint64_t version = kVersion;
};
Bytes encode(const CompactMode& mode);
std::optional<CompactMode> parse_compact_mode(ByteView payload);

// cmpctblock. Only the coinbase is filled in.
Bytes encode_compact(const ledger::Block& block, uint64_t nonce);

// getblocktxn.
struct MissingTransactions {
  ledger::Hash block;
  std::vector<uint32_t> positions;  // rising
};
Bytes encode(const MissingTransactions& missing);
std::optional<MissingTransactions> parse_missing_transactions(ByteView payload);

// blocktxn. Nothing if a position is beyond the block's end.
std::optional<Bytes> encode_transactions(const ledger::Block& block,
                                         std::span<const uint32_t> positions);

// A node's cmpctblock. The short ids are not used: a node is near, and asking it for all but those
// that it has filled in takes one round trip, as asking for a single one would.
struct CompactBlock {
  ledger::Header header;
  std::map<uint32_t, Bytes> filled;  // by position
  MissingTransactions missing;

  // The block's bytes, from the payload of a blocktxn for it. Nothing if that is malformed.
  std::optional<Bytes> complete(ByteView answer) const;
  // From the missing transactions in a row.
  std::optional<Bytes> join(ByteView transactions) const;
};
std::optional<CompactBlock> parse_compact_block(ByteView payload);

}  // namespace tessera::bridge
