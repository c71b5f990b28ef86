// A TCP server, by name or by address.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace tessera::wire {

struct HostPort {
  std::string host;
  uint16_t port = 0;

  // Reads "node.example:8333", "192.0.2.1:8333" or "[2001:db8::1]:8333".
  static std::optional<HostPort> parse(const std::string& text);
  std::string text() const;

  // The same behind "tcp://", and with a port that can be dialled.
  static std::optional<HostPort> parse_url(std::string_view text);
  std::string url() const { return "tcp://" + text(); }

  bool operator==(const HostPort&) const = default;
};

}  // namespace tessera::wire
