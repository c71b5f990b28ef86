// How protocol logic sees a path whose datagrams travel in a TCP connection.
//
// To a client, each connection is a neighbour at a *stand-in* address, since a server may have only
// a name. To a server, a client has its true address, so that it counts for its network. At both
// ends, what arrives has kByStream as its path's source.
#pragma once

#include "wire/endpoint.h"

namespace tessera::wire {

// In 0.0.1.0/24, where no host is, so no relay's list can name one. Each of a client's tunnels is
// one host, and each of that tunnel's connections another port.
constexpr Endpoint stand_in(uint8_t tunnel, uint16_t connection) {
  return {{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 0, 0, 1, tunnel}, connection};
}
inline bool is_stand_in(const Endpoint& address) {
  return address == stand_in(address.address[15], address.port);
}

// No host has this address.
inline constexpr HostAddress kByStream{0xff, 0xff, 't', 'c', 'p'};
// In its place, on what a server sends of blocks below its tip. A stream queues what a slow line
// would lose, and a new block must pass that queue.
inline constexpr HostAddress kByStreamLast{0xff, 0xff, 't', 'c', 'p', 1};

// Such a path loses nothing, so to ask again only doubles the bytes. But it stands still for a
// round trip in a slow start, and for two when a segment is sent again. Tor's round trip is 600 ms.
inline constexpr Duration kStreamLeeway = 1500ms;

// How much later than a path's measurements suggest its datagrams may come.
inline Duration leeway_of(const Path& path, Duration by_udp = {}) {
  return path.source == kByStream || is_stand_in(path.remote) ? kStreamLeeway : by_udp;
}

}  // namespace tessera::wire
