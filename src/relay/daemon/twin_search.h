// Finds a second slow path with this relay's key. Each would get a part of the peers' answers, and
// the two would sign against each other.
//
// A slow path asks at those of its relay's mesh addresses that are not its own. The question is
// sealed in the relay's session with itself, and the answer echoes a recent nonce, so neither a
// stranger nor a replay can end a relay. Behind a NAT it answers itself, which `home` shows.
//
// It asks by way of its peers too, since two machines may have the same address, and each get the
// datagrams of some peers.
#pragma once

#include "daemon/peer_channels.h"

namespace tessera::daemon {

class TwinSearch {
 public:
  // All must outlive it. `started` is when the supervisor did.
  TwinSearch(const settings::RelayConfig& config, const PeerChannels& peers, wire::Outbox& mesh,
             Instant started);

  static bool takes(ByteView datagram);
  // Throws InputError if a twin has run for longer, or has all of the relay's addresses.
  void receive(const wire::Path& path, ByteView datagram, Instant now);
  void advance(Instant now);

 private:
  void pass_back(const PeerChannels::Received& received, ByteView datagram) const;
  void send_by_peers(const auto& message) const;

  const settings::RelayConfig& config_;
  const PeerChannels& peers_;
  wire::Outbox& mesh_;
  Instant started_;
  uint64_t home_;
  uint64_t nonce_ = 0;
  Instant ask_at_ = kLongAgo;
  Instant ask_peers_at_ = kLongAgo;
  Instant answer_peers_at_ = kLongAgo;
  std::vector<wire::Endpoint> maybe_own_;  // No twin has answered this nonce from them.
};

// The same once, for a relay that need not run. It waits half a second if it has anywhere to ask.
void refuse_twin(const settings::RelayConfig& config,
                 const std::vector<wire::Endpoint>& mesh_ports);

}  // namespace tessera::daemon
