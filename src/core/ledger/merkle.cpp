#include "ledger/merkle.h"

#include <algorithm>

#include "ledger/hash_batch.h"

namespace tessera::ledger {
namespace {

// Of a tree with room for `width` leaves. It overwrites them.
MerkleRoot reduce(std::span<Hash> level, size_t width) {
  bool ambiguous = false;
  for (; width > 1; width = (width + 1) / 2, level = merkle_parents(level)) {
    for (size_t right = 1; right < level.size(); right += 2)
      ambiguous |= level[right - 1] == level[right];
  }
  return {level[0], ambiguous};
}

}  // namespace

MerkleRoot merkle_root(std::vector<Hash> leaves, std::span<const MerkleRoot> known) {
  assert(!leaves.empty() && known.size() * kSubtreeLeaves <= leaves.size());
  if (leaves.size() <= kSubtreeLeaves) return reduce(leaves, leaves.size());
  std::vector<MerkleRoot> subtrees(known.begin(), known.end());
  while (subtrees.size() * kSubtreeLeaves < leaves.size()) {
    const std::span<Hash> rest = std::span(leaves).subspan(subtrees.size() * kSubtreeLeaves);
    subtrees.push_back(reduce(rest.first(std::min(rest.size(), kSubtreeLeaves)), kSubtreeLeaves));
  }
  leaves.resize(subtrees.size());
  std::ranges::transform(subtrees, leaves.begin(), &MerkleRoot::root);
  MerkleRoot top = reduce(leaves, leaves.size());
  top.ambiguous |= std::ranges::any_of(subtrees, &MerkleRoot::ambiguous);
  return top;
}

Hash witness_commitment(std::vector<Hash> wtxids, ByteView nonce,
                        std::span<const MerkleRoot> known) {
  wtxids.at(0) = Hash{};
  return sha256d({bytes_of(merkle_root(std::move(wtxids), known).root), nonce});
}

}  // namespace tessera::ledger
