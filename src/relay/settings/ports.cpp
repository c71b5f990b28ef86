#include "settings/ports.h"

#include <algorithm>

#include "config/addresses.h"
#include "net/interfaces.h"

namespace tessera::settings {
namespace {

using wire::Endpoint;
using Addresses = std::vector<Endpoint>;

Endpoint wildcard(bool ipv4, uint16_t port) {
  Endpoint address = *wire::parse_endpoint(ipv4 ? "0.0.0.0" : "::");
  address.port = port;
  return address;
}

Addresses to_bind(const Addresses& listed, const Addresses& on_roster) {
  Addresses chosen;
  const auto choose = [&](const Endpoint& address) {
    const auto overlaps = std::bind_front(overlap, address);
    if (is_wildcard(address)) std::erase_if(chosen, overlaps);
    if (std::ranges::none_of(chosen, overlaps)) chosen.push_back(address);
  };
  for (const Endpoint& address : listed) {
    if (is_wildcard(address)) choose(wildcard(true, address.port));
    const bool lacking =
        std::ranges::count(on_roster, address) > 0 && !net::is_own_address(address);
    choose(lacking ? wildcard(is_ipv4(address), address.port) : address);
  }
  return chosen;
}

void choose_uplink(const MachineConfig& config, const Addresses& far, Ports& ports) {
  if (config.uplink_mbit) {
    ports.uplink_mbit = *config.uplink_mbit;
    ports.uplink = ports.uplink_mbit > 0 ? fmt::format("{} Mbit/s", ports.uplink_mbit) : "uncapped";
  } else if (const auto speed = net::speed_behind(ports.clients, far)) {
    ports.uplink_mbit = speed->mbit;
    ports.uplink = fmt::format("{} Mbit/s, the speed of {}; set uplink_mbit if the path has less",
                               speed->mbit, speed->name);
  } else {
    ports.uplink =
        "uncapped, as the interface reports no speed; set uplink_mbit, so that pools go first";
  }
}

void refuse_too_many(const MachineConfig& config, const Ports& ports) {
  if (std::max(ports.clients.size(), ports.mesh.size()) > kMaxAddresses) {
    throw InputError("{}: a relay can listen on at most {} addresses of each kind",
                     config.file.string(), kMaxAddresses);
  }
}

void refuse_unworkable(const RelayConfig& config, const Ports& ports) {
  const std::string file = config.file.string();
  refuse_too_many(config, ports);
  const auto both = std::ranges::find_first_of(ports.clients, ports.mesh, overlap);
  if (both != ports.clients.end()) {
    throw InputError("{}: clients and the mesh cannot share {}; give each a port of its own", file,
                     to_string(*both));
  }
  const auto share_a_family = [](const Addresses& a, const Addresses& b) {
    return std::ranges::find_first_of(a, b, {}, wire::is_ipv4, wire::is_ipv4) != a.end();
  };
  const auto can_reach = [&](const wire::RosterRelay& peer) {
    return peer.id != config.id && share_a_family(ports.mesh, peer.mesh_addresses);
  };
  if (config.roster->relays.size() > 1 && std::ranges::none_of(config.roster->relays, can_reach)) {
    throw InputError("{}: no other relay has a mesh address of the same family as {}", file,
                     config::to_text(ports.mesh));
  }
}

}  // namespace

Addresses public_addresses_of_peers(const RelayConfig& config) {
  Addresses all;
  for (const wire::RosterRelay& peer : config.roster->relays) {
    if (peer.id != config.id) all.insert(all.end(), peer.addresses.begin(), peer.addresses.end());
  }
  return all;
}

bool overlap(const Endpoint& a, const Endpoint& b) {
  return a.port == b.port && is_ipv4(a) == is_ipv4(b) &&
         (a == b || is_wildcard(a) || is_wildcard(b));
}

Ports choose_ports(const RelayConfig& config) {
  const wire::RosterRelay& self = *config.roster->find(config.id);
  Ports ports{.clients = to_bind(config.listen, self.addresses),
              .mesh = to_bind(config.mesh_listen, self.mesh_addresses)};
  refuse_unworkable(config, ports);
  choose_uplink(config, public_addresses_of_peers(config), ports);
  return ports;
}

Ports choose_ports(const FrontConfig& config) {
  Ports ports{.clients = to_bind(config.listen, {})};
  refuse_too_many(config, ports);
  choose_uplink(config, {}, ports);
  return ports;
}

std::vector<wire::MeshSource> mesh_sources(const RelayConfig& config, const Addresses& bound) {
  std::vector<wire::MeshSource> sources;
  for (uint16_t socket = 0; const Endpoint& address : bound) {
    Addresses listed = config.roster->find(config.id)->mesh_addresses;
    std::erase_if(listed, [&](const Endpoint& each) {
      return !is_wildcard(address) || !overlap(address, each);
    });
    // One that the server lacks is translated or comes later. The kernel's choice stands for it.
    if (std::erase_if(listed, std::not_fn(net::is_own_address)) > 0 || listed.empty())
      listed.push_back(address);
    for (const Endpoint& source : listed) sources.push_back({source, socket});
    ++socket;
  }
  return sources;
}

}  // namespace tessera::settings
