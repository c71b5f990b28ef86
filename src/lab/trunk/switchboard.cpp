#include "trunk/switchboard.h"

#include "base/error.h"
#include "trunk/terminal.h"

namespace tessera::trunk {
namespace {

// Above the relays' ports, and below those that the kernel gives to the attackers' sockets.
constexpr uint32_t kFirstPort = 9'000;
constexpr uint32_t kLastPort = 32'767;
// A thread passes on about 200,000 datagrams a second, and under attack a client exchanges some
// tens with each relay for a block.
constexpr uint32_t kClientsPerGateway = 1'000;

}  // namespace

Switchboard::Switchboard(Hosts hosts, uint32_t part, swarm::Setup& setup, uint32_t rebinds)
    : hosts_(std::move(hosts)),
      gateways_(std::clamp<uint32_t>(setup.clients.size() / kClientsPerGateway, 1, kMostGateways)) {
  for (uint32_t relay = 0; relay < setup.roster->relays.size(); ++relay) {
    for (const wire::Endpoint& address : setup.roster->relays[relay].addresses)
      relays_[address] = relay;
  }
  size_t width = 0;
  for (swarm::ClientSpec& client : setup.clients) {
    client.fixed_ports = client.locals();
    for (uint32_t rebind = 0; rebind < rebinds; ++rebind)
      std::ranges::copy(client.addresses, std::back_inserter(client.fixed_ports));
    width = std::max(width, client.fixed_ports.size());
  }
  // A client takes one row of `width` numbers. Only its first address can be another's too.
  swarm::ByEndpoint<uint32_t> next_row;
  for (swarm::ClientId id = 0; id < setup.clients.size(); ++id) {
    swarm::ClientSpec& client = setup.clients[id];
    client.elsewhere = hosts_.part_of_client(id) != part;
    const uint32_t row = next_row.try_emplace(client.addresses[0], id % gateways_).first->second++;
    if (kFirstPort + (row + 1) * width > kLastPort) {
      throw InputError("on several hosts, this scenario can have {} clients behind one address",
                       (kLastPort - kFirstPort) / width - kMostGateways);
    }
    for (size_t number = kFirstPort + row * width; wire::Endpoint & port : client.fixed_ports) {
      port.port = number++;
      lines_[port] = {id, row % gateways_};
    }
  }
}

Switchboard::Way Switchboard::way_to(swarm::ClientId client) const {
  return {hosts_.part_of_client(client), client_door(client)};
}

std::optional<Switchboard::Way> Switchboard::way(const wire::Endpoint& from,
                                                 const wire::Endpoint& to) const {
  if (const auto relay = relays_.find(to); relay != relays_.end())
    return Way{hosts_.part_of_relay(relay->second), gateway_door(lines_.at(from).gateway)};
  const auto line = lines_.find(to);
  return line != lines_.end() ? std::optional(way_to(line->second.client)) : std::nullopt;
}

}  // namespace tessera::trunk
