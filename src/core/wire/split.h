// Which transactions of a block were not public, and so belong into its head. Heads combine only if
// their relays agree on that, so the miner says it with its offer, and each relay with its own.
#pragma once

#include "wire/messages.h"

namespace tessera::wire {

// Sealed, from a pool or a peer. It is only a hint: a false one costs time.
struct Split {
  static constexpr Type kType = Type{0x7b};
  static constexpr size_t kPageTransactions = 8192;
  ledger::Hash block{};
  uint16_t page = 0;
  ByteView bits;  // one for each of the page's transactions, the lowest first
  TESSERA_FIELDS(block, page, bits)
};

}  // namespace tessera::wire
