// A plan's clients as a swarm takes them.
#pragma once

#include "lab_cli/rogues.h"
#include "swarm/setup.h"

namespace tessera::lab {

struct ClientOptions {
  std::vector<uint32_t> clients;  // Of the plan, in ascending order.
  wire::RosterPtr roster;
  std::vector<wire::SecretKey> pool_keys;  // Needed if there are pools among the clients.
  // In the sandbox: as in ClientAddresses. Otherwise the address of a real host, which all share.
  std::vector<wire::Endpoint> addresses;
  std::optional<wire::Endpoint> host;
  std::filesystem::path scratch;
  unsigned threads = 0;
};

// The plan and the rogues must outlive the swarm.
swarm::Setup swarm_setup(const scenario::Plan& plan, const Blocks& blocks, const Rogues& rogues,
                         const ClientOptions& options, swarm::Venue& venue);

}  // namespace tessera::lab
