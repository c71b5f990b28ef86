// A plan's clients as a swarm takes them.
#pragma once

#include "lab_cli/rogues.h"
#include "swarm/setup.h"

namespace tessera::lab {

struct ClientOptions {
  wire::RosterPtr roster;
  std::vector<wire::SecretKey> pool_keys;
  std::vector<wire::Endpoint> addresses;  // As in ClientAddresses.
  std::filesystem::path scratch;
  unsigned threads = 0;
};

// A client's number is the plan's. The plan and the rogues must outlive the swarm.
swarm::Setup swarm_setup(const scenario::Plan& plan, const Blocks& blocks, const Rogues& rogues,
                         const ClientOptions& options, swarm::Venue& venue);

}  // namespace tessera::lab
