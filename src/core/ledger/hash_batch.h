// SHA-256 of many messages at once, on the caller's thread.
//
// A processor's SHA instructions wait for their own results half of the time, so two messages side
// by side take as long as one. Sixteen in the registers of AVX-512 are nearly twice as fast again.
// OpenSSL offers no such call.
#pragma once

#include "ledger/hash.h"

namespace tessera::ledger {

// `hashes` has a place for each message.
void sha256_each(std::span<const ByteView> messages, std::span<Hash> hashes);
void sha256d_each(std::span<const ByteView> messages, std::span<Hash> hashes);

// Writes the sha256d of each pair over the start of `level`, and returns those. An odd one at the
// end is paired with itself.
std::span<Hash> merkle_parents(std::span<Hash> level);

}  // namespace tessera::ledger
