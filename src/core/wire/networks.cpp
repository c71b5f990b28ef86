#include "wire/networks.h"

#include <boost/endian/conversion.hpp>

namespace tessera::wire {
namespace {

// The address's first 64 bits, or its 32 followed by zeroes.
uint64_t leading_bits(const Endpoint& endpoint) {
  return is_ipv4(endpoint) ? uint64_t{boost::endian::load_big_u32(endpoint.address + 12)} << 32
                           : boost::endian::load_big_u64(endpoint.address);
}

struct Special {
  bool ipv4;
  uint16_t start;  // the first 16 bits
  int length;
  Scope scope;
};

// From IANA's registries of special-purpose addresses.
constexpr auto kSpecial = std::to_array<Special>({
    {true, 0x0000, 8, Scope::none},
    {true, 0xe000, 3, Scope::none},
    {true, 0x0a00, 8, Scope::local},
    {true, 0x6440, 10, Scope::local},
    {true, 0x7f00, 8, Scope::local},
    {true, 0xa9fe, 16, Scope::local},
    {true, 0xac10, 12, Scope::local},
    {true, 0xc0a8, 16, Scope::local},
    {false, 0x0000, 16, Scope::none},
    {false, 0xff00, 8, Scope::none},
    {false, 0xfc00, 7, Scope::local},
    {false, 0xfe80, 9, Scope::local},
});

}  // namespace

Network network_of(const Endpoint& endpoint) {
  const uint64_t prefix = leading_bits(endpoint) >> (64 - kNetworkBits);
  return is_ipv4(endpoint) ? kIpv4Network | (prefix >> 24 << 24) : prefix;
}

Scope scope_of(const Endpoint& endpoint) {
  if (endpoint.port == 0) return Scope::none;
  if (is_loopback(endpoint)) return Scope::local;
  const uint64_t start = leading_bits(endpoint) >> 48;
  for (const Special& special : kSpecial) {
    if (special.ipv4 == is_ipv4(endpoint) &&
        (start ^ special.start) >> (16 - special.length) == 0) {
      return special.scope;
    }
  }
  return Scope::global;
}

}  // namespace tessera::wire
