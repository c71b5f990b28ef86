// Every port that a client of the run will ever have, and the way to it. Each host works out the
// same from the same list of clients, so none has to tell another.
//
// A relay's host has a socket for each port number, which takes the datagrams for all addresses.
// So the numbers are few: only clients behind one address need different ones.
#pragma once

#include "swarm/address_book.h"
#include "trunk/hosts.h"

namespace tessera::trunk {

class Switchboard {
 public:
  struct Way {
    uint32_t part = 0;
    uint32_t door = 0;
  };
  struct Line {
    swarm::ClientId client = 0;
    uint32_t gateway = 0;  // It has the port's socket, on each relay's host.
  };

  // Fixes the ports of the setup's clients, with those for so many rebinds, and marks the clients
  // that are not this part's. Throws InputError if there are too few ports.
  Switchboard(Hosts hosts, uint32_t part, swarm::Setup& setup, uint32_t rebinds);

  uint32_t gateways() const { return gateways_; }
  const swarm::ByEndpoint<Line>& lines() const { return lines_; }
  Way way_to(swarm::ClientId client) const;
  // From a client's port. Nothing if neither a relay nor a client has `to`.
  std::optional<Way> way(const wire::Endpoint& from, const wire::Endpoint& to) const;

 private:
  Hosts hosts_;
  uint32_t gateways_;
  swarm::ByEndpoint<Line> lines_;
  swarm::ByEndpoint<uint32_t> relays_;
};

}  // namespace tessera::trunk
