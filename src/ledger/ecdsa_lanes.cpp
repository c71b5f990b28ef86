// Checks that (digest / s) G + (r / s) Q has the x coordinate r, for eight signatures at once.
//
// All lanes take the same steps. Each multiplier is split into two of half the length by the
// curve's endomorphism (Gallant, Lambert and Vanstone), and those are written in odd digits, so
// that no step adds nothing. The four products share their doublings.
#include "ledger/ecdsa.h"

#ifdef __x86_64__

#include <secp256k1.h>

#include <boost/endian/conversion.hpp>
#include <boost/integer/mod_inverse.hpp>
#include <boost/multiprecision/cpp_int.hpp>

#include "ledger/curve_lanes.h"

namespace tessera::ledger {
namespace {

using namespace lanes;
using namespace boost::multiprecision::literals;
using Integer = boost::multiprecision::int512_t;

constexpr Integer kOrder =
    0xfffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141_cppi512;
// (kBeta x, y) is lambda times (x, y), and both a + b lambda are multiples of the order.
constexpr Limbs kBeta{0x96c28719501ee, 0x7512f58995c13, 0xc3434e99cf049, 0x07106e64479ea,
                      0x7ae96a2b657c};
constexpr Integer kA1 = 0x3086d221a7d46bcde86c90e49284eb15_cppi512;
constexpr Integer kB1 = -0xe4437ed6010e88286f547fa90abfe4c3_cppi512;
constexpr Integer kA2 = 0x114ca50f7a8e2f3f657c1108d9d44cfd8_cppi512;
constexpr Integer kB2 = kA1;

constexpr unsigned kHalfBits = 130;
// Bits in a digit. Each key needs a table of its own, and the generator's is made once.
constexpr unsigned kKeyWindow = 5;
constexpr unsigned kGeneratorWindow = 10;
static_assert(kHalfBits % kGeneratorWindow == 0 && kGeneratorWindow % kKeyWindow == 0);
constexpr size_t kCoordinateBytes = 32;

Integer integer_of(const uint8_t* big_endian) {
  std::array<uint64_t, 4> words{};
  for (size_t i = 0; i < words.size(); ++i)
    words[i] = boost::endian::load_big_u64(big_endian + 8 * i);
  Integer value;
  import_bits(value, words.begin(), words.end(), 64);
  return value;
}

Limbs limbs_of(const Integer& value) {
  Limbs limbs{};
  export_bits(value, limbs.begin(), kLimbBits, false);
  return limbs;
}

Integer product(const Integer& a, const Integer& b) { return a * b % kOrder; }

// An odd number k below 2^130 in size, as the bits of (k + 2^130 - 1) / 2. Each bit that is set
// stands for plus its weight and each other for minus, so any run of them is an odd digit.
class Digits {
 public:
  Digits() = default;
  explicit Digits(const Integer& odd) {
    const Integer limit = Integer(1) << kHalfBits;
    assert(abs(odd) < limit);
    export_bits(Integer((odd + limit - 1) >> 1), chunks_.begin(), kGeneratorWindow, false);
  }

  // The digit is 2 * index + 1, or minus that.
  struct Digit {
    size_t index;
    bool negative;
  };
  Digit at(unsigned bit, unsigned window) const {
    const unsigned half = 1U << (window - 1);
    const unsigned bits = (chunks_[bit / kGeneratorWindow] >> bit % kGeneratorWindow) % (2 * half);
    return bits >= half ? Digit{bits - half, false} : Digit{half - 1 - bits, true};
  }

