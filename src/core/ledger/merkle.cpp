#include "ledger/merkle.h"

namespace tessera::ledger {

MerkleRoot merkle_root(std::vector<Hash> leaves) {
  assert(!leaves.empty());
  bool ambiguous = false;
  for (size_t size = leaves.size(); size > 1; size = (size + 1) / 2) {
    for (size_t left = 0; left < size; left += 2) {
      const size_t right = std::min(left + 1, size - 1);
      ambiguous |= left != right && leaves[left] == leaves[right];
      leaves[left / 2] = merkle_parent(leaves[left], leaves[right]);
    }
  }
  return {leaves[0], ambiguous};
}

Hash witness_commitment(std::vector<Hash> wtxids, ByteView nonce) {
  wtxids.at(0) = Hash{};
  return sha256d({bytes_of(merkle_root(std::move(wtxids)).root), nonce});
}

}  // namespace tessera::ledger
