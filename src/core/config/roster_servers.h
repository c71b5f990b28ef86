// The serving clients that a roster file lists for TCP, as [[server]] tables.
//
// They are no part of the roster that is signed and handed on: a client believes no neighbour, so
// whoever has the file may add any.
#pragma once

#include "config/toml.h"
#include "wire/host_port.h"
#include "wire/roster.h"

namespace tessera::config {

// Each once.
std::vector<wire::HostPort> read_servers(const Table& top);

struct RosterFile {
  wire::RosterPtr roster;
  std::vector<wire::HostPort> servers;
};
// As load_roster(). The file is read once, since it may be a pipe.
RosterFile load_roster_file(const std::filesystem::path& file);
std::string to_text(const wire::Roster& roster, const std::vector<wire::HostPort>& servers);

}  // namespace tessera::config
