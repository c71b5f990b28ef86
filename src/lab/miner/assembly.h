// Puts a block together from its parts, with no regard for whether they are valid.
#pragma once

#include "miner/draft.h"
#include "miner/miner.h"

namespace tessera::miner {

struct BlockParts {
  ledger::Header header;  // All but the merkle root and the nonce.
  Draft coinbase;
  std::vector<ledger::TxPtr> transactions;
  size_t bytes = 0;  // The coinbase is padded until the block has this size.
};

// Adds the witness commitment if there are witnesses, and the work. Applies those flaws that lie
// in either or in the merkle root, and ignores the others.
Bytes assemble(BlockParts parts, Flaw flaw = Flaw::none);

}  // namespace tessera::miner
