// Word of where the relays' blocks begin.
#pragma once

#include "ledger/header_tree.h"

namespace tessera::transfer {

struct LowestBlock {
  ledger::Height height = 0;
  ledger::Height said_at = 0;  // The chain's height when a relay said so.
};

}  // namespace tessera::transfer
