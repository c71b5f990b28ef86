// The checks on a block that need no chain, and so are made before it is sent anywhere.
#pragma once

#include "ledger/block.h"

namespace tessera::runner {

// Why every relay would reject it, if that is plain from the block alone.
std::optional<std::string> screen(const ledger::ParsedBlock& parsed,
                                  const ledger::ChainParams& chain);

}  // namespace tessera::runner
