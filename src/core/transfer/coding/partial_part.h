// One part of a block as it arrives: in any order, from anyone, any number of times.
#pragma once

#include "transfer/coding/repair.h"

namespace tessera::transfer {

class PartialPart {
 public:
  PartialPart(Assembler& assembler, const wire::BlockInfo& info, wire::Part part);
  // In memory of its own.
  explicit PartialPart(uint32_t size);

  // Both return how many bytes were new. The first writer of a byte wins, and anything that does
  // not fit the part is ignored. So is a short chunk in the middle of a gap, once there have been
  // more of those than scattered transactions explain. It will be asked for again.
  uint32_t write(uint32_t offset, ByteView bytes);
  uint32_t write_repair(uint32_t offset, ByteView bytes);
  // Uses the repair symbols, as far as they go. Returns whether that restored anything.
  bool restore();

  // Everything but `unknown` has been written to the buffer by other means.
  void keep_missing_only(const RangeSet& unknown);
  // These bytes were wrong, and so may the repair symbols have been.
  void reopen(Range range);

  bool complete() const { return missing_.empty(); }
  const RangeSet& missing() const { return missing_; }
  PartBuffer& buffer() { return *buffer_; }

 private:
  uint32_t size_;
  std::unique_ptr<PartBuffer> buffer_;
  RangeSet missing_;
  uint32_t short_splits_left_;
  RepairCode code_;
  std::map<uint32_t, RepairCode::Symbol> symbols_;
  bool changed_ = false;  // since the last restore()
};

}  // namespace tessera::transfer
