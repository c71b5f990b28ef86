// Keeps each peer's highest announcement across this relay's restarts, so that it stays a witness.
//
// The peer's signature is the only check on what is kept. One that the roster's keys no longer bear
// out is forgotten, since a thief's false work would hide all that its peer announces later.
//
// The most work that each id has held is kept for good, under any key and off the roster too. A
// peer that has less is told by an unsigned note, which can only keep it from a shallow snapshot
// (daemon/snapshots.h).
#pragma once

#include "slowpath/mesh/mesh.h"
#include "slowpath/mesh/rewriter.h"

namespace tessera::slowpath {

class Testimonies {
 public:
  // Gives the peers what the host has kept.
  Testimonies(Context& context, const Inventory& inventory, Mesh& mesh);

  // The peer's highest announcement, or the note if only that shows it to have held blocks.
  Bytes about(const Peer& peer) const;
  // Has what is new written, and sends the notes.
  void advance(Instant now);

 private:
  void forget_revoked();
  // Returns whether they are more than the relay has held before.
  bool note(wire::RelayId relay, const wire::Holdings& holdings);
  Bytes note_for(wire::RelayId relay) const;
  void remind_peers();

  Context& context_;
  const Inventory& inventory_;
  Mesh& mesh_;
  wire::RosterPtr checked_by_;
  uint64_t kept_editions_ = 0;                       // Their sum.
  std::map<wire::RelayId, ledger::Work> most_held_;  // by those that have held blocks
  Instant remind_at_ = kLongAgo;
  Instant write_by_ = kNever;
  Rewriter writer_;
};

}  // namespace tessera::slowpath
