// Finds a second slow path with this relay's key. Each would get a part of the peers' answers, and
// the two would sign against each other.
//
// A slow path asks at those of its relay's mesh addresses that are not its own. The question is
// sealed in the relay's session with itself, and the answer echoes a recent nonce, so neither a
// stranger nor a replay can end a relay. Behind a NAT it answers itself, which `home` shows.
#pragma once

#include "daemon/peer_channels.h"

namespace tessera::daemon {

class TwinSearch {
 public:
  // All must outlive it. `started` is when the supervisor did.
  TwinSearch(const settings::RelayConfig& config, const PeerChannels& peers, wire::Outbox& mesh,
             Instant started);

  static bool takes(ByteView datagram);
  // Throws InputError if a twin has run for longer.
  void receive(const wire::Path& path, ByteView datagram, Instant now);
  void advance(Instant now);

 private:
  const settings::RelayConfig& config_;
  const PeerChannels& peers_;
  wire::Outbox& mesh_;
  Instant started_;
  uint64_t home_;
  uint64_t nonce_ = 0;
  Instant ask_at_ = kLongAgo;
};

// The same once, for a relay that need not run. It waits half a second if it has anywhere to ask.
void refuse_twin(const settings::RelayConfig& config, std::vector<wire::Endpoint> mesh_ports);

}  // namespace tessera::daemon
