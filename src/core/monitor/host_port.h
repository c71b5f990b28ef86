// A TCP server, by name or by address.
#pragma once

#include "wire/host_port.h"

namespace tessera::monitor {

using HostPort = wire::HostPort;

}  // namespace tessera::monitor
