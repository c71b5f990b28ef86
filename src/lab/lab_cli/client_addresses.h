// The clients' public and hidden addresses in the sandbox.
//
// Relays choose a client's neighbours by its AS and its /24. So where clients serve, addresses
// mirror the routing model: the clients of one prefix fill adjacent /24s, a few in each, and ASes
// lie apart. Otherwise each address has a /24 to itself, as far as there are enough.
#pragma once

#include "scenario/plan.h"
#include "wire/endpoint.h"

namespace tessera::lab {

struct ClientAddresses {
  // Throws InputError if the clients are in more prefixes than the sandbox has /24s.
  explicit ClientAddresses(const scenario::Plan& plan);

  // By client; then the hidden addresses, in the order of their clients.
  std::vector<wire::Endpoint> by_client;
  // Each /24 with its AS, as the lines of a CAIDA pfx2as file. Empty if nobody serves.
  std::string prefix_to_as;
};

}  // namespace tessera::lab
