// The lanes against libsecp256k1, and their arithmetic against Boost's integers.
#include "ledger/ecdsa.h"

#include <gtest/gtest.h>
#include <secp256k1.h>

#include <boost/multiprecision/cpp_int.hpp>
#include <random>

#ifdef __x86_64__
#include "ledger/curve_lanes.h"

namespace tessera::ledger {
namespace {

using namespace lanes;
using Integer = boost::multiprecision::number<boost::multiprecision::cpp_int_backend<>,
                                              boost::multiprecision::et_off>;

const Integer kP("0xfffffffffffffffffffffffffffffffffffffffffffffffffffffffefffffc2f");
const Integer kN("0xfffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141");
const Integer kLambda("0x5363ad4cc05c30e0a5261c028812645a122e22ea20816678df02967c1b23bd72");

Bytes bytes32(const Integer& value) {
  Bytes bytes(32);
  export_bits(value, bytes.rbegin(), 8, false);
  return bytes;
}

Integer integer_of(ByteView bytes) {
  Integer value;
  import_bits(value, bytes.begin(), bytes.end());
  return value;
}

Integer divide(const Integer& a, const Integer& b) { return a * powm(b, kN - 2, kN) % kN; }

struct Case {
  Bytes der;
  Bytes key;
  Hash digest;
};

class Ecdsa : public testing::Test {
 protected:
  void SetUp() override {
    if (!has_lanes()) GTEST_SKIP() << "this processor has no AVX-512 IFMA";
  }
  ~Ecdsa() override { secp256k1_context_destroy(context_); }

  Integer draw() {
    Integer value;
    for (int word = 0; word < 4; ++word) value = value << 64 | random_();
    return value % kN;
  }

  Bytes key_of(const Integer& secret, unsigned form = SECP256K1_EC_COMPRESSED) const {
    secp256k1_pubkey key;
    EXPECT_TRUE(secp256k1_ec_pubkey_create(context_, &key, bytes32(secret).data()));
    Bytes bytes(65);
    size_t size = bytes.size();
    secp256k1_ec_pubkey_serialize(context_, bytes.data(), &size, &key, form);
    bytes.resize(size);
    return bytes;
  }

  Case make_case(const Integer& r, const Integer& s, Bytes key, const Integer& digest) const {
    Bytes numbers = bytes32(r);
    append(numbers, bytes32(s));
    secp256k1_ecdsa_signature signature;
    EXPECT_TRUE(secp256k1_ecdsa_signature_parse_compact(context_, &signature, numbers.data()));
    Bytes der(72);
    size_t size = der.size();
    secp256k1_ecdsa_signature_serialize_der(context_, der.data(), &size, &signature);
    der.resize(size);
    return {der, std::move(key), Reader(bytes32(digest)).get<Hash>()};
  }

  // A signature whose check computes u1 G + u2 Q. It is right unless that sum is no point.
  Case with_multipliers(const Integer& secret, const Integer& u1, const Integer& u2) {
    const Integer nonce = (u1 + u2 * secret) % kN;
    const Integer r = nonce == 0 ? draw() : integer_of(ByteView(key_of(nonce)).subspan(1)) % kN;
    const Integer s = divide(r, u2);
    return make_case(r, s, key_of(secret), u1 * s % kN);
  }
  Case ordinary() { return with_multipliers(draw(), draw(), draw()); }

  struct Counts {
    size_t right = 0;
    size_t confirmed = 0;
  };
  static Counts compare(const std::vector<Case>& cases) {
    std::vector<SignedDigest> batch;
    batch.reserve(cases.size());
    for (const Case& one : cases) batch.push_back({one.der, one.key, one.digest});
    const std::vector<bool> confirmed = confirm_in_lanes(batch);
    const std::vector<bool> verified = verify_ecdsa(batch);
    Counts counts;
    for (size_t i = 0; i < batch.size(); ++i) {
      const bool right = library_verifies(batch[i]);
      EXPECT_EQ(verified[i], right) << i;
      EXPECT_TRUE(right || !confirmed[i]) << i;
      counts.right += right;
      counts.confirmed += confirmed[i];
    }
    return counts;
  }

  // Mostly limbs that are empty or full, where carries go furthest.
  Limbs draw_limbs() {
    Limbs limbs{};
    for (size_t i = 0; i < kLimbs; ++i) {
      const uint64_t most = i + 1 < kLimbs ? kLimbMask : kTopMask + 2048;
      const std::array<uint64_t, 7> choices{
          0, 1, most, most - 1, kPrime[i], kPrime[i] - 1, random_() % most};
      limbs[i] = choices[random_() % choices.size()];
    }
    return limbs;
  }
  TESSERA_LANES void check_arithmetic();

