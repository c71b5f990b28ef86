// A `tessera-client follow` process behind an emulated link.
//
// Its roster names loopback ports in place of the relays' addresses, and what passes through those
// ports crosses the link like any other client's traffic. It shares nothing with the swarm: its
// records are the lines that it prints, timed as they are read. It dies with this process.
#pragma once

#include "swarm/occupant.h"
#include "swarm/packet.h"

namespace tessera::swarm {

// Writes its start state and its mempool, which takes too long to do when it joins.
void prepare_follower(const Commons& commons, ClientId id);

std::unique_ptr<Occupant> make_follower(Commons& commons, ClientId id, wire::Outbox& link,
                                        PacketPool& pool);

}  // namespace tessera::swarm
