// Eight numbers modulo secp256k1's prime p = 2^256 - 2^32 - 977 at once, with AVX-512 IFMA.
//
// A number is five limbs of 52 bits, the lowest first. The multiplier ignores higher bits, so two
// types keep the bounds: only a Field can be multiplied, and only carried() makes one from others.
// Nothing here takes constant time, and nothing here may run unless has_lanes().
#pragma once

#include <immintrin.h>

#include <array>
#include <cstdint>

#define TESSERA_LANES [[gnu::target("avx512f,avx512ifma")]]
#define TESSERA_LANES_INLINE TESSERA_LANES [[gnu::always_inline]] inline

namespace tessera::ledger::lanes {

inline bool has_lanes() { return __builtin_cpu_supports("avx512ifma"); }

inline constexpr size_t kLanes = 8;
inline constexpr size_t kLimbs = 5;
inline constexpr unsigned kLimbBits = 52;
inline constexpr unsigned kTopBits = 256 - (kLimbs - 1) * kLimbBits;
inline constexpr uint64_t kLimbMask = (uint64_t{1} << kLimbBits) - 1;
inline constexpr uint64_t kTopMask = (uint64_t{1} << kTopBits) - 1;
// 2^256 modulo p.
inline constexpr uint64_t kWrap = 0x1'0000'03d1;

using Limbs = std::array<uint64_t, kLimbs>;
inline constexpr Limbs kPrime{kLimbMask + 1 - kWrap, kLimbMask, kLimbMask, kLimbMask, kTopMask};

using Vector = uint64_t __attribute__((vector_size(8 * kLanes)));
using Mask = __mmask8;  // one bit a lane

// Fields added up without carrying. Limbs stay below 2^62 for up to 500 terms.
struct alignas(sizeof(Vector)) Sum {
  Vector limb[kLimbs];
};

// Limbs are below 2^52, and the top one below 2^48 + 2^11. So the value is below 2p.
struct Field : Sum {
  // `limbs` must keep those bounds.
  TESSERA_LANES_INLINE void set(size_t lane, const Limbs& limbs) {
#pragma GCC unroll 5
    for (size_t i = 0; i < kLimbs; ++i) limb[i][lane] = limbs[i];
  }
};

TESSERA_LANES_INLINE Field broadcast(const Limbs& limbs) {
  Field field;
#pragma GCC unroll 5
  for (size_t i = 0; i < kLimbs; ++i) field.limb[i] = Vector{} + limbs[i];
  return field;
}

// The sum plus the low, or the high, 52 bits of the product of the low 52 bits of a and b.
TESSERA_LANES_INLINE Vector add_low(Vector sum, Vector a, Vector b) {
  return Vector(_mm512_madd52lo_epu64(__m512i(sum), __m512i(a), __m512i(b)));
}
TESSERA_LANES_INLINE Vector add_high(Vector sum, Vector a, Vector b) {
  return Vector(_mm512_madd52hi_epu64(__m512i(sum), __m512i(a), __m512i(b)));
}
TESSERA_LANES_INLINE Mask equal(Vector a, uint64_t b) {
  return _mm512_cmpeq_epu64_mask(__m512i(a), __m512i(Vector{} + b));
}

TESSERA_LANES_INLINE void pass_carries(Vector* limb) {
#pragma GCC unroll 4
  for (size_t i = 0; i + 1 < kLimbs; ++i) {
    limb[i + 1] += limb[i] >> kLimbBits;
    limb[i] &= kLimbMask;
  }
}

// The top limb's excess is below 2^14, so its product with kWrap has no high part.
TESSERA_LANES_INLINE Field carried(const Sum& sum) {
  Field field{sum};
  field.limb[0] = add_low(sum.limb[0], sum.limb[4] >> kTopBits, Vector{} + kWrap);
  field.limb[4] &= kTopMask;
  pass_carries(field.limb);
  return field;
}

TESSERA_LANES_INLINE Sum operator+(const Sum& a, const Sum& b) {
  Sum sum;
#pragma GCC unroll 5
  for (size_t i = 0; i < kLimbs; ++i) sum.limb[i] = a.limb[i] + b.limb[i];
  return sum;
}

// Each limb of 2p is larger than a Field's, so none goes below zero.
TESSERA_LANES_INLINE Sum operator-(const Field& a) {
  Sum sum;
#pragma GCC unroll 5
  for (size_t i = 0; i < kLimbs; ++i) sum.limb[i] = 2 * kPrime[i] - a.limb[i];
  return sum;
}
TESSERA_LANES_INLINE Sum operator-(const Sum& a, const Field& b) { return a + -b; }
TESSERA_LANES_INLINE Sum twice(const Sum& a) { return a + a; }

// Takes the ten columns of a product. Each is below 2^56, and the last below 2^45.
TESSERA_LANES_INLINE Field reduced(Vector* column) {
  const Vector wrap = Vector{} + (kWrap << (kLimbBits - kTopBits));  // 2^260 modulo p: 37 bits
  Vector* high = column + kLimbs;
  pass_carries(high);
  Sum sum;
#pragma GCC unroll 5
  for (size_t i = 0; i < kLimbs; ++i) sum.limb[i] = add_low(column[i], high[i], wrap);
#pragma GCC unroll 4
  for (size_t i = 1; i < kLimbs; ++i) sum.limb[i] = add_high(sum.limb[i], high[i - 1], wrap);
  const Vector beyond = add_high(Vector{}, high[4], wrap);  // below 2^31
  sum.limb[0] = add_low(sum.limb[0], beyond, wrap);
  sum.limb[1] = add_high(sum.limb[1], beyond, wrap);
  return carried(sum);
}

TESSERA_LANES_INLINE Field operator*(const Field& a, const Field& b) {
  Vector column[2 * kLimbs] = {};
#pragma GCC unroll 5
  for (size_t i = 0; i < kLimbs; ++i) {
#pragma GCC unroll 5
    for (size_t j = 0; j < kLimbs; ++j) {
      column[i + j] = add_low(column[i + j], a.limb[i], b.limb[j]);
      column[i + j + 1] = add_high(column[i + j + 1], a.limb[i], b.limb[j]);
    }
  }
  return reduced(column);
}

TESSERA_LANES_INLINE Field square(const Field& a) { return a * a; }

// Lanes of `chosen` where the mask is set, and of `other` elsewhere.
TESSERA_LANES_INLINE Field select(Mask mask, const Field& chosen, const Field& other) {
  Field field;
#pragma GCC unroll 5
  for (size_t i = 0; i < kLimbs; ++i) {
    field.limb[i] =
        Vector(_mm512_mask_blend_epi64(mask, __m512i(other.limb[i]), __m512i(chosen.limb[i])));
  }
  return field;
}

TESSERA_LANES_INLINE Field negate_where(Mask mask, const Field& a) {
  return select(mask, carried(-a), a);
}

// Below 2p, that is 0 or p itself.
TESSERA_LANES_INLINE Mask is_zero(const Field& a) {
  Mask zero = 0xff;
  Mask prime = 0xff;
  for (size_t i = 0; i < kLimbs; ++i) {
    zero &= equal(a.limb[i], 0);
    prime &= equal(a.limb[i], kPrime[i]);
  }
  return zero | prime;
}

// Implies a value below p, and fails for one such value in 2^48.
TESSERA_LANES_INLINE Mask is_surely_reduced(const Field& a) {
  return _mm512_cmplt_epu64_mask(__m512i(a.limb[4]), __m512i(Vector{} + kTopMask));
}

// Of the value as it stands, which may be p or more.
TESSERA_LANES_INLINE Mask is_odd(const Field& a) { return equal(a.limb[0] & 1, 1); }

}  // namespace tessera::ledger::lanes