 private:
  std::array<uint16_t, kHalfBits / kGeneratorWindow> chunks_{};
};

// Odd numbers with first + second * lambda = k. That holds for any c1 and c2. These are within 2
// of the exact quotients and the last two steps undo some of the rounding, so each result is
// below 2 (|a1| + |a2|) < 2^130 in size.
std::array<Digits, 2> split(const Integer& k) {
  constexpr unsigned kPrecision = 320;
  static const Integer b2_share = (kB2 << kPrecision) / kOrder;
  static const Integer b1_share = (-kB1 << kPrecision) / kOrder;
  const Integer c1 = k * b2_share >> kPrecision;
  const Integer c2 = k * b1_share >> kPrecision;
  Integer first = k - c1 * kA1 - c2 * kA2;
  Integer second = -c1 * kB1 - c2 * kB2;
  // Of the four constants, only a2 is even.
  if (!bit_test(abs(first), 0)) first -= kA1, second -= kB1;
  if (!bit_test(abs(second), 0)) first -= kA2, second -= kB2;
  return {Digits(first), Digits(second)};
}

// One signature, with r and s between 1 and the order.
struct Task {
  size_t index;  // in the batch
  Integer r;
  Integer s;
  Integer digest;
  Limbs key_x;
  bool key_is_odd;
  std::array<Digits, 2> of_key;
  std::array<Digits, 2> of_generator;
};

std::optional<Task> read_task(size_t index, const SignedDigest& signed_digest) {
  const auto& [der, key, digest] = signed_digest;
  const secp256k1_context* context = secp256k1_context_static;
  secp256k1_ecdsa_signature signature;
  if (key.size() != 1 + kCoordinateBytes ||
      (key[0] != SECP256K1_TAG_PUBKEY_EVEN && key[0] != SECP256K1_TAG_PUBKEY_ODD) ||
      !secp256k1_ecdsa_signature_parse_der(context, &signature, der.data(), der.size())) {
    return std::nullopt;
  }
  std::array<uint8_t, 2 * kCoordinateBytes> numbers{};
  secp256k1_ecdsa_signature_serialize_compact(context, numbers.data(), &signature);
  Task task{.index = index,
            .r = integer_of(numbers.data()),
            .s = integer_of(&numbers[kCoordinateBytes]),
            .digest = integer_of(digest.bytes.data()),
            .key_x = limbs_of(integer_of(&key[1])),
            .key_is_odd = key[0] == SECP256K1_TAG_PUBKEY_ODD};
  // The parser makes a zero of any number that is out of range.
  if (task.r == 0 || task.s == 0) return std::nullopt;
  return task;
}

// One inversion, of the product of every s, gives the inverse of each (Montgomery).
void find_multipliers(std::span<Task> tasks) {
  std::vector<Integer> before{1};
  for (const Task& task : tasks) before.push_back(product(before.back(), task.s));
  Integer inverse = boost::integer::mod_inverse(before.back(), kOrder);
  for (size_t i = tasks.size(); i-- > 0;) {
    Task& task = tasks[i];
    const Integer over_s = product(inverse, before[i]);
    inverse = product(inverse, task.s);
    task.of_key = split(product(task.r, over_s));
    task.of_generator = split(product(task.digest, over_s));
  }
}

struct Point {
  Limbs x;
  Limbs y;
};

// 1, 3, 5, ... times the generator.
std::vector<Point> make_generator_table() {
  const secp256k1_context* context = secp256k1_context_static;
  const Bytes generator =
      from_hex("0279be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798").value();
  secp256k1_pubkey once;
  bool sound = secp256k1_ec_pubkey_parse(context, &once, generator.data(), generator.size());
  std::vector<Point> table(1U << (kGeneratorWindow - 1));
  secp256k1_pubkey multiple = once;
  for (Point& point : table) {
    std::array<uint8_t, 1 + 2 * kCoordinateBytes> bytes{};
    size_t size = bytes.size();
    secp256k1_ec_pubkey_serialize(context, bytes.data(), &size, &multiple,
                                  SECP256K1_EC_UNCOMPRESSED);
    point = {limbs_of(integer_of(&bytes[1])), limbs_of(integer_of(&bytes[1 + kCoordinateBytes]))};
    const secp256k1_pubkey last = multiple;
    const std::array<const secp256k1_pubkey*, 3> terms{&last, &once, &once};
    sound &= secp256k1_ec_pubkey_combine(context, &multiple, terms.data(), terms.size()) == 1;
  }
  assert(sound);
  return table;
}

using Group = std::array<const Task*, kLanes>;
using KeyTable = std::array<Affine, 1U << (kKeyWindow - 1)>;

TESSERA_LANES Affine key_term(const Group& group, const KeyTable& table, size_t half,
                              unsigned bit) {
  Vector indexes{};
  Mask negative = 0;
  for (size_t lane = 0; lane < kLanes; ++lane) {
    const Digits::Digit digit = group[lane]->of_key[half].at(bit, kKeyWindow);
    indexes[lane] = digit.index;
    negative |= digit.negative << lane;
  }
  Affine term = table[0];
  for (size_t index = 1; index < table.size(); ++index) {
    const Mask here = equal(indexes, index);
    term = {select(here, table[index].x, term.x), select(here, table[index].y, term.y)};
  }
  if (half == 1) term.x = term.x * broadcast(kBeta);
  return {term.x, negate_where(negative, term.y)};
}

TESSERA_LANES Affine generator_term(const Group& group, size_t half, unsigned bit) {
  static const std::vector<Point> table = make_generator_table();
  Affine term{};
  Mask negative = 0;
  for (size_t lane = 0; lane < kLanes; ++lane) {
    const Digits::Digit digit = group[lane]->of_generator[half].at(bit, kGeneratorWindow);
    term.x.set(lane, table[digit.index].x);
    term.y.set(lane, table[digit.index].y);
    negative |= digit.negative << lane;
  }
  if (half == 1) term.x = term.x * broadcast(kBeta);
  return {term.x, negate_where(negative, term.y)};
}

// The sum is made on the curve on which the key's multiples are affine.
TESSERA_LANES Jacobian sum_of_products(const Group& group, const Affine& key) {
  KeyTable table;
  const Field table_z = odd_multiples(key, table);
  const Scale to_table(table_z);
  constexpr unsigned kFirstBit = kHalfBits - kKeyWindow;
  const Affine first = key_term(group, table, 0, kFirstBit);
  Jacobian sum{first.x, first.y, broadcast({1})};
  add_point(sum, key_term(group, table, 1, kFirstBit));
  for (unsigned bit = kFirstBit; bit > 0;) {
    bit -= kKeyWindow;
    for (unsigned i = 0; i < kKeyWindow; ++i) double_point(sum);
    for (size_t half = 0; half < 2; ++half) {
      add_point(sum, key_term(group, table, half, bit));
      if (bit % kGeneratorWindow == 0) add_point(sum, to_table(generator_term(group, half, bit)));
    }
  }
  return {sum.x, sum.y, sum.z * table_z};
}

// An x coordinate of r plus the order would be right too. That is left to the library.
TESSERA_LANES Mask confirm(const Group& group) {
  Affine key{};
  Field r{};
  Mask odd = 0;
  for (size_t lane = 0; lane < kLanes; ++lane) {
    key.x.set(lane, group[lane]->key_x);
    r.set(lane, limbs_of(group[lane]->r));
    odd |= group[lane]->key_is_odd << lane;
  }
  const Mask on_curve = decompress(key, odd);
  const Jacobian sum = sum_of_products(group, key);
  return on_curve & ~is_zero(sum.z) & is_zero(carried(r * square(sum.z) - sum.x));
}

}  // namespace

std::vector<bool> confirm_in_lanes(std::span<const SignedDigest> batch) {
  std::vector<bool> confirmed(batch.size());
  if (!has_lanes()) return confirmed;
  std::vector<Task> tasks;
  tasks.reserve(batch.size());
  for (size_t index = 0; index < batch.size(); ++index) {
    if (const std::optional<Task> task = read_task(index, batch[index])) tasks.push_back(*task);
  }
  find_multipliers(tasks);
  for (size_t start = 0; start < tasks.size(); start += kLanes) {
    Group group{};  // Spare lanes repeat the last task.
    for (size_t lane = 0; lane < kLanes; ++lane) {
      group[lane] = &tasks[std::min(start + lane, tasks.size() - 1)];
    }
    const Mask right = confirm(group);
    for (size_t lane = 0; lane < kLanes; ++lane) confirmed[group[lane]->index] = right >> lane & 1;
  }
  return confirmed;
}

}  // namespace tessera::ledger

#else

std::vector<bool> tessera::ledger::confirm_in_lanes(std::span<const SignedDigest> batch) {
  return std::vector<bool>(batch.size());
}

#endif
