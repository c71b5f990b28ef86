// Proof of work: targets in their compact form ("bits"), and amounts of work.
#pragma once

#include <algorithm>

#include "ledger/hash.h"

namespace tessera::ledger {

using Height = uint32_t;

// An expected number of hashes. Arithmetic wraps at 2^256.
struct Work {
  std::array<uint64_t, 4> words{};  // Least significant first.

  // Always 64 digits, as Bitcoin prints chain work.
  std::string hex() const;
  double approximate() const;
  // Takes 1 to 64 digits.
  static std::optional<Work> from_hex(std::string_view text);

  friend bool operator==(const Work&, const Work&) = default;
  friend std::strong_ordering operator<=>(const Work& a, const Work& b) {
    return std::lexicographical_compare_three_way(a.words.rbegin(), a.words.rend(),
                                                  b.words.rbegin(), b.words.rend());
  }
};

Work operator+(const Work& a, const Work& b);
Work operator-(const Work& a, const Work& b);

// The largest hash that `bits` allows, as a number. Nothing if it is zero, negative or too large.
std::optional<Work> target_of(uint32_t bits);
inline bool meets_target(const Hash& hash, const Work& target) {
  return std::bit_cast<Work>(hash) <= target;
}

// The work that one block with these bits proves; zero if they are no target.
Work work_of(uint32_t bits);

// The target multiplied by a fraction, but no easier than `limit_bits`.
uint32_t scale_target(uint32_t bits, uint64_t numerator, uint64_t denominator, uint32_t limit_bits);

}  // namespace tessera::ledger
