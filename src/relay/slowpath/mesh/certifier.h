// Keeps a certificate (wire/checkpoint.h) for a recent block of this relay's best chain.
//
// Each relay collects for itself. It asks the peers that it hears to sign its newest checkpoint,
// until all have, so that a client whose roster lacks some of their keys still finds a majority. A
// peer also answers with a better certificate of its own, which serves a relay that has restarted
// or hears few peers. When the roster's relays or keys change, it collects anew. The host stores
// the certificate, for when all relays stop and no majority comes back.
//
// A relay signs only what its own tree says, and takes only checkpoints that are on its own chain.
#pragma once

#include "slowpath/mesh/mesh.h"
#include "slowpath/mesh/rewriter.h"
#include "wire/checkpoint.h"

namespace tessera::slowpath {

class Certifier {
 public:
  Certifier(Context& context, const Inventory& inventory, Mesh& mesh);

  void reload();
  void on_ask(Peer& peer, const wire::AskVote& ask);
  void on_votes(const Peer& peer, const wire::Votes& message);
  // The heartbeats wake the slow path often enough for it.
  void advance(Instant now);

  // One with no signatures, unless it has a complete one on its best chain.
  const wire::Certificate& certificate() const { return held_; }

 private:
  ledger::Height wanted_height() const;
  std::optional<ledger::Anchor> signable(ledger::Height height) const;
  wire::Votes own_vote(const ledger::Anchor& anchor);
  bool suits(const wire::Certificate& certificate) const;
  void consider(const wire::Certificate& certificate);

  Context& context_;
  const Inventory& inventory_;
  Mesh& mesh_;
  wire::Certificate held_;
  wire::Certificate collecting_;
  Instant collecting_since_ = kLongAgo;
  transfer::Retry retry_;
  uint64_t asked_mask_ = 0;  // the peers that were heard at the time
  std::map<wire::RelayId, wire::CheckpointAnswer> answers_;
  wire::Votes last_vote_;
  Bytes to_keep_;
  Rewriter writer_;
};

}  // namespace tessera::slowpath
