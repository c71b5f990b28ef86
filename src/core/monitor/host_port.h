// A TCP server, by name or by address.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace tessera::monitor {

struct HostPort {
  std::string host;
  uint16_t port = 0;

  // Reads "node.example:8333", "192.0.2.1:8333" or "[2001:db8::1]:8333".
  static std::optional<HostPort> parse(const std::string& text);
  std::string text() const;
};

}  // namespace tessera::monitor
