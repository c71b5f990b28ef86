// What this host's network interfaces have and can do.
#pragma once

#include "wire/endpoint.h"

namespace tessera::net {

// Whether a socket can be bound to it now. The port is ignored.
bool is_own_address(wire::Endpoint address);

struct InterfaceSpeed {
  std::string name;
  double mbit = 0;
};

// The fastest interface that has one of these addresses. Wildcards, and addresses that only the
// loopback interface holds, are reached through some other, so the fastest of all stands for them.
// Nothing if it reports no speed, as on most virtual machines, or for 127.0.0.0/8 and ::1.
std::optional<InterfaceSpeed> speed_behind(std::span<const wire::Endpoint> addresses);

}  // namespace tessera::net
