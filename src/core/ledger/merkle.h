// The two commitments that tie a block's bytes to its header.
#pragma once

#include "ledger/hash.h"

namespace tessera::ledger {

struct MerkleRoot {
  Hash root;
  // Two neighbours were equal, so a shorter list has the same root (CVE-2012-2459).
  bool ambiguous = false;
};
// To hash so many transactions and their subtrees takes 0.15 ms, which is worth a thread's waking.
inline constexpr size_t kSubtreeLeaves = 256;

// `leaves` must not be empty. `known` are the roots of its first full subtrees.
MerkleRoot merkle_root(std::vector<Hash> leaves, std::span<const MerkleRoot> known = {});

// A coinbase output whose script starts with these bytes holds the witness commitment (BIP141).
inline constexpr std::array<uint8_t, 6> kCommitmentPrefix{0x6a, 0x24, 0xaa, 0x21, 0xa9, 0xed};

// The coinbase's own entry in `wtxids` is ignored; `nonce` is its witness.
Hash witness_commitment(std::vector<Hash> wtxids, ByteView nonce,
                        std::span<const MerkleRoot> known = {});

}  // namespace tessera::ledger
