// A `tessera-client follow` process behind an emulated link.
//
// It shares nothing with the swarm: its records are the lines that it prints, timed as they are
// read. It dies with this process.
#pragma once

#include "swarm/hosted_client.h"
#include "swarm/process_ports.h"

namespace tessera::swarm {

// Writes its start state and its mempool, which takes too long to do when it joins.
void prepare_process(const SharedState& shared, ClientId id);

std::unique_ptr<HostedClient> make_process_client(SharedState& shared, ClientId id,
                                                  std::unique_ptr<ProcessPorts> ports,
                                                  wire::Outbox& link);

}  // namespace tessera::swarm
