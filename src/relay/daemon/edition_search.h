// Asks the peers for newer editions of the roster while the slow path cannot start.
//
// A relay that has lost its data directory has only its file's edition. A later one may have
// changed its key or its address, and the peers then give it nothing else, not even a snapshot.
#pragma once

#include "daemon/peer_channels.h"
#include "slowpath/slow_path.h"
#include "transfer/roster_exchange.h"

namespace tessera::daemon {

class EditionSearch {
 public:
  // Everything must outlive it. What it finds goes to Host::on_roster().
  EditionSearch(const settings::RelayConfig& config, const PeerChannels& peers,
                slowpath::Host& host)
      : config_(config), peers_(peers), host_(host) {}

  void reload() { fetch_ = {config_.roster, true}; }
  void receive(const wire::Path& path, ByteView datagram, Instant now);
  // Call it a few times a second.
  void advance(Instant now);

 private:
  void hand_over();

  const settings::RelayConfig& config_;
  const PeerChannels& peers_;
  slowpath::Host& host_;
  transfer::RosterFetch fetch_{config_.roster, true};
  Instant ask_at_ = kLongAgo;
};

}  // namespace tessera::daemon
