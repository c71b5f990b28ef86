#include "ledger/ecdsa.h"

#include <secp256k1.h>

namespace tessera::ledger {

// The library's parser refuses every encoding that BIP66 does, except negative or oversized
// numbers, and those never verify.
bool library_verifies(const SignedDigest& signed_digest) {
  const auto& [der, public_key, digest] = signed_digest;
  const secp256k1_context* context = secp256k1_context_static;
  secp256k1_pubkey key;
  secp256k1_ecdsa_signature signature;
  if (!secp256k1_ec_pubkey_parse(context, &key, public_key.data(), public_key.size()) ||
      !secp256k1_ecdsa_signature_parse_der(context, &signature, der.data(), der.size())) {
    return false;
  }
  // Blocks may hold either of the two values of S.
  secp256k1_ecdsa_signature_normalize(context, &signature, &signature);
  return secp256k1_ecdsa_verify(context, &signature, digest.bytes.data(), &key) == 1;
}

std::vector<bool> verify_ecdsa(std::span<const SignedDigest> batch) {
  // The library does one or two sooner than the lanes do eight.
  std::vector<bool> right =
      batch.size() > 2 ? confirm_in_lanes(batch) : std::vector<bool>(batch.size());
  for (size_t i = 0; i < batch.size(); ++i) right[i] = right[i] || library_verifies(batch[i]);
  return right;
}

}  // namespace tessera::ledger
