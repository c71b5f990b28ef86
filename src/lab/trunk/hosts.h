// The hosts of one run, and what each plays. docs/lab.md describes their file.
//
// The file names no relay and no client, so it serves for any scenario: relays and clients are
// dealt in turn to the hosts that play them.
#pragma once

#include <filesystem>
#include <vector>

#include "wire/host_port.h"

namespace tessera::trunk {

// Each has a connection to every other, and a process usually has 1,024 descriptors.
inline constexpr size_t kMostHosts = 512;

struct Hosts {
  std::vector<wire::HostPort> addresses{1};  // by part
  std::vector<uint32_t> relay_parts{0};
  std::vector<uint32_t> client_parts{0};

  uint32_t size() const { return addresses.size(); }
  uint32_t part_of_relay(uint32_t relay) const { return relay_parts[relay % relay_parts.size()]; }
  uint32_t part_of_client(uint32_t client) const {
    return client_parts[client % client_parts.size()];
  }
  // Such as "part 2 (alpha:7400)".
  std::string name(uint32_t part) const;
};

// Throws InputError, with the line.
Hosts read_hosts(const std::filesystem::path& file);

}  // namespace tessera::trunk
