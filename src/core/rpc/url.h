// Where a full node takes JSON-RPC calls.
#pragma once

#include <filesystem>

#include "monitor/host_port.h"

namespace tessera::rpc {

struct Url {
  monitor::HostPort server;
  std::string target;
};

struct NodeAccess {
  Url url;
  std::filesystem::path credentials;  // Empty: none.
};

// Throws InputError, which starts with `what`, if the text is not http://HOST:PORT[/PATH].
Url parse_url(const std::string& text, std::string_view what);

}  // namespace tessera::rpc
