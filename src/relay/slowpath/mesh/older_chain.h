// The headers below the root of a relay that began at a snapshot.
//
// A client whose roster has the keys of no majority takes no checkpoint, and must read every header
// from the genesis block up. So such a relay reads them once from a peer, and hands them on like
// any other relay. They count only if they lead to its root. Peers are tried in turn, ever more
// rarely, until one has them.
//
// They take as much memory as at a relay that has replayed the chain. The host stores them, since
// all relays may have begun at the snapshot.
#pragma once

#include "slowpath/context.h"
#include "slowpath/intake/inventory.h"
#include "slowpath/mesh/rewriter.h"
#include "transfer/tracking/stretch.h"

namespace tessera::slowpath {

class OlderChain {
 public:
  OlderChain(Context& context, const Inventory& inventory, transfer::Questions& questions);

  void on_page(transfer::HolderId id, const wire::Headers& page);
  Instant advance(Instant now);

  // A tree that has a whole reply from this height up. Null if the relay's own has, or none has.
  const ledger::HeaderTree* tree_for(ledger::Height from);

 private:
  void keep(Instant now);

  Context& context_;
  const Inventory& inventory_;
  transfer::Questions& questions_;
  std::optional<ledger::HeaderTree> tree_;
  std::optional<transfer::Stretch> stretch_;
  transfer::HolderId reading_ = 0;
  transfer::Retry retry_;
  bool loading_;
  Rewriter writer_{10min};  // A year's headers take 84 MB.
};

}  // namespace tessera::slowpath
