// What this host's network interfaces have and can do.
#pragma once

#include "wire/endpoint.h"

namespace tessera::net {

// What the kernel would do with a datagram. Nothing is sent.
struct Route {
  uint8_t type = 0;  // RTN_UNICAST and so on; 0 if there is none
  uint32_t interface = 0;
  Bytes gateway;

  // It leads off this host.
  bool leaves() const;
  bool operator==(const Route&) const = default;
};
// `from` may be a wildcard.
Route route_of(const wire::Endpoint& from, const wire::Endpoint& to);
// The one that has this address. 0 if none has.
uint32_t interface_with(const wire::Endpoint& address);
// Whether that route is one for the whole Internet, such as 0.0.0.0/0, a half of it, or 2000::/3.
bool is_by_default(const wire::Endpoint& from, const wire::Endpoint& to);
// The link-layer address of its gateway, or nothing if that does not answer within a second. If the
// kernel lacks it, an empty datagram from `from` to the gateway makes it ask.
Bytes router_of(const wire::Endpoint& from, const Route& route);
std::vector<uint32_t> all_interfaces();
// Of the same family.
wire::Endpoint wildcard_like(const wire::Endpoint& address);

// Whether this host now takes what is sent to it, and a socket can be bound to it. The port is
// ignored. Neither shows the other: ip_nonlocal_bind allows any address, and a local route to a
// whole IPv6 prefix allows none.
bool is_own_address(const wire::Endpoint& address);

// Whether what goes from `from` to `to` leaves by an interface of these addresses: one by which
// they reach `remotes` or the default route. While they reach neither, any may be.
bool shares_interface(const wire::Endpoint& from, const wire::Endpoint& to,
                      std::span<const wire::Endpoint> addresses,
                      std::span<const wire::Endpoint> remotes);

struct InterfaceSpeed {
  std::string name;
  double mbit = 0;
};

// The fastest interface by which datagrams from these addresses leave: for `remotes`, or by the
// default route. While there is no such route, as before BGP is up, it is the interface that has
// one of the addresses, or else the fastest of all.
// Nothing if a route's interface has no known speed, as on most virtual machines and in tunnels,
// or for 127.0.0.0/8 and ::1.
std::optional<InterfaceSpeed> speed_behind(std::span<const wire::Endpoint> addresses,
                                           std::span<const wire::Endpoint> remotes);

}  // namespace tessera::net
