// Keeps clients off a port whose overflow starves the peers of a new block.
//
// A port that is slower than its relay believes drops the peers' data with the clients', and with
// them the reports by which the relay would learn to slow down. So the clients' data waits while:
//   - the port has been busy for clients since the block came;
//   - most peers that are heard, and two at least, still lack the block after kPatience;
//   - and those are neither gone nor merely validating it: they ask for bytes, or their heartbeats
//     show that they have heard nothing since. That counts for one more kPatience.
//
// It ends with the block's deadline. The port then goes on from the least rate to which reports can
// take it, or it would overflow again at once. So peers that lie cost the clients at most 1.5 s of
// this one port for a block, and what lying askers can, and only while it is busy.
#pragma once

#include "slowpath/mesh/mesh.h"

namespace tessera::slowpath {

class RightOfWay {
 public:
  RightOfWay(const Mesh& mesh, transfer::Port& port) : mesh_(mesh), port_(port) {}

  // `own` is the work of this relay's tip. Returns when it is next due.
  Instant advance(const ledger::Work& own, Instant now);

 private:
  bool most_peers_starve(Instant now) const;

  const Mesh& mesh_;
  transfer::Port& port_;
  ledger::Work work_{};       // of the tip that is watched
  Instant since_ = kLongAgo;  // it has been
};

}  // namespace tessera::slowpath
