#include "config/addresses.h"

#include <fmt/ranges.h>

namespace tessera::config {

wire::Endpoint read_address(const Value& value) {
  const auto with_port = [](std::string_view text) {
    const std::optional<wire::Endpoint> address = wire::parse_endpoint(text);
    return address && address->port != 0 ? address : std::nullopt;
  };
  return value.parsed(with_port, "an IP address and port, as 192.0.2.1:8400 or [2001:db8::1]:8400");
}

std::string to_text(const std::vector<wire::Endpoint>& addresses) {
  std::vector<std::string> texts;
  texts.reserve(addresses.size());
  for (const wire::Endpoint& address : addresses) {
    texts.push_back(config::quoted(wire::to_string(address)));
  }
  return fmt::format("[{}]", fmt::join(texts, ", "));
}

}  // namespace tessera::config
