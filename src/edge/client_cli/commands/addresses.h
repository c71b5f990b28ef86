// Addresses as flags give them. A bad one throws an InputError that names the flag.
#pragma once

#include "wire/endpoint.h"
#include "wire/host_port.h"

namespace tessera::client_cli {

wire::Endpoint address_and_port(std::string_view flag, const std::string& text);
// The port may be left out.
wire::Endpoint local_address(std::string_view flag, const std::string& text);
// A port alone is on loopback.
std::string with_host(const std::string& text);
wire::Endpoint tcp_address(std::string_view flag, const std::string& text);
// With --proxy, what a client reaches directly must be its user's own, and need no name server.
void require_own_network(std::string_view flag, const wire::HostPort& host);

}  // namespace tessera::client_cli
