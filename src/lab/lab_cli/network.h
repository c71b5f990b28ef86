// The network inside the sandbox. The caller's namespace holds the clients, the attackers and the
// mesh's forwarder. Each relay has a namespace of its own, joined to it by one veth pair:
//
//   10.63.0.0/16   silent servers
//   10.64.0.0/10   clients' public addresses
//   10.128.0.0/10  their further addresses     10.0.I.1 <--veth, tbf-- 10.0.I.2  relay I
//   10.192.0.0/10  attackers
//
// A port that counts packets has two veth pairs, and nftables forwards between them. Both ends
// split their trains, so that each datagram meets the limit alone:
//
//   relayI <--veth--> frontI <--limit--> backI <--veth, tbf-- port
//
// A relay with spare prefixes also has 10.1.I.2, 10.2.I.2 and so on. Its front F has a namespace
// and a port like these, with 4F added to each address's last byte. Feeds have uncapped links of
// their own, from 10.32.I.(4F+2), between which the caller's namespace forwards.
// No namespace has a default route or any other interface.
#pragma once

#include <functional>
#include <map>

#include "scenario/scenario.h"
#include "swarm/network_namespace.h"
#include "wire/endpoint.h"

namespace tessera::lab {

// As the roster lists them: by front, and then by prefix.
std::vector<wire::Endpoint> relay_addresses(const scenario::Scenario& scenario, uint32_t relay);
// Those of them that are the machine's.
std::vector<wire::Endpoint> front_addresses(const scenario::Scenario& scenario, uint32_t machine);
wire::Endpoint feed_address(uint32_t relay);
wire::Endpoint monitor_address(uint32_t relay);
// Where the relay takes mesh traffic, and where its peers send it: to the forwarder.
wire::Endpoint mesh_listen_address(uint32_t relay);
wire::Endpoint mesh_roster_address(uint32_t relay);

// Neighbouring numbers are in different /24s, as clients on the Internet are.
wire::Endpoint public_address(uint32_t number);
// Hosts count from 0, in one of this many /24s.
inline constexpr uint32_t kPublicNetworks = 1 << 14;
inline constexpr uint32_t kHostsPerNetwork = 254;
wire::Endpoint public_address(uint32_t network, uint32_t host);
wire::Endpoint further_address(uint32_t number);
// The first of an attack's own addresses.
inline constexpr uint32_t kAddressesPerAttack = 1 << 17;
wire::Endpoint attack_address(size_t attack);
// They fill one /24 after another.
wire::Endpoint silent_server_address(uint32_t number);

class Network {
 public:
  // Only the relays `here` get namespaces. Of the others there is just the forwarder's address.
  Network(const scenario::Scenario& scenario, scenario::RelaySet here);

  scenario::RelaySet relays() const { return here_; }
  // Runs `work` with the calling thread in the machine's namespace.
  void at_machine(uint32_t machine, const std::function<void()>& work) const;
  // UDP datagrams that have arrived there by the kernel's count, whatever became of them.
  uint64_t datagrams_arrived(uint32_t machine) const;
  static void cut_feed(uint32_t machine, bool cut);

 private:
  scenario::RelaySet here_;
  std::map<uint32_t, swarm::NetworkNamespace> machines_;
};

}  // namespace tessera::lab
