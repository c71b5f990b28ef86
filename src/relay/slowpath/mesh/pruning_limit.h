// How far a relay with `retain_blocks` may prune.
//
// 1. One that is behind may be on a branch that has lost. It must not prune the block from which
//    the winner forks, or it could never follow. That holds also while the peer is not heard. A tip
//    without headers counts only during a resync, since anyone on the roster can claim one.
// 2. It keeps what a live peer lacks, side blocks too, since all other holders may prune as well.
//    A peer that falls silent in the middle of catching up has kSilenceLimit to return, which
//    begins again if this relay restarts. One that inquires and is not heard is starting, perhaps
//    from a snapshot, and may lack anything.
// 3. Rule 2 delays no block's pruning by more than kLongestDelay, and ends when the disk is full.
//    So a peer that lies or is stuck costs an hour's blocks at most.
#pragma once

#include <deque>

#include "slowpath/mesh/kept_peers.h"
#include "slowpath/mesh/mesh.h"

namespace tessera::slowpath {

class PruningLimit {
 public:
  static constexpr Duration kLongestDelay = 1h;

  PruningLimit(Context& context, const Inventory& inventory, const Mesh& mesh);

  void on_inquiry(const Peer& peer, Instant now);
  // The heartbeats wake the slow path often enough for it.
  void advance(bool resyncing, Instant now);

 private:
  struct Progress {
    // As of its last heartbeat.
    Instant echoed = kLongAgo;
    ledger::Height shared = 0;  // of the best chain
    bool catching_up = false;
    Instant inquired = kLongAgo;
    // Of Inventory::rivals(): how many are noted, when the last was, and the lowest that it may
    // lack.
    size_t rivals = 0;
    Instant last_rival = kLongAgo;
    ledger::Height lowest_rival = std::numeric_limits<ledger::Height>::max();
  };

  Progress& progress_of(wire::RelayId peer, Instant now);
  ledger::Height below_better_forks(bool resyncing) const;
  void update(Progress& progress, const Peer& peer, Instant now) const;
  ledger::Height held_by_live_peers(Instant now);
  ledger::Height overdue(Instant now);
  void prune(Instant now);

  Context& context_;
  const Inventory& inventory_;
  const Mesh& mesh_;
  const ledger::Height retained_;
  std::map<wire::RelayId, Progress> progress_;
  KeptPeers laggards_{context_.host, Host::Memo::laggards};
  Instant last_advance_ = kLongAgo;
  Instant awake_since_ = kLongAgo;
  std::deque<std::pair<Instant, ledger::Height>> tips_;  // one a minute
  Instant prune_at_ = kLongAgo;
};

}  // namespace tessera::slowpath
