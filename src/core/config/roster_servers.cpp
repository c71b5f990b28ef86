#include "config/roster_servers.h"

#include <set>

#include "base/files.h"
#include "config/roster_file.h"

namespace tessera::config {

std::vector<wire::HostPort> read_servers(const Table& top) {
  std::vector<wire::HostPort> servers;
  std::set<std::string> seen;
  for (const Table& table : top.tables("server", {"address"})) {
    wire::HostPort server =
        table.at("address").parsed(wire::HostPort::parse_url, "of the form tcp://HOST:PORT");
    if (seen.insert(server.text()).second) servers.push_back(std::move(server));
  }
  return servers;
}

RosterFile load_roster_file(const std::filesystem::path& file) {
  const std::string text = read_text(file);
  auto roster = std::make_shared<const wire::Roster>(parse_roster(text, file));
  if (roster->relays.empty()) throw InputError("{} lists no [[relay]]", file.string());
  return {std::move(roster), read_servers(Table::parse(text, file))};
}

std::string to_text(const wire::Roster& roster, const std::vector<wire::HostPort>& servers) {
  std::string text = to_text(roster);
  for (const wire::HostPort& server : servers)
    text += fmt::format("\n[[server]]\naddress = \"{}\"\n", server.url());
  return text;
}

}  // namespace tessera::config
