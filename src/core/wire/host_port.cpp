#include "wire/host_port.h"

#include <fmt/format.h>

#include <regex>

namespace tessera::wire {

std::optional<HostPort> HostPort::parse(const std::string& text) {
  static const std::regex kForm(R"((?:\[([0-9a-fA-F:.]{2,45})\]|([\w.-]{1,253})):(\d{1,5}))");
  std::smatch parts;
  if (!std::regex_match(text, parts, kForm) || std::stoi(parts[3]) > UINT16_MAX) {
    return std::nullopt;
  }
  return HostPort{parts[1].matched ? parts[1] : parts[2],
                  static_cast<uint16_t>(std::stoi(parts[3]))};
}

std::optional<HostPort> HostPort::parse_url(std::string_view text) {
  constexpr std::string_view kScheme = "tcp://";
  if (!text.starts_with(kScheme)) return std::nullopt;
  const std::optional<HostPort> server = parse(std::string(text.substr(kScheme.size())));
  return server && server->port != 0 ? server : std::nullopt;
}

std::string HostPort::text() const {
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port)
                                             : fmt::format("[{}]:{}", host, port);
}

}  // namespace tessera::wire
