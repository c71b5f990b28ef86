// The hash functions of the block format. All are safe to call from any thread.
#pragma once

#include <compare>
#include <functional>
#include <initializer_list>

#include "base/bytes.h"

namespace tessera::ledger {

struct Hash {
  std::array<uint8_t, 32> bytes{};

  // As Bitcoin prints hashes: last byte first.
  std::string hex() const;
  static std::optional<Hash> from_hex(std::string_view text);

  friend bool operator==(const Hash& a, const Hash& b) {
    return std::memcmp(a.bytes.data(), b.bytes.data(), sizeof(Hash)) == 0;
  }
  friend auto operator<=>(const Hash&, const Hash&) = default;
};

// A list of parts is hashed as their concatenation.
Hash sha256(std::initializer_list<ByteView> parts);
Hash sha256d(std::initializer_list<ByteView> parts);
Hash sha256(ByteView bytes);
Hash sha256d(ByteView bytes);

// RIPEMD-160 of SHA-256: what a P2WPKH output commits to.
using KeyHash = std::array<uint8_t, 20>;
KeyHash hash160(ByteView bytes);

// For hash tables. It is keyed at random in each process, so that nobody can choose colliding
// keys. Code that must be replayable therefore must not depend on a table's order.
size_t table_hash(const Hash& hash, uint64_t extra = 0) noexcept;

}  // namespace tessera::ledger

template <>
struct std::hash<tessera::ledger::Hash> {
  using is_avalanching = void;  // Spares Boost's flat tables a further mixing step.
  size_t operator()(const tessera::ledger::Hash& value) const noexcept {
    return tessera::ledger::table_hash(value);
  }
};
