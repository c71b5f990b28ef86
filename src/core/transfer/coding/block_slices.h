// Packs small blocks into datagrams, and takes them out again. A datagram that is lost or comes out
// of turn costs only the blocks that it has a part of.
#pragma once

#include "ledger/block.h"
#include "wire/channel.h"
#include "wire/small_blocks.h"

namespace tessera::transfer {

// None may be larger than wire::kSmallBlockBytes.
void send_slices(wire::Channel& channel, std::span<const ledger::BlockPtr> blocks);

// For one sender. It holds part of one block at most.
class SliceReader {
 public:
  struct Body {
    ledger::Hash block;
    Bytes bytes;  // those behind the header, unchecked
  };
  bool expects(const wire::BlockSlice& slice) const { return slice.number == next_; }
  // Returns the bodies that it completes.
  std::vector<Body> read(const wire::BlockSlice& slice);

 private:
  Body partial_;
  size_t lacking_ = 0;
  uint32_t next_ = 0;
};

}  // namespace tessera::transfer
