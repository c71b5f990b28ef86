// The branches that this relay has found invalid, also before its last start: a peer that follows
// one may have pruned the block at fault since, so that it cannot be judged again.
//
// They serve only to tell such a peer from one that is ahead. No block is refused by them, since
// the operator may have mended a validator.
#pragma once

#include <boost/circular_buffer.hpp>

#include "slowpath/context.h"
#include "slowpath/intake/inventory.h"
#include "slowpath/mesh/rewriter.h"

namespace tessera::slowpath {

class RejectedBranches {
 public:
  RejectedBranches(Context& context, const Inventory& inventory);

  void on_invalid(const ledger::Hash& block);
  bool contain(const ledger::Entry& entry) const;
  // Has what is new written.
  void advance(Instant now);

 private:
  Context& context_;
  const Inventory& inventory_;
  boost::circular_buffer<ledger::Hash> first_blocks_{256};  // Each has cost a block's work.
  Rewriter writer_;
};

}  // namespace tessera::slowpath
