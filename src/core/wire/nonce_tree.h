// Many nonces as one. A serving client hashes those of its neighbours into one and passes that on,
// and a relay signs the root over all that it was sent. So one signature proves to every client at
// the end of every chain that the relay spoke after that client chose its nonce.
#pragma once

#include "base/bytes.h"
#include "base/time.h"
#include "wire/codec.h"

namespace tessera::wire {

// How long after a client chose its nonce a relay's word proves anything. The client must notice a
// cut or a lacking block within 5 s, also if its timer is a little late.
inline constexpr Duration kWordLife = 4500ms;

// A random number, or the root of a tree of them.
using Nonce = std::array<uint8_t, 16>;

// The siblings on the way from a nonce to a root. A hop adds one for each doubling of its askers.
using Branch = List<Nonce, 58>;

Nonce root_of(Nonce nonce, const Branch& branch);

class NonceTree {
 public:
  // There is at least one.
  explicit NonceTree(std::vector<Nonce> nonces);

  const Nonce& root() const { return levels_.back().front(); }
  // The way from nonce `index` to this root, and on by `above`. Nothing if that is too long.
  std::optional<Branch> branch(size_t index, const Branch& above) const;

 private:
  std::vector<std::vector<Nonce>> levels_;
};

}  // namespace tessera::wire
