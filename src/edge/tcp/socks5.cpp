#include "tcp/socks5.h"

#include <algorithm>
#include <charconv>
#include <stdexcept>

namespace tessera::tcp {
namespace {

constexpr uint8_t kVersion = 5;
constexpr uint8_t kNoPassword = 0;
constexpr uint8_t kByPassword = 2;
constexpr uint8_t kPasswordVersion = 1;
constexpr uint8_t kConnect = 1;
constexpr uint8_t kIpv4 = 1;
constexpr uint8_t kName = 3;
constexpr uint8_t kIpv6 = 4;

void require(bool holds, const std::string& otherwise) {
  if (!holds) throw std::runtime_error("the proxy " + otherwise);
}

void append_sized(Bytes& out, std::string_view text) {
  require(text.size() <= UINT8_MAX, "takes no name or password of over 255 bytes");
  out.push_back(static_cast<uint8_t>(text.size()));
  append(out, bytes_of_text(text));
}

void log_in(const Proxy& proxy, const Exchange& exchange) {
  const Bytes methods = proxy.user.empty() ? Bytes{kVersion, 1, kNoPassword}
                                           : Bytes{kVersion, 2, kByPassword, kNoPassword};
  const Bytes choice = exchange(methods, 2);
  require(choice[0] == kVersion, "does not speak SOCKS5");
  if (choice[1] == kNoPassword) return;
  require(!proxy.user.empty(), "wants a user and a password");
  require(choice[1] == kByPassword, "takes no password");
  Bytes request{kPasswordVersion};
  append_sized(request, proxy.user);
  append_sized(request, proxy.password);
  require(exchange(request, 2)[1] == 0, "refuses the user and password");
}

Bytes request_for(const wire::HostPort& server) {
  Bytes request{kVersion, kConnect, 0};
  if (const auto address = wire::parse_endpoint(server.text())) {
    request.push_back(is_ipv4(*address) ? kIpv4 : kIpv6);
    append(request, ByteView(address->address).last(is_ipv4(*address) ? 4 : 16));
  } else {
    request.push_back(kName);
    append_sized(request, server.host);
  }
  request.push_back(static_cast<uint8_t>(server.port >> 8));
  request.push_back(static_cast<uint8_t>(server.port));
  return request;
}

std::string explain(uint8_t refusal) {
  constexpr std::array kRefusals{"",
                                 "general failure",
                                 "its rules forbid it",
                                 "the network is unreachable",
                                 "the host is unreachable",
                                 "the connection was refused",
                                 "it timed out",
                                 "it makes no connections",
                                 "it takes no address of this kind"};
  return refusal < kRefusals.size() ? kRefusals[refusal] : "code " + std::to_string(refusal);
}

// A "%" that no two hexadecimal digits follow stands for itself, as it does to curl.
std::string percent_decoded(std::string_view text) {
  std::string decoded;
  while (!text.empty()) {
    uint8_t byte = 0;
    const char* at = text.data();
    const bool coded =
        text.size() >= 3 && *at == '%' && std::from_chars(at + 1, at + 3, byte, 16).ptr == at + 3;
    decoded += coded ? static_cast<char>(byte) : *at;
    text.remove_prefix(coded ? 3 : 1);
  }
  return decoded;
}

}  // namespace

std::optional<Proxy> Proxy::parse(std::string_view url) {
  // To curl, only the second means that the proxy looks up names.
  if (!url.starts_with("socks5://") && !url.starts_with("socks5h://")) return std::nullopt;
  url.remove_prefix(url.find('/') + 2);
  Proxy proxy;
  if (const size_t at = url.rfind('@'); at != std::string_view::npos) {
    const size_t colon = url.find(':');
    if (colon == 0 || colon > at) return std::nullopt;
    proxy.user = percent_decoded(url.substr(0, colon));
    proxy.password = percent_decoded(url.substr(colon + 1, at - colon - 1));
    if (std::max(proxy.user.size(), proxy.password.size()) > UINT8_MAX) return std::nullopt;
    url.remove_prefix(at + 1);
  }
  const auto address = wire::HostPort::parse(std::string(url));
  if (!address || address->port == 0) return std::nullopt;
  proxy.address = *address;
  return proxy;
}

void ask_proxy(const Proxy& proxy, const wire::HostPort& server, const Exchange& exchange) {
  log_in(proxy, exchange);
  const Bytes reply = exchange(request_for(server), 4);
  require(reply[1] == 0, "cannot connect to it: " + explain(reply[1]));
  const uint8_t kind = reply[3];
  require(reply[0] == kVersion && (kind == kIpv4 || kind == kIpv6 || kind == kName),
          "does not speak SOCKS5");
  const size_t address_bytes = kind == kName ? exchange({}, 1)[0] : kind == kIpv4 ? 4 : 16;
  exchange({}, address_bytes + sizeof server.port);
}

}  // namespace tessera::tcp
