#include "trunk/hosts.h"

#include <algorithm>

#include "config/toml.h"

namespace tessera::trunk {

std::string Hosts::name(uint32_t part) const {
  return fmt::format("part {} ({})", part, addresses[part].text());
}

Hosts read_hosts(const std::filesystem::path& file) {
  const config::Table top = config::Table::read(file, {"host"});
  Hosts hosts{{}, {}, {}};
  for (const config::Table& host : top.tables("host", {"address", "plays"})) {
    const uint32_t part = hosts.size();
    if (part == kMostHosts) host.fail(fmt::format("a run has at most {} hosts", kMostHosts));
    const config::Value address = host.at("address");
    const wire::HostPort where = address.parsed(wire::HostPort::parse, "HOST:PORT");
    if (where.port == 0) address.fail("must be HOST:PORT, with a port above 0");
    if (std::ranges::count(hosts.addresses, where) > 0) address.fail("is that of an earlier host");
    hosts.addresses.push_back(where);
    for (const config::Value& role : host.at("plays").list()) {
      std::vector<uint32_t>& parts =
          role.one_of({"relays", "clients"}) == "relays" ? hosts.relay_parts : hosts.client_parts;
      if (std::ranges::count(parts, part) > 0) role.fail("is named twice");
      parts.push_back(part);
    }
  }
  if (hosts.relay_parts.empty() || hosts.client_parts.empty())
    top.fail("some [[host]] must play \"relays\", and some must play \"clients\"");
  return hosts;
}

}  // namespace tessera::trunk
