// Where the pieces of one stripe are put together. This class does that in memory of its own.
#pragma once

#include "transfer/coding/stripes.h"

namespace tessera::transfer {

class StripeBuffer {
 public:
  StripeBuffer(const StripeLayout& layout, uint64_t digest) : layout_(layout), digest_(digest) {}
  virtual ~StripeBuffer() = default;

  // A whole piece, and each at most once.
  virtual void write(uint32_t piece, ByteView bytes);
  // The pieces that are `present` were written, and are enough to restore the rest. Null unless the
  // stripe matches its digest. The buffer is then spent.
  virtual StripePtr finish(const std::vector<bool>& present);

 private:
  StripeLayout layout_;
  uint64_t digest_;
  Bytes bytes_;
};

}  // namespace tessera::transfer
