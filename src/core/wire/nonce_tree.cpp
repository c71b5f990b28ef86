#include "wire/nonce_tree.h"

#include "ledger/hash.h"

namespace tessera::wire {
namespace {

// Sorted, so that a branch need not say on which side a sibling is.
Nonce join(const Nonce& a, const Nonce& b) {
  return Reader(ledger::sha256({std::min(a, b), std::max(a, b)}).bytes).get<Nonce>();
}

}  // namespace

Nonce root_of(Nonce nonce, const Branch& branch) {
  for (const Nonce& sibling : branch) nonce = join(nonce, sibling);
  return nonce;
}

NonceTree::NonceTree(std::vector<Nonce> nonces) {
  assert(!nonces.empty());
  levels_.push_back(std::move(nonces));
  while (levels_.back().size() > 1) {
    const std::vector<Nonce>& below = levels_.back();
    std::vector<Nonce> level;
    for (size_t i = 0; i < below.size(); i += 2) {
      level.push_back(i + 1 < below.size() ? join(below[i], below[i + 1]) : below[i]);
    }
    levels_.push_back(std::move(level));
  }
}

std::optional<Branch> NonceTree::branch(size_t index, const Branch& above) const {
  if (levels_.size() - 1 + above.size() > Branch::static_capacity) return std::nullopt;
  Branch branch;
  for (const std::vector<Nonce>& level : levels_) {
    if ((index ^ 1) < level.size()) branch.push_back(level[index ^ 1]);
    index /= 2;
  }
  branch.insert(branch.end(), above.begin(), above.end());
  return branch;
}

}  // namespace tessera::wire
