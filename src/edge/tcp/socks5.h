// The client's side of SOCKS5 (RFC 1928), with a user and password if need be (RFC 1929).
#pragma once

#include "tcp/options.h"

namespace tessera::tcp {

// Sends `request`, which may be empty, and returns the next `size` bytes that come.
using Exchange = std::function<Bytes(ByteView request, size_t size)>;

// Returns once the connection leads to `server`. The proxy looks up its name. Throws
// std::runtime_error with the cause.
void ask_proxy(const Proxy& proxy, const wire::HostPort& server, const Exchange& exchange);

}  // namespace tessera::tcp
