// Where on the Internet an address is.
#pragma once

#include "wire/endpoint.h"

namespace tessera::wire {

// An IPv4 /24 or an IPv6 /48: the least that can be routed, and so the unit of fairness among
// strangers. Its 48 bits of prefix are the low ones, so the order is that of the addresses.
using Network = uint64_t;
inline constexpr int kNetworkBits = 48;
inline constexpr Network kIpv4Network = Network{1} << kNetworkBits;

Network network_of(const Endpoint& endpoint);

enum class Scope : uint8_t {
  none,   // no host: a wildcard, multicast or broadcast address, or port 0
  local,  // loopback, private, link-local or behind a carrier's NAT
  global,
};
Scope scope_of(const Endpoint& endpoint);

}  // namespace tessera::wire
