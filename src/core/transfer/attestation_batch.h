// The askers that one attestation will answer. A relay signs the root of their nonces, and a
// serving client asks for that root in its turn.
#pragma once

#include "wire/neighbour_messages.h"

namespace tessera::transfer {

class AttestationBatch {
 public:
  // Each asker then adds ten hashes at most to a branch.
  static constexpr size_t kMostAskers = 1023;

  bool empty() const { return askers_.empty(); }
  bool full() const { return askers_.size() == kMostAskers; }
  // There must be room, and close() not yet called.
  void add(const wire::Channel& asker, const wire::Nonce& nonce);
  // Adds those of `earlier` that have not asked again, as far as there is room.
  void adopt(const AttestationBatch& earlier);

  // Adds the caller's own nonce, and returns the root.
  const wire::Nonce& close(const wire::Nonce& own);
  const wire::Nonce& root() const { return tree_->root(); }
  // `above` leads from root() to the attestation's.
  void answer(ByteView signed_attestation, const wire::Branch& above, uint8_t hops);

 private:
  std::vector<std::pair<wire::Channel, wire::Nonce>> askers_;
  std::optional<wire::NonceTree> tree_;
};

}  // namespace tessera::transfer
