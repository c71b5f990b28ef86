// Finds out which of a hash's two bodies is the valid one, when the external validator has pruned
// its copy. Every peer is asked to describe the body that it has validated; the two differ in size.
//
// A body counts once it has more votes than the other can still get from the peers that are heard.
// One vote may be a liar's, so the block then waits. If all other peers on the roster say that they
// lack it, no second vote can ever come, and the operator may let that one count.
//
// Anyone can strip a block, or add a nonce, but only its miner can make witnesses of spends that
// fit the commitment. A body with such witnesses wins a tie.
#pragma once

#include "slowpath/intake/quarantine.h"
#include "slowpath/mesh/mesh.h"

namespace tessera::slowpath {

class BodyVotes {
 public:
  BodyVotes(const Context& context, Mesh& mesh, Quarantine& quarantine, transfer::Fetcher& fetcher)
      : context_(context), mesh_(mesh), quarantine_(quarantine), fetcher_(fetcher) {}

  // Also asks about the descendants that wait, so that catching up takes no round trip a block.
  void ask_about(const Quarantine::Item& item);
  void on_description(wire::RelayId peer, const wire::Description& description);
  Instant advance(Instant now);

 private:
  using Votes = std::map<wire::RelayId, std::optional<wire::BlockInfo>>;  // Nothing: it lacks it.
  struct Count {
    size_t same = 0;
    size_t other = 0;
    size_t awaited = 0;  // of those that are heard
    size_t absent = 0;
  };

  Count count(const Votes& votes, size_t body_bytes) const;
  bool are_for(const Votes& votes, const Quarantine::Item& item) const;
  void fetch_rival(const Votes& votes, const ledger::Block& block, Instant now);
  void ask(const Peer& peer) const;

  const Context& context_;
  Mesh& mesh_;
  Quarantine& quarantine_;
  transfer::Fetcher& fetcher_;
  std::map<ledger::Hash, Votes> open_;  // Only of blocks in the quarantine.
  Instant round_at_ = kNever;
};

}  // namespace tessera::slowpath
