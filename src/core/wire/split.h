// Which transactions of a block were not public, and so belong into its head. Heads combine only if
// their relays agree on that, so the miner says it with its offer, and each relay with its own.
#pragma once

#include "wire/messages.h"

namespace tessera::wire {

// Sealed, toward a relay. It is only a hint: a false one costs time. It is laid out as the upload
// of a further part, so that it passes wherever the block does.
struct Split {
  static constexpr Type kType = Type::upload;
  static constexpr Part kPart = Part{0x40};
  static constexpr size_t kPageBytes = 1024;
  DataHeader header{kPart};  // Its token is the start of the block's hash.
  uint32_t offset = 0;
  uint16_t size = 0;
  ByteView bits;  // one for each transaction, the lowest first
  TESSERA_FIELDS(header, offset, size, bits)
};

}  // namespace tessera::wire
