// The seam for a ledger with its own transaction rules.
#pragma once

#include "ledger/block.h"

namespace tessera::store {

struct Verdict {
  enum class Kind : uint8_t {
    valid,
    invalid,
    unavailable,   // No answer; ask again later.
    inconclusive,  // Answered without validating in full, as for the loser of a race.
  };
  Kind kind = Kind::unavailable;
  std::string reason;
};

class Validator {
 public:
  virtual ~Validator() = default;
  // Called by Chain::accept, on its thread, for a block whose header and size are right and whose
  // parent was found valid. May block.
  virtual Verdict verdict(const ledger::Block& block) = 0;
};

}  // namespace tessera::store
