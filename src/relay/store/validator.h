// The seam for a ledger with its own transaction rules.
#pragma once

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

class Validator {
 public:
  virtual ~Validator() = default;
  // Called by Chain::accept, on its thread. May block. If the block's parent is not held, the
  // call only shows the block to the validator, and the verdict does not count.
  virtual Verdict verdict(const ledger::Block& block) = 0;
};

}  // namespace tessera::store