  secp256k1_context* context_ = secp256k1_context_create(SECP256K1_CONTEXT_NONE);
  std::mt19937_64 random_{1};
};

TESSERA_LANES Integer value_of(const Field& field, size_t lane) {
  Integer value;
  for (size_t i = kLimbs; i-- > 0;) {
    const uint64_t limb = field.limb[i][lane];
    EXPECT_LE(limb, i + 1 < kLimbs ? kLimbMask : kTopMask + 2048);
    value = (value << kLimbBits) + limb;
  }
  return value;
}

void Ecdsa::check_arithmetic() {
  Field a{};
  Field b{};
  for (size_t lane = 0; lane < kLanes; ++lane) {
    a.set(lane, draw_limbs());
    b.set(lane, draw_limbs());
  }
  const Field product = a * b;
  const Field squared = square(a);
  const Field difference = carried(a - b);
  const Field mixed = carried(twice(a) + a + twice(-b));
  for (size_t lane = 0; lane < kLanes; ++lane) {
    const Integer x = value_of(a, lane);
    const Integer y = value_of(b, lane);
    ASSERT_EQ(value_of(product, lane) % kP, x * y % kP);
    ASSERT_EQ(value_of(squared, lane) % kP, x * x % kP);
    ASSERT_EQ(value_of(difference, lane) % kP, (x + 2 * kP - y) % kP);
    ASSERT_EQ(value_of(mixed, lane) % kP, (3 * x + 4 * kP - 2 * y) % kP);
    ASSERT_EQ(is_zero(a) >> lane & 1, x % kP == 0);
    ASSERT_TRUE(x < kP || (is_surely_reduced(a) >> lane & 1) == 0);
  }
}

TEST_F(Ecdsa, ArithmeticIsExactAtTheEdgesOfItsLimbs) {
  for (int round = 0; round < 20'000 && !HasFailure(); ++round) check_arithmetic();
}

TEST_F(Ecdsa, LanesConfirmOrdinarySignaturesInBatchesOfAnySize) {
  std::vector<Case> cases;
  for (size_t size = 0; size <= 70; ++size) {
    EXPECT_EQ(compare(cases).confirmed, size);
    cases.push_back(ordinary());
  }
}

TEST_F(Ecdsa, EveryFlippedBitIsRefusedAndSparesItsNeighbours) {
  std::vector<Case> cases;
  size_t spoilt = 0;
  const auto flip_each = [&](size_t bytes, const auto& part) {
    for (size_t bit = 0; bit < 8 * bytes; ++bit, ++spoilt) {
      cases.push_back(ordinary());
      part(cases.back())[bit / 8] ^= 1 << bit % 8;
      if (random_() % 2 == 0) cases.push_back(ordinary());
    }
  };
  flip_each(33, [](Case& one) { return one.key.data(); });
  flip_each(68, [](Case& one) { return one.der.data(); });
  flip_each(32, [](Case& one) { return one.digest.bytes.data(); });
  const Counts counts = compare(cases);
  EXPECT_EQ(counts.right, cases.size() - spoilt);
  EXPECT_EQ(counts.confirmed, counts.right);
}

// Keys that are small multiples of the generator make the running sum meet the term to be added.
TEST_F(Ecdsa, SpecialCasesOfAdditionAreLeftToTheLibrary) {
  const std::vector<Integer> specials{
      1,      2,          3,       32,           kN - 1,      kN - 2,
      kN / 2, kN / 2 + 1, kLambda, kN - kLambda, kLambda + 1, Integer(1) << 128,
      draw()};
  std::vector<Case> cases;
  for (const Integer& secret : specials) {
    for (const Integer& u2 : specials) {
      for (const Integer& u1 : specials) cases.push_back(with_multipliers(secret, u1, u2));
      cases.push_back(with_multipliers(secret, 0, u2));
      cases.push_back(with_multipliers(secret, kN - u2 * secret % kN, u2));
    }
  }
  const Counts counts = compare(cases);
  EXPECT_LT(counts.right, cases.size());
  EXPECT_LT(counts.confirmed, counts.right);
  EXPECT_GT(counts.confirmed, 0);
}

TEST_F(Ecdsa, NumbersOutOfRangeAndOtherFormsOfKey) {
  const Integer secret = draw();
  const Integer r = integer_of(ByteView(key_of(7)).subspan(1));
  const Case small_digest = make_case(r, divide(5 + r * secret, 7), key_of(secret), 5);
  std::vector<Case> cases(3, small_digest);
  cases[1].digest = Reader(bytes32(kN + 5)).get<Hash>();
  cases[2].key = key_of(secret, SECP256K1_EC_UNCOMPRESSED);
  cases.push_back(make_case(0, 1, key_of(secret), 5));
  cases.push_back(make_case(r, 0, key_of(secret), 5));

  // With a digest of 0 and s = r, the sum is the key itself. The curve has a point at x = 1 and
  // at the order plus 2, and none at x = 5.
  const auto own_x = [&](const Integer& x, const Integer& claimed) {
    Bytes key{SECP256K1_TAG_PUBKEY_EVEN};
    append(key, bytes32(x));
    cases.push_back(make_case(claimed, claimed, key, 0));
  };
  own_x(1, 1);
  own_x(kN + 2, 2);
  own_x(kP + 1, 1);
  own_x(5, 5);
  const Counts counts = compare(cases);
  EXPECT_EQ(counts.right, 5);
  EXPECT_EQ(counts.confirmed, 3);
}

}  // namespace
}  // namespace tessera::ledger
#endif
