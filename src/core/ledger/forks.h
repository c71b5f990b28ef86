// The branches that vie with a chain, for those who count confirmations.
#pragma once

#include <functional>

#include "ledger/header_tree.h"

namespace tessera::ledger {

// The work that `rival` lacks, in blocks like the tip.
uint32_t blocks_behind(const Work& rival, const Entry& tip);

// Calls `visit` with each block within `window` heights of the tip that is off its chain, and with
// the height of their fork. It leaves out an ordinary race, in which one side has a single block.
void for_each_rival(const HeaderTree& headers, const Entry& tip, Height window,
                    const std::function<void(const Entry& end, Height fork)>& visit);

}  // namespace tessera::ledger
