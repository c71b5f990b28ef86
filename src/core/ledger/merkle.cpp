#include "ledger/merkle.h"

#include <algorithm>

#include "base/workers.h"

namespace tessera::ledger {
namespace {

// Subtrees of this many leaves are hashed side by side. Each takes 50 us.
constexpr size_t kSubtreeLeaves = 256;
// A node takes three rounds of SHA-256.
constexpr size_t kHashedPerLeaf = 192;

// Of a tree with room for `width` leaves. It overwrites them.
MerkleRoot reduce(std::span<Hash> leaves, size_t width) {
  bool ambiguous = false;
  for (size_t size = leaves.size(); width > 1; size = (size + 1) / 2, width = (width + 1) / 2) {
    for (size_t left = 0; left < size; left += 2) {
      const size_t right = std::min(left + 1, size - 1);
      ambiguous |= left != right && leaves[left] == leaves[right];
      leaves[left / 2] = merkle_parent(leaves[left], leaves[right]);
    }
  }
  return {leaves[0], ambiguous};
}

}  // namespace

MerkleRoot merkle_root(std::vector<Hash> leaves) {
  assert(!leaves.empty());
  if (leaves.size() <= kSubtreeLeaves) return reduce(leaves, leaves.size());
  std::vector<MerkleRoot> subtrees((leaves.size() - 1) / kSubtreeLeaves + 1);
  spread(subtrees.size(), leaves.size() * kHashedPerLeaf, [&](size_t index) {
    const std::span<Hash> rest = std::span(leaves).subspan(index * kSubtreeLeaves);
    subtrees[index] = reduce(rest.first(std::min(rest.size(), kSubtreeLeaves)), kSubtreeLeaves);
  });
  leaves.resize(subtrees.size());
  std::ranges::transform(subtrees, leaves.begin(), &MerkleRoot::root);
  MerkleRoot top = reduce(leaves, leaves.size());
  top.ambiguous |= std::ranges::any_of(subtrees, &MerkleRoot::ambiguous);
  return top;
}

Hash witness_commitment(std::vector<Hash> wtxids, ByteView nonce) {
  wtxids.at(0) = Hash{};
  return sha256d({bytes_of(merkle_root(std::move(wtxids)).root), nonce});
}

}  // namespace tessera::ledger
