// What a tip's header proves by itself, whoever claims what about it.
#pragma once

#include "ledger/header_tree.h"

namespace tessera::transfer {

// The work of its chain, if it is in the tree or fits onto it. No clock is consulted: if a wrong
// one keeps a client from a real block, the client must still know of it.
inline std::optional<ledger::Work> proven_work(const ledger::HeaderTree& tree,
                                               const ledger::Header& header) {
  if (const ledger::Entry* entry = tree.find(header.hash())) return entry->work;
  if (tree.check(header, WallTime::max()) != ledger::HeaderVerdict::ok) return std::nullopt;
  return tree.find(header.parent)->work + ledger::work_of(header.bits);
}

}  // namespace tessera::transfer
