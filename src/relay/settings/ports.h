// What a relay's settings come to on this server: the sockets to open, and the rate to pace to.
#pragma once

#include "config/addresses.h"
#include "settings/front_config.h"
#include "settings/relay_config.h"

namespace tessera::settings {

using config::kMaxAddresses;

// Each address is for one socket of one family, and no two overlap:
// - [::] stands for both wildcards, and a wildcard for the other addresses on its port.
// - An address of the roster's that the server lacks is translated on its way here, or will be
//   added later. A wildcard takes its place.
struct Ports {
  std::vector<wire::Endpoint> clients;
  std::vector<wire::Endpoint> mesh;
  double uplink_mbit = 0;  // 0: uncapped
  std::string uplink;      // that rate and where it comes from, in words
};

// Whether sockets at both would get some of the same datagrams.
bool overlap(const wire::Endpoint& a, const wire::Endpoint& b);

// Throws InputError if a relay could not work on them.
Ports choose_ports(const RelayConfig& config);
Ports choose_ports(const FrontConfig& config);

// They lie in far networks, as clients do. The mesh's may be on a private link.
std::vector<wire::Endpoint> public_addresses_of_peers(const RelayConfig& config);

// For each bound mesh address, those to send from. A peer's firewall may admit only the roster's.
std::vector<wire::MeshSource> mesh_sources(const RelayConfig& config,
                                           const std::vector<wire::Endpoint>& bound);

}  // namespace tessera::settings
