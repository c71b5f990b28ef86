// A pool's block is decoded and encoded on its way. Boost and libsodium take 4 to 19 ms for either,
// and a table 2 to 3. So this works on the compiler's vectors, which become SSE2 or NEON.
#include "base/hex.h"

namespace tessera {
namespace {

constexpr size_t kStep = 16;
using Lanes [[gnu::vector_size(kStep)]] = uint8_t;
using Pairs [[gnu::vector_size(kStep)]] = uint16_t;

Lanes load(const uint8_t* from) {
  Lanes lanes;
  std::memcpy(&lanes, from, kStep);
  return lanes;
}

void store(Lanes lanes, uint8_t* to) { std::memcpy(to, &lanes, kStep); }

// All ones where a lane is below the limit.
Lanes below(Lanes lanes, uint8_t limit) { return std::bit_cast<Lanes>(lanes < limit); }

Lanes digits_of(Lanes values) {
  return values + ('a' - 10) - (below(values, 10) & ('a' - 10 - '0'));
}

void encode(const uint8_t* bytes, uint8_t* digits) {
  const Lanes high = digits_of(load(bytes) >> 4);
  const Lanes low = digits_of(load(bytes) & 15);
  store(__builtin_shufflevector(high, low, 0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23),
        digits);
  store(__builtin_shufflevector(high, low, 8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15,
                                31),
        digits + kStep);
}

// Each pair's byte is in its first lane. A lane of `good` is cleared for what is no digit.
[[gnu::always_inline]] inline Lanes decode_pairs(const uint8_t* digits, Lanes& good) {
  const Lanes number = load(digits) - '0';
  const Lanes letter = (load(digits) | ('a' - 'A')) - 'a';
  good &= below(number, 10) | below(letter, 6);
  const auto pairs =
      std::bit_cast<Pairs>((number & below(number, 10)) | ((letter + 10) & below(letter, 6)));
  return std::bit_cast<Lanes>(pairs << 4 | pairs >> 8);
}

[[gnu::always_inline]] inline void decode(const uint8_t* digits, uint8_t* bytes, Lanes& good) {
  const Lanes first = decode_pairs(digits, good);
  const Lanes second = decode_pairs(digits + kStep, good);
  store(__builtin_shufflevector(first, second, 0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26,
                                28, 30),
        bytes);
}

}  // namespace

std::string hex_between(std::string_view before, ByteView bytes, std::string_view after) {
  std::string text(before.size() + 2 * bytes.size() + after.size(), '\0');
  ByteSpan out =
      copy_bytes(bytes_of_text(before), {reinterpret_cast<uint8_t*>(text.data()), text.size()});
  const size_t whole = bytes.size() / kStep * kStep;
  for (size_t at = 0; at < whole; at += kStep) encode(bytes.data() + at, out.data() + 2 * at);
  std::array<uint8_t, kStep> rest{};
  std::array<uint8_t, 2 * kStep> digits{};
  copy_bytes(bytes.subspan(whole), rest);
  encode(rest.data(), digits.data());
  out = copy_bytes(ByteView(digits).first(2 * (bytes.size() - whole)), out.subspan(2 * whole));
  copy_bytes(bytes_of_text(after), out);
  return text;
}

std::string to_hex(ByteView bytes) { return hex_between("", bytes, ""); }

std::optional<Bytes> from_hex(std::string_view text) {
  if (text.size() % 2 != 0) return std::nullopt;
  const ByteView in = bytes_of_text(text);
  Bytes bytes(text.size() / 2);
  Lanes good = ~Lanes{};
  const size_t whole = bytes.size() / kStep * kStep;
  uint8_t* const out = bytes.data();
  for (size_t at = 0; at < whole; at += kStep) decode(in.data() + 2 * at, out + at, good);
  std::array<uint8_t, 2 * kStep> digits{};
  std::array<uint8_t, kStep> rest{};
  digits.fill('0');
  copy_bytes(in.subspan(2 * whole), digits);
  decode(digits.data(), rest.data(), good);
  copy_bytes(ByteView(rest).first(bytes.size() - whole), ByteSpan(bytes).subspan(whole));
  const auto [low, high] = std::bit_cast<std::array<uint64_t, 2>>(good);
  if ((low & high) != UINT64_MAX) return std::nullopt;
  return bytes;
}

}  // namespace tessera
