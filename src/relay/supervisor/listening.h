// A relay's bound sockets, which its children inherit.
#pragma once

#include <memory>

#include "base/files.h"
#include "settings/ports.h"

namespace tessera::supervisor {

// Sockets for later moves. Only a privileged process can give them buffers of full size.
class SpareSockets {
 public:
  void fill();
  // A new socket, if none is left.
  Descriptor take(const wire::Endpoint& address);

 private:
  std::array<std::vector<Descriptor>, 2> by_family_;  // IPv6, IPv4
};

struct Listening {
  struct Port {
    wire::Endpoint address;
    std::vector<Descriptor> sockets;  // for clients: one for each of the gate's queues
  };
  using Ports = std::vector<std::shared_ptr<const Port>>;

  // The sockets for `wanted`: these, where they fit, and new ones. Those of `former` come after
  // them as far as there is room, since whoever has an older roster asks there for the new one.
  // Throws InputError if an address is taken.
  Listening moved(const settings::Ports& wanted, const settings::Ports& former,
                  SpareSockets& spares) const;

  Ports clients;
  Ports mesh;
};

}  // namespace tessera::supervisor
