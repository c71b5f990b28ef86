// Decides who gives way when the memory for bodies that are being collected is full.
//
// Downloads are compared by the following, in this order, and the heaviest goes. So nobody pushes
// out one who holds less, whatever the number of its ports, tickets and headers.
//   1. A node's header with no known parent, which may have cost nothing, is heavier than any
//   other.
//   2. What its network or pool holds besides.
//   3. A header with no known parent.
//   4. What is held besides for addresses that its pool has not proven, if it is from one; for its
//      host; for its ticket; and for its block, of which one header can be offered by any number.
// A newcomer pushes out what is heavier than itself, and its equals once their trial is over, the
// slowest first.
#pragma once

#include <vector>

#include "ledger/hash.h"
#include "slowpath/intake/party.h"

namespace tessera::slowpath {

struct Place {
  Party party;
  ledger::Hash block;
  size_t units = 0;
  bool stray = false;  // Its parent is unknown.
  bool proven = true;
  bool on_trial = true;
  double speed = 0;
};

// Which of `held` must go, so that fewer than `most_units` stay. Nothing if `wanted` must wait.
std::optional<std::vector<size_t>> make_way(std::span<const Place> held, const Place& wanted,
                                            size_t most_units);

}  // namespace tessera::slowpath
