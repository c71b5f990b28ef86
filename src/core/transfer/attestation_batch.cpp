#include "transfer/attestation_batch.h"

#include <boost/unordered/unordered_flat_set.hpp>

namespace tessera::transfer {

void AttestationBatch::add(const wire::Channel& asker, const wire::Nonce& nonce) {
  assert(!full() && !tree_);
  askers_.emplace_back(asker, nonce);
}

void AttestationBatch::adopt(const AttestationBatch& earlier) {
  boost::unordered_flat_set<uint64_t> present;
  for (const auto& [channel, nonce] : askers_) present.insert(channel.session.secret.k0);
  for (const auto& [channel, nonce] : earlier.askers_) {
    if (!full() && present.insert(channel.session.secret.k0).second) add(channel, nonce);
  }
}

const wire::Nonce& AttestationBatch::close(const wire::Nonce& own) {
  std::vector<wire::Nonce> nonces;
  nonces.reserve(askers_.size() + 1);
  for (const auto& [channel, nonce] : askers_) nonces.push_back(nonce);
  nonces.push_back(own);
  return tree_.emplace(std::move(nonces)).root();
}

void AttestationBatch::answer(ByteView signed_attestation, const wire::Branch& above,
                              uint8_t hops) {
  for (size_t i = 0; i < askers_.size(); ++i) {
    auto& [channel, nonce] = askers_[i];
    if (const std::optional<wire::Branch> branch = tree_->branch(i, above)) {
      channel.send(wire::Attested{nonce, hops, *branch, signed_attestation});
    }
  }
}

}  // namespace tessera::transfer
