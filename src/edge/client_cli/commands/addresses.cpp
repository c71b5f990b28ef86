#include "client_cli/commands/addresses.h"

#include "base/error.h"
#include "wire/networks.h"

namespace tessera::client_cli {

wire::Endpoint address_and_port(std::string_view flag, const std::string& text) {
  const auto address = wire::parse_endpoint(text);
  if (address && address->port != 0) return *address;
  throw InputError(
      "{} must be an address and a port, such as 192.0.2.1:8405 or [2001:db8::1]:8405, not {:?}",
      flag, text);
}

wire::Endpoint local_address(std::string_view flag, const std::string& text) {
  if (const auto address = wire::parse_endpoint(text)) return *address;
  throw InputError("{} must be an address such as 192.0.2.1 or [2001:db8::1]:8400, not {:?}", flag,
                   text);
}

std::string with_host(const std::string& text) {
  return text.find_first_not_of("0123456789") == std::string::npos ? "127.0.0.1:" + text : text;
}

wire::Endpoint tcp_address(std::string_view flag, const std::string& text) {
  const auto address = wire::parse_endpoint(with_host(text));
  if (!address || (address->port == 0 && !with_host(text).ends_with(":0"))) {
    throw InputError("{} must be a port, or an address such as 127.0.0.1:8333, not {:?}", flag,
                     text);
  }
  return *address;
}

void require_own_network(std::string_view flag, const wire::HostPort& host) {
  const auto address = wire::parse_endpoint(host.text());
  if (address && scope_of(*address) == wire::Scope::local) return;
  throw InputError(
      "{} does not go through the proxy, so it must be a loopback or private address such as "
      "127.0.0.1, not {:?}",
      flag, host.host);
}

}  // namespace tessera::client_cli
