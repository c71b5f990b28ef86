// One UDP address and port of a client. Beside hidden lines it has a socket for each interface that
// it may use, since the kernel can tie a socket to one interface, but not bar it from one.
#pragma once

#include <boost/container/small_vector.hpp>

#include "net/udp.h"

namespace tessera::runner {

// A socket that is bound ahead of its address works from the moment when the host has that, as does
// one whose address goes and comes back.
inline constexpr net::SocketOptions kAheadOptions{
    .gro = true, .timestamps = true, .free_bind = true};

class UdpPort {
 public:
  using Numbers = boost::container::small_vector<int, 4>;

  UdpPort() = default;
  // `bound` is not tied yet, and has sent nothing. Interface 0 leaves it so. Throws if it cannot.
  UdpPort(Descriptor bound, std::span<const uint32_t> interfaces);

  const wire::Endpoint& address() const { return address_; }
  // An interface for which the host has no socket to spare is left out until the next call.
  void keep_to(std::span<const uint32_t> interfaces);
  Numbers sockets() const;
  // Those that may have a datagram.
  Numbers readable() const;
  // Its place among sockets().
  std::optional<size_t> place_of(uint32_t interface) const;

 private:
  struct Tied {
    uint32_t interface;
    Descriptor socket;
  };

  wire::Endpoint address_{};
  std::vector<Tied> tied_;
};

}  // namespace tessera::runner
