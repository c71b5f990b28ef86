// The headers below the root of a relay that began at a snapshot.
//
// A client whose roster has the keys of no majority takes no checkpoint, and must read every header
// from the genesis block up. So such a relay reads them once from a peer, and hands them on like
// any other relay. They count only if they lead to its root. The peers that it hears are tried in
// turn until one has them, and ever more rarely once they have answered without them.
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
  // Sets of peers have a bit for each.
  Instant advance(uint64_t heard, Instant now);

  // Empty once the headers are on its disk, or each of these peers has answered without them.
  std::string incomplete_because(uint64_t peers) const;
  Instant last_progress() const { return last_progress_; }
  // Whether a reply from this height up would deny headers that its disk may have.
  bool is_loading(ledger::Height from) const {
    return loading_ && from <= inventory_.tree().root()->height;
  }
  // A tree that has a whole reply from this height up. Null if the relay's own has, or none has.
  const ledger::HeaderTree* tree_for(ledger::Height from);
  // Null until it has them.
  const ledger::HeaderTree* tree() const { return tree_ ? &*tree_ : nullptr; }

 private:
  void keep(Instant now);
  Instant begin_reading(uint64_t heard, Instant now);

  Context& context_;
  const Inventory& inventory_;
  transfer::Questions& questions_;
  std::optional<ledger::HeaderTree> tree_;
  std::optional<transfer::Stretch> stretch_;
  transfer::HolderId reading_ = 0;
  transfer::Retry retry_;
  uint64_t denied_by_ = 0;
  Instant last_progress_ = kLongAgo;
  bool loading_;
  Rewriter writer_;
};

}  // namespace tessera::slowpath
