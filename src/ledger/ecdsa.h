// ECDSA over secp256k1, with libsecp256k1's verdict for every input.
//
// Where the processor has AVX-512 IFMA, signatures are first tried eight at a time. That can only
// confirm a signature: the library judges every one that it leaves open.
#pragma once

#include "ledger/hash.h"

namespace tessera::ledger {

// The views point into bytes that someone else keeps alive.
struct SignedDigest {
  ByteView signature;  // Strict DER, with either value of S.
  ByteView key;
  Hash digest;
};

// A batch of about this many pays for its one inversion.
inline constexpr size_t kEcdsaBatch = 64;

// Whether each is right.
std::vector<bool> verify_ecdsa(std::span<const SignedDigest> batch);

// The two halves of that, for tests and benchmarks.
bool library_verifies(const SignedDigest& signed_digest);
// True only for right signatures. False for all on other processors, and always for a key that
// is not compressed or a signature that was made to meet a special case of the arithmetic.
std::vector<bool> confirm_in_lanes(std::span<const SignedDigest> batch);

}  // namespace tessera::ledger
