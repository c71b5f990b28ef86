#include "transfer/coding/partial_part.h"

namespace tessera::transfer {
namespace {

// Each gap costs time at every later chunk. Longer chunks can leave one for so many bytes of the
// part, and shorter ones may leave half as many again: 12,000 in all for 4 MB.
constexpr uint32_t kShortBytes = 512;

}  // namespace

PartialPart::PartialPart(Assembler& assembler, const wire::BlockInfo& info, wire::Part part)
    : size_(part == wire::Part::body ? info.body_bytes : info.sketch_bytes),
      buffer_(assembler.make_buffer(info, part)),
      missing_({0, size_}),
      short_splits_left_(size_ / (2 * kShortBytes) + 64),
      code_(size_) {}

PartialPart::PartialPart(uint32_t size)
    : size_(size), buffer_(make_own_buffer(size)), missing_({0, size}), code_(size) {}

uint32_t PartialPart::write(uint32_t offset, ByteView bytes) {
  if (offset > size_ || bytes.size() > size_ - offset) return 0;
  const Range range{offset, offset + static_cast<uint32_t>(bytes.size())};
  if (range.size() < kShortBytes && missing_.surrounds(range)) {
    if (short_splits_left_ == 0) return 0;
    --short_splits_left_;
  }
  const uint32_t missing_before = missing_.bytes();
  missing_.for_each_within(range, [&](Range gap) {
    buffer_->write(gap.begin, bytes.subspan(gap.begin - offset, gap.size()));
  });
  missing_.remove(range);
  changed_ = true;
  return missing_before - missing_.bytes();
}

uint32_t PartialPart::write_repair(uint32_t offset, ByteView bytes) {
  const uint32_t index = offset / wire::kPieceBytes;
  if (complete() || offset % wire::kPieceBytes != 0 || bytes.size() != wire::kPieceBytes ||
      index >= code_.max_symbols() || symbols_.contains(index)) {
    return 0;
  }
  copy_bytes(bytes, symbols_[index]);
  changed_ = true;
  return wire::kPieceBytes;
}

bool PartialPart::restore() {
  if (!std::exchange(changed_, false) || symbols_.empty() || complete()) return false;
  const uint32_t missing_before = missing_.bytes();
  code_.restore(symbols_, *buffer_, missing_);
  return missing_.bytes() != missing_before;
}

void PartialPart::keep_missing_only(const RangeSet& unknown) {
  RangeSet still_missing;
  for (const Range& range : unknown.ranges()) {
    missing_.for_each_within(range, [&](Range gap) { still_missing.add(gap); });
  }
  missing_ = std::move(still_missing);
  changed_ = true;
}

void PartialPart::reopen(Range range) {
  missing_.add(range);
  symbols_.clear();
}

}  // namespace tessera::transfer
