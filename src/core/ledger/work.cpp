#include "ledger/work.h"

#include <boost/multiprecision/cpp_int.hpp>

namespace tessera::ledger {
namespace {

// Wide enough for 2^256 and for a target times a time span.
using Wide = boost::multiprecision::uint512_t;

constexpr uint32_t kSignBit = 0x0080'0000;
constexpr uint32_t kMantissaBytes = 3;

Wide widen(const Work& work) {
  Wide value;
  import_bits(value, work.words.begin(), work.words.end(), 64, false);
  return value;
}

Work narrow(Wide value) {
  Work work;
  for (uint64_t& word : work.words) {
    word = static_cast<uint64_t>(value & UINT64_MAX);
    value >>= 64;
  }
  return work;
}

uint32_t compact(const Wide& target) {
  // One bit more than the number needs, which keeps the sign bit clear.
  const auto size = static_cast<uint32_t>((msb(target) + 1) / 8 + 1);
  return size << 24 | static_cast<uint32_t>((target << (8 * kMantissaBytes)) >> (8 * size));
}

}  // namespace

std::string Work::hex() const { return std::bit_cast<Hash>(*this).hex(); }

double Work::approximate() const { return widen(*this).convert_to<double>(); }

std::optional<Work> Work::from_hex(std::string_view text) {
  constexpr size_t kDigits = 2 * sizeof(Work);
  if (text.empty() || text.size() > kDigits) return std::nullopt;
  const auto hash = Hash::from_hex(std::string(kDigits - text.size(), '0').append(text));
  if (!hash) return std::nullopt;
  return std::bit_cast<Work>(*hash);
}

Work operator+(const Work& a, const Work& b) {
  Work sum;
  __uint128_t carry = 0;
  for (size_t index = 0; index < sum.words.size(); ++index) {
    carry = (carry >> 64) + a.words[index] + b.words[index];
    sum.words[index] = static_cast<uint64_t>(carry);
  }
  return sum;
}

Work operator-(const Work& a, const Work& b) { return narrow(widen(a) - widen(b)); }

std::optional<Work> target_of(uint32_t bits) {
  const uint32_t size = bits >> 24;
  if ((bits & kSignBit) != 0 || size > sizeof(Work) + kMantissaBytes) return std::nullopt;
  // Byte by byte, with room below and above: this runs for every header, junk included.
  std::array<uint8_t, sizeof(Work) + 2 * kMantissaBytes> shifted{};
  std::memcpy(shifted.data() + size, &bits, kMantissaBytes);
  Reader reader(ByteView(shifted).subspan(kMantissaBytes));
  const auto target = reader.get<Work>();
  const bool overflows = std::ranges::any_of(reader.rest(), std::identity());
  if (overflows || target == Work{}) return std::nullopt;
  return target;
}

Work work_of(uint32_t bits) {
  // The division is the dearest step in adding a header, and neighbours have the same bits.
  thread_local std::pair<uint32_t, Work> last;
  if (last.first != bits) {
    const std::optional<Work> target = target_of(bits);
    last = {bits, target ? narrow((Wide(1) << 256) / (widen(*target) + 1)) : Work{}};
  }
  return last.second;
}

uint32_t scale_target(uint32_t bits, uint64_t numerator, uint64_t denominator,
                      uint32_t limit_bits) {
  const Wide scaled = widen(target_of(bits).value()) * numerator / denominator;
  return compact(std::clamp(scaled, Wide(1), widen(target_of(limit_bits).value())));
}

}  // namespace tessera::ledger
