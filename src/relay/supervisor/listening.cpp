#include "supervisor/listening.h"

#include <fcntl.h>

#include <algorithm>

#include "base/error.h"
#include "feed/messages.h"
#include "net/udp.h"

namespace tessera::supervisor {
namespace {

using Port = Listening::Port;
using Addresses = std::vector<wire::Endpoint>;

Port bind_for_clients(const wire::Endpoint& address, SpareSockets& spares) {
  Port port{address};
  for (size_t i = 0; i < gate::kQueues; ++i) {
    const bool slow = std::ranges::count(feed::kQueues, static_cast<gate::Queue>(i)) > 0;
    port.sockets.push_back(
        net::bind_udp(spares.take(address), address,
                      {.timestamps = slow, .reuse_port = i > 0, .one_family = true}));
    // The first socket offers to share its port only once it has it, so it cannot join the group
    // of another relay.
    const int on = 1;
    checked(setsockopt(port.sockets[i].get(), SOL_SOCKET, SO_REUSEPORT, &on, sizeof on),
            "sharing a port");
  }
  return port;
}

Port bind_for_mesh(const wire::Endpoint& address, SpareSockets& spares) {
  Port port{address};
  port.sockets.push_back(
      net::bind_udp(spares.take(address), address, {.timestamps = true, .one_family = true}));
  return port;
}

Listening::Ports arrange(const Listening::Ports& open, Addresses wanted, const Addresses& former,
                         Port (*bind)(const wire::Endpoint&, SpareSockets&), SpareSockets& spares) {
  wanted.insert(wanted.end(), former.begin(), former.end());
  Listening::Ports ports;
  for (const wire::Endpoint& address : wanted) {
    const auto receives = [&](const std::shared_ptr<const Port>& port) {
      return port->address == address ||
             (is_wildcard(port->address) && settings::overlap(port->address, address));
    };
    if (std::ranges::any_of(ports, receives)) continue;
    const auto found = std::ranges::find_if(open, receives);
    ports.push_back(found != open.end() ? *found : std::make_shared<Port>(bind(address, spares)));
    for (const Descriptor& socket : ports.back()->sockets) {
      checked(fcntl(socket.get(), F_SETFD, 0), "passing a socket on");
    }
  }
  return ports;
}

}  // namespace

void SpareSockets::fill() {
  for (const bool ipv4 : {false, true}) {
    for (size_t i = 0; i < settings::kMaxAddresses * (gate::kQueues + 1); ++i) {
      Descriptor socket = net::open_udp(ipv4);
      if (socket.get() >= 0) by_family_[ipv4].push_back(std::move(socket));
    }
  }
}

Descriptor SpareSockets::take(const wire::Endpoint& address) {
  std::vector<Descriptor>& left = by_family_[is_ipv4(address)];
  if (left.empty()) return net::open_udp(is_ipv4(address));
  Descriptor socket = std::move(left.back());
  left.pop_back();
  return socket;
}

Listening Listening::moved(const settings::Ports& wanted, const settings::Ports& former,
                           SpareSockets& spares) const {
  return {arrange(clients, wanted.clients, former.clients, bind_for_clients, spares),
          arrange(mesh, wanted.mesh, former.mesh, bind_for_mesh, spares)};
}

}  // namespace tessera::supervisor
