// The block that may become the tip, written to the floor's second disk while it is validated. It
// then stands in for the floor's copy, so that an announcement waits for one sync and not for two.
//
// Rules:
//   1. A candidate covers its work once it is durable and has been accepted.
//   2. One that is found at the start, above the floor, may have been announced. The relay is
//      silent until it has that much work, or has found the block invalid.
//   3. Neither is overwritten before the floor's copy has as much work.
//   4. One that is not accepted is withdrawn, so that a restart does not wait for it.
//   5. An external validator may never answer, so a block that it judges is written only then, and
//      only if that is quicker than a second sync.
#pragma once

#include "slowpath/context.h"

namespace tessera::slowpath {

class Candidate {
 public:
  explicit Candidate(Context& context);

  // By rule 2. Null if there is none with more than this work.
  ledger::BlockPtr in_doubt_above(const ledger::Work& work) const {
    return kept_.in_doubt && kept_.work > work ? kept_.block : nullptr;
  }
  ledger::Work covered() const {
    return kept_.durable && kept_.accepted ? kept_.work : ledger::Work{};
  }

  void propose(ledger::BlockPtr block, const ledger::Work& work) {
    next_ = {std::move(block), work};
  }
  void on_outcome(const ledger::Hash& block, store::Outcome::Kind outcome);
  // `copied` is the work in the floor's copy.
  void advance(const ledger::Work& copied);

 private:
  struct Slot {
    ledger::BlockPtr block;
    ledger::Work work{};
    bool durable = false;
    bool accepted = false;
    bool in_doubt = false;

    bool has(const ledger::Hash& hash) const { return block && block->hash() == hash; }
  };

  Context& context_;
  Slot kept_;
  Slot next_;
  bool withdrawn_ = false;  // but still on the disk
  bool writing_ = false;
};

}  // namespace tessera::slowpath
