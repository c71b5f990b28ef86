// A chain in few words, from which its fork with any other can be found without its headers.
//
// It names each of the newest kForkWindow blocks, then ever fewer, and the oldest: about 125 for a
// week. A deeper fork is placed too low by at most a quarter of its depth, so some blocks may be
// delivered twice, and none is skipped.
#pragma once

#include "client/client.h"

namespace tessera::client {

// Of the chain that ends in `top`, down to the root of its tree.
Memory::Lineage lineage_of(const ledger::Entry& top);
// The same of a chain that is listed more fully.
Memory::Lineage thinned(const Memory::Lineage& chain);

}  // namespace tessera::client
