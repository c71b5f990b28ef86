// Finds where a reader stands in what it has been told, so that the stream goes on from there.
//
// A hash names one block. A height may name several, if the block below it has lately been
// replaced. The steps between those are then repeated, with their old numbers, so each reader takes
// just the ones that it lacks.
//
// A block that was connected again over a filled gap does not say what the reader has below it. No
// lines suit both a reader with the gap and one without, and one that names a block may keep no
// numbers, so that is an error.
#pragma once

#include "client_cli/ordered/connected_chain.h"

namespace tessera::client_cli {

struct ReadersPlace {
  std::optional<ledger::Height> from;  // its next height
  std::optional<ledger::Hash> after;   // its top block
};

struct Resumption {
  ConnectedChain chain;
  wire::Range repeated{};  // These of the steps lead there.
};

// `steps` are the last that have led to `chain`. Nothing if the place is among neither. Throws
// InputError for a block that they connect over a filled gap.
std::optional<Resumption> find_place(const ReadersPlace& place, ConnectedChain chain,
                                     std::span<const ConnectedChain::Step> steps);
// For any other place. `stored` may be null. Throws InputError if it is an unknown block with no
// height.
ConnectedChain begin_anew(const ReadersPlace& place, const ledger::HeaderTree* stored);

}  // namespace tessera::client_cli
