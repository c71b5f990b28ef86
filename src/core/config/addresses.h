// Addresses in settings files.
#pragma once

#include "config/toml.h"
#include "wire/endpoint.h"

namespace tessera::config {

// Of a relay, for its clients and for the mesh each.
inline constexpr size_t kMaxAddresses = 8;

// Takes "192.0.2.1:8400" or "[2001:db8::1]:8400". The port is required.
wire::Endpoint read_address(const Value& value);
// As a TOML array.
std::string to_text(const std::vector<wire::Endpoint>& addresses);

}  // namespace tessera::config
