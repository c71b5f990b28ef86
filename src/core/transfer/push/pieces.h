// Consecutive pieces of a stripe, as one data datagram or a run of them has brought them.
#pragma once

#include "wire/messages.h"

namespace tessera::transfer {

struct Pieces {
  uint32_t count() const { return static_cast<uint32_t>(bytes.size() / wire::kPieceBytes); }

  wire::DataHeader header;  // of the last
  uint32_t offset = 0;
  ByteView bytes;
  // When the first and the last came. The others came evenly between.
  Instant first;
  Instant last;
};

}  // namespace tessera::transfer
