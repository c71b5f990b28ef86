// CAIDA's AS Relationships files: serial-1 and serial-2, plain, gzip or bzip2.
#pragma once

#include <filesystem>
#include <string>

#include "routing/as_graph.h"

namespace tessera::routing {

// Throws InputError, naming the file and the line, for anything but a whole, consistent graph.
// A plain file that was cut at the end of a line cannot be told from a smaller graph.
AsGraph read_caida(const std::filesystem::path& path);

// The graph in the serial-1 format.
std::string to_caida(const AsGraph& graph);

}  // namespace tessera::routing
