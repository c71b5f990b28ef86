// The ways from a relay's mesh sockets to a peer.
#pragma once

#include <vector>

#include "wire/endpoint.h"

namespace tessera::wire {

// A socket that is bound to a wildcard may have several.
struct MeshSource {
  Endpoint address{};
  uint16_t socket = 0;
};

// From each source to each of the addresses of its family.
inline std::vector<Path> mesh_paths(std::span<const MeshSource> sources,
                                    std::span<const Endpoint> remotes) {
  std::vector<Path> paths;
  for (const auto& [address, socket] : sources) {
    for (const Endpoint& remote : remotes) {
      if (is_ipv4(remote) == is_ipv4(address)) paths.push_back({remote, socket, host_of(address)});
    }
  }
  return paths;
}

}  // namespace tessera::wire
