// A node's answer to `getmininginfo` or `getblockchaininfo`, moved on to a tip that it lacks.
//
// What names or describes the tip is replaced. The rest, such as the size of the mempool or the
// network's hash rate, stays as the node last gave it.
#pragma once

#include "bridge/templates.h"

namespace tessera::bridge {

// `parent` is that of `tip`. Nothing if the difficulty has changed since `answer`, or is about to:
// nodes differ in how they state it.
std::optional<nlohmann::json> move_to_tip(nlohmann::json answer, const NewTip& tip,
                                          const ledger::Entry& parent);

}  // namespace tessera::bridge
