// A block's head: all of it that a client with a mempool or a forecast is expected to lack.
//
// It is the sketch, and then the runs of the body that were not public, in order. A run is two
// varints and its bytes: how far it lies behind the run before, and its size. Which runs those are
// is the block's *split*.
#pragma once

#include "transfer/coding/prepared_block.h"

namespace tessera::transfer {

// Empty if the block has no sketch, or if the head would be over half of the body.
Bytes make_head(const PreparedBlock& block, const RangeSet& split);

// Its views point into the head's bytes.
struct Head {
  struct Run {
    uint32_t offset = 0;  // in the body
    ByteView bytes;
  };
  ByteView sketch;
  std::vector<Run> runs;
};

// Nothing unless the runs lie within the body that `info` describes.
std::optional<Head> parse_head(const wire::BlockInfo& info, ByteView bytes);

}  // namespace tessera::transfer
