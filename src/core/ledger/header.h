// The 80-byte block header.
#pragma once

#include "ledger/hash.h"
#include "ledger/work.h"

namespace tessera::ledger {

struct ChainParams;

struct Header {
  int32_t version = 0;
  Hash parent;
  Hash merkle_root;
  uint32_t time = 0;  // Seconds since 1970.
  uint32_t bits = 0;
  uint32_t nonce = 0;

  Hash hash() const { return sha256d(bytes_of(*this)); }
  friend bool operator==(const Header&, const Header&) = default;
};
static_assert(Plain<Header> && sizeof(Header) == 80);

// Whether `hash`, the header's own, meets the target that the header names, and that target is
// no easier than the chain's limit. Needs no parent, so it can be the first check of all.
bool has_claimed_work(const Header& header, const Hash& hash, const ChainParams& params);
// Whether it names at least a quarter of the work of `recent`, as a retarget leaves. For a header
// whose parent is unknown.
bool comparable_work(const Header& header, const Header& recent);

}  // namespace tessera::ledger
