// Addresses in settings files.
#pragma once

#include "config/toml.h"
#include "wire/endpoint.h"

namespace tessera::config {

// Takes "192.0.2.1:8400" or "[2001:db8::1]:8400". The port is required.
wire::Endpoint read_address(const Value& value);
// As a TOML array.
std::string to_text(const std::vector<wire::Endpoint>& addresses);

}  // namespace tessera::config
