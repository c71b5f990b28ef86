// The state directory's `ports`: where the sockets were last bound. When every relay's prefix is
// taken, the relays send a move to those ports, so a client that restarts takes them again.
#pragma once

#include <filesystem>
#include <vector>

#include "wire/channel.h"

namespace tessera::runner {

std::vector<wire::Endpoint> read_ports(const std::filesystem::path& directory);
// Returns whether they are on disk.
bool write_ports(const std::filesystem::path& directory, const std::vector<wire::Endpoint>& ports);

}  // namespace tessera::runner
