// How the datagrams of a separate process get onto its emulated link, and off it.
#pragma once

#include <functional>

#include "swarm/packet.h"
#include "wire/roster.h"

namespace tessera::swarm {

class ProcessPorts {
 public:
  virtual ~ProcessPorts() = default;

  // Runs `spawn`, which starts the process.
  virtual void start(const std::function<void()>& spawn) const { spawn(); }
  virtual void deliver(const wire::Path& path, ByteView datagram) = 0;
  // Passes on what the process has sent.
  virtual void collect(wire::Outbox& link) = 0;

  // What the process must be given.
  wire::Roster roster;
  std::vector<wire::Endpoint> locals;
};

// The roster names loopback ports in place of the relays' addresses. This needs no privilege, and
// leads to the relays alone.
std::unique_ptr<ProcessPorts> loopback_ports(const wire::Roster& roster,
                                             const std::vector<wire::Endpoint>& addresses,
                                             PacketPool& pool);

// The process has the client's own addresses and ports, in a network namespace whose one interface
// ends here. Neighbours' addresses come to it under a relay's seal, so nothing else can divert
// them.
std::unique_ptr<ProcessPorts> namespace_ports(const wire::Roster& roster,
                                              std::vector<wire::Endpoint> locals);

}  // namespace tessera::swarm
