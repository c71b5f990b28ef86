// Old blocks that are so small that a description would be much of their size.
#pragma once

#include "wire/messages.h"

namespace tessera::wire {

// At a loss of 1%, one such block in twenty-five must be asked for again.
inline constexpr uint32_t kSmallBlockBytes = 4000;

// Like Describe, but a block of up to kSmallBlockBytes is sent in place of its description.
struct AskBlocks {
  static constexpr Type kType = Type::ask_blocks;
  decltype(Describe::blocks) blocks;
  TESSERA_FIELDS(blocks)
};

// One datagram of the answer. The blocks follow each other, less their headers.
struct BlockSlice {
  static constexpr Type kType = Type::block_slice;
  struct Start {
    ledger::Hash block{};
    uint16_t bytes = 0;
    TESSERA_FIELDS(block, bytes)
  };
  uint32_t number = 0;   // Those of one answer count up.
  uint16_t carried = 0;  // So many bytes belong to the last block of the slice before.
  List<Start, decltype(Describe::blocks)::static_capacity> starts;
  ByteView bytes;
  TESSERA_FIELDS(number, carried, starts, bytes)
};

}  // namespace tessera::wire
