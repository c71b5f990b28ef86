// The seam for a ledger with its own transaction rules.
#pragma once

#include <algorithm>

#include "ledger/block.h"

namespace tessera::store {

struct Verdict {
  enum class Kind : uint8_t {
    valid,
    invalid,
    wrong_body,    // These bytes are invalid, but others with the same hash may not be.
    unavailable,   // No answer; ask again later.
    inconclusive,  // Answered without validating in full, as for the loser of a race.
    body_unknown,  // One of the hash's two bodies is valid, and the validator cannot tell which.
  };
  Kind kind = Kind::unavailable;
  std::string reason;
};

// Unlike a coinbase's nonce, these cannot be made up for a block that had none.
inline bool has_witnesses_of_spends(const ledger::Block& block) {
  return std::any_of(block.transactions().begin() + 1, block.transactions().end(),
                     [](const ledger::BlockTx& tx) { return tx.wtxid != tx.txid; });
}

class Validator {
 public:
  virtual ~Validator() = default;
  // Called by Chain::accept, on its thread. May block. If the block's parent is not held, the
  // call only shows the block to the validator, and the verdict does not count.
  virtual Verdict verdict(const ledger::Block& block) = 0;
};

}  // namespace tessera::store
