#include "wire/endpoint.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>

namespace tessera::wire {
namespace {

constexpr std::array<uint8_t, 12> kMappedPrefix{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

}  // namespace

bool is_ipv4(const Endpoint& endpoint) {
  return std::equal(kMappedPrefix.begin(), kMappedPrefix.end(), endpoint.address);
}

bool is_loopback(const Endpoint& endpoint) {
  if (is_ipv4(endpoint)) return endpoint.address[kMappedPrefix.size()] == 127;
  return std::memcmp(endpoint.address, &in6addr_loopback, sizeof endpoint.address) == 0;
}

bool is_wildcard(const Endpoint& endpoint) {
  const ByteView host = ByteView(endpoint.address).last(is_ipv4(endpoint) ? 4 : 16);
  return std::ranges::all_of(host, [](uint8_t byte) { return byte == 0; });
}

std::optional<Endpoint> parse_endpoint(std::string_view text) {
  Endpoint endpoint{};
  const size_t colon = text.rfind(':');
  const bool has_port = colon != std::string_view::npos && colon > 0 &&
                        (text[colon - 1] == ']' || text.find(':') == colon);
  if (has_port) {
    const char* end = text.data() + text.size();
    const auto [stop, error] = std::from_chars(text.data() + colon + 1, end, endpoint.port);
    if (error != std::errc{} || stop != end) return std::nullopt;
    text = text.substr(0, colon);
  }
  if (text.starts_with('[') && text.ends_with(']')) text = text.substr(1, text.size() - 2);
  const std::string host =
      (text.find(':') == std::string_view::npos ? "::ffff:" : "") + std::string(text);
  if (host.find_first_of(".:", 7) == std::string::npos && host.size() != text.size()) {
    return std::nullopt;  // A bare number is no IPv4 address.
  }
  if (inet_pton(AF_INET6, host.c_str(), endpoint.address) != 1) return std::nullopt;
  return endpoint;
}

std::string to_string(const Endpoint& endpoint) {
  std::array<char, INET6_ADDRSTRLEN> host{};
  if (is_ipv4(endpoint)) {
    inet_ntop(AF_INET, endpoint.address + kMappedPrefix.size(), host.data(), host.size());
    return fmt::format("{}:{}", host.data(), endpoint.port);
  }
  inet_ntop(AF_INET6, endpoint.address, host.data(), host.size());
  return fmt::format("[{}]:{}", host.data(), endpoint.port);
}

}  // namespace tessera::wire
