// Asks the peers for a newer signed roster, and gives it to the host.
#pragma once

#include "slowpath/mesh.h"
#include "transfer/roster_exchange.h"

namespace tessera::slowpath {

class RosterWatch {
 public:
  RosterWatch(Context& context, Mesh& mesh) : context_(context), mesh_(mesh) {}

  void reload();
  void on_piece(Peer& peer, const wire::RosterPiece& piece, Instant now);
  // The heartbeats wake the slow path often enough for it.
  void advance(Instant now);

 private:
  void hand_over(Instant now);
  void ask(Peer& peer);

  Context& context_;
  Mesh& mesh_;
  transfer::RosterFetch fetch_{context_.identity.roster, true};
  Instant ask_at_ = kLongAgo;
  Instant retry_at_ = kNever;
};

}  // namespace tessera::slowpath
