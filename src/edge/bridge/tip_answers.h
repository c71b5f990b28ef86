// A node's answer to `getmininginfo` or `getblockchaininfo`, moved on to a tip that it lacks.
//
// What names or describes the tip is replaced. The rest, such as the size of the mempool or the
// network's hash rate, stays as the node gave it one block earlier.
#pragma once

#include "bridge/templates.h"

namespace tessera::bridge {

// `parent` is that of `tip`, and `answer` must be about that very block. Nothing if the node was
// still catching up, or if the difficulty or a soft fork's state may change at the tip or its
// child: nodes differ in how they state those.
std::optional<nlohmann::json> move_to_tip(nlohmann::json answer, const NewTip& tip,
                                          const ledger::Entry& parent,
                                          const ledger::ChainParams& chain);

}  // namespace tessera::bridge
