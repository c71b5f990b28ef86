// The file `neighbours` of a state directory: the listed serving ports that a client knows, one a
// line, as "ADDRESS:PORT near|far RELAY". It is only a head start, so a line that makes no sense is
// passed over.
#pragma once

#include <filesystem>

#include "client/client.h"

namespace tessera::runner {

// Empty if there is no such file.
std::vector<client::Memory::Neighbour> read_neighbours(const std::filesystem::path& file);
void write_neighbours(const std::filesystem::path& file,
                      std::span<const client::Memory::Neighbour> neighbours);

}  // namespace tessera::runner
