// Keeps each peer's highest announcement across this relay's restarts, so that it stays a witness.
//
// The peer's signature is the only check on what is kept. One that the roster's keys no longer bear
// out is forgotten, since a thief's false work would hide all that its peer announces later. Only
// an unsigned note stays, also while the peer is off the roster, by which it learns under a new key
// that it has held blocks.
#pragma once

#include <set>

#include "slowpath/mesh/mesh.h"
#include "slowpath/mesh/rewriter.h"

namespace tessera::slowpath {

class Testimonies {
 public:
  // Gives the peers what the host has kept.
  Testimonies(Context& context, Mesh& mesh);

  // Has what is new written.
  void advance(Instant now);

 private:
  void forget_revoked();
  void note_blocks(ByteView signed_announcement);
  Bytes note_for(wire::RelayId relay) const;

  Context& context_;
  Mesh& mesh_;
  wire::RosterPtr checked_by_;
  uint64_t kept_editions_ = 0;  // Their sum.
  std::set<wire::RelayId> have_held_blocks_;
  Rewriter writer_;
};

}  // namespace tessera::slowpath
