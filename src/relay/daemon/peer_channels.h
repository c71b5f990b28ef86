// The daemon's own ways to the peers, for what it must do with no slow path running.
#pragma once

#include "fastpath/keyring.h"
#include "settings/relay_config.h"
#include "wire/channel.h"

namespace tessera::daemon {

class PeerChannels {
 public:
  struct Received {
    wire::Sealed sealed;
    wire::RelayId peer = 0;
    wire::Path path;
  };

  // Everything must outlive it. `config` may be replaced by a reload.
  PeerChannels(const settings::RelayConfig& config, const fastpath::Keyring& keyring,
               wire::Outbox& mesh)
      : config_(config), keyring_(keyring), mesh_(mesh) {}

  // Nothing unless a peer has sealed it.
  std::optional<Received> open(const wire::Path& path, ByteView datagram, Instant now) const;
  // One for each path to it and each key that this relay holds, of which it may accept any.
  std::vector<wire::Channel> to(const wire::RosterRelay& peer) const;
  // Only ever to a roster address, so that a replayed question cannot aim data at a stranger.
  std::optional<wire::Channel> back(const Received& question) const;

 private:
  wire::Channel channel(const wire::Path& path, const wire::Session& session) const;

  const settings::RelayConfig& config_;
  const fastpath::Keyring& keyring_;
  wire::Outbox& mesh_;
};

}  // namespace tessera::daemon
