// How many routers each peer's heartbeats have passed. A pinned route is the shortest that there
// is, so more of them show that a pin is down, with no access to the host's routers.
//
// It cannot see a pin that has never been up, or whose ordinary route is as short. Whoever is on
// the way can set any hop limit, so this shows faults, and not a hijacker who hides.
#pragma once

#include <map>

#include "daemon/peer_channels.h"
#include "daemon/status.h"

namespace tessera::daemon {

class HopWatch {
 public:
  // The first two must outlive it.
  HopWatch(const settings::RelayConfig& config, const PeerChannels& peers,
           std::span<const int> sockets);

  // Any datagram of the mesh.
  void overhear(const wire::Path& path, ByteView datagram, int hop_limit, Instant now);
  // The ways that are in use.
  Status status(Instant now) const;

 private:
  struct Way {
    Instant heard;
    int hops = 0;
    int run = 0;  // of heartbeats with that many
    int fewest = INT_MAX;
  };

  const settings::RelayConfig& config_;
  const PeerChannels& peers_;
  std::vector<wire::Endpoint> locals_;
  // By the peer, its address and this relay's.
  std::map<std::tuple<wire::RelayId, wire::HostAddress, wire::HostAddress>, Way> ways_;
};

}  // namespace tessera::daemon
