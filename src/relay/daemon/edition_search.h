// Asks the peers for newer editions of the roster while the slow path cannot start.
//
// A relay that has lost its data directory has only its file's edition. A later one may have
// changed its key or its address, and the peers then give it nothing else, not even a snapshot.
// A peer whose own question shows a newer edition is asked wherever that came from, since the
// edition may have moved it. That is once a second, with questions of the same size.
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

  void reload();
  // For each datagram of the mesh, also while the slow path runs.
  void overhear(const wire::Path& path, ByteView datagram, Instant now);
  // Whether each peer has shown its serial since the last reload, and none a newer one.
  bool knows_of_no_newer() const;
  void receive(const wire::Path& path, ByteView datagram, Instant now);
  // Call it a few times a second.
  void advance(Instant now);

 private:
  void hand_over();

  const settings::RelayConfig& config_;
  const PeerChannels& peers_;
  slowpath::Host& host_;
  transfer::RosterFetch fetch_{config_.roster, true};
  std::map<wire::RelayId, uint32_t> highest_asked_;
  std::map<wire::RelayId, wire::Path> ahead_at_;  // since the last round
  std::map<wire::RelayId, wire::Path> asked_at_;  // in that round
  Instant ask_at_ = kLongAgo;
};

}  // namespace tessera::daemon
