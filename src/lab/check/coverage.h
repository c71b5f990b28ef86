// Who had a block within 5 s, and how far from a relay they were.
#pragma once

#include "check/planned.h"

namespace tessera::check {

// It leaves out rogues, clients inside a hijacker's own AS, and those that joined later.
struct Coverage {
  // By the fewest neighbours between the client and a live relay when it got the block.
  std::vector<size_t> by_hops{0};
  size_t without_chain = 0;  // They got it all the same: a one-way path can do that.
  size_t unreached = 0;

  size_t reached() const;
  double percent() const;
};

Coverage coverage_of(const PlannedDuties& duties, const BlockFacts& block);

}  // namespace tessera::check
