#include "runner/udp_port.h"

#include <poll.h>

#include <algorithm>

#include "base/error.h"
#include "net/hidden_lines.h"

namespace tessera::runner {

UdpPort::UdpPort(Descriptor bound, std::span<const uint32_t> interfaces)
    : address_(net::local_address(bound.get())) {
  if (!net::tie(bound.get(), interfaces.front()))
    throw_errno("cannot tie a socket to its line, which needs Linux 5.7");
  tied_.push_back({interfaces.front(), std::move(bound)});
  keep_to(interfaces);
}

// A tie cannot be changed, but sockets on different interfaces may have the same port.
void UdpPort::keep_to(std::span<const uint32_t> interfaces) {
  for (const uint32_t interface : interfaces) {
    if (place_of(interface)) continue;
    try {
      Descriptor socket = net::open_udp(is_ipv4(address_));
      if (!net::tie(socket.get(), interface)) continue;
      tied_.push_back({interface, net::bind_udp(std::move(socket), address_, kAheadOptions)});
    } catch (const std::runtime_error&) {
      continue;
    }
  }
  std::erase_if(
      tied_, [&](const Tied& each) { return std::ranges::count(interfaces, each.interface) == 0; });
}

UdpPort::Numbers UdpPort::sockets() const {
  Numbers numbers;
  for (const Tied& each : tied_) numbers.push_back(each.socket.get());
  return numbers;
}

UdpPort::Numbers UdpPort::readable() const {
  if (tied_.size() <= 1) return sockets();
  boost::container::small_vector<pollfd, Numbers::static_capacity> polled;
  for (const Tied& each : tied_) polled.push_back({each.socket.get(), POLLIN});
  poll(polled.data(), polled.size(), 0);
  Numbers numbers;
  for (const pollfd& each : polled) {
    if (each.revents != 0) numbers.push_back(each.fd);
  }
  return numbers;
}

std::optional<size_t> UdpPort::place_of(uint32_t interface) const {
  const auto its = std::ranges::find(tied_, interface, &Tied::interface);
  if (its == tied_.end()) return std::nullopt;
  return its - tied_.begin();
}

}  // namespace tessera::runner
