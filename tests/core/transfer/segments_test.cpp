#include "transfer/coding/segments.h"

#include <gtest/gtest.h>

namespace tessera::transfer {
namespace {

TEST(Segments, EachByteIsInTheSegmentWhoseRangeHoldsIt) {
  for (const uint32_t size : {1U, 7U, 81U, 1000U, 4'000'000U}) {
    for (size_t index = 0; index < wire::kSegments; ++index) {
      const Range range = segment_range(size, index);
      EXPECT_EQ(segments_of(size, range), range.size() > 0 ? segment_bit(index) : 0) << size;
    }
  }
  EXPECT_EQ(segments_of(1600, Range{199, 401}), 0b11110);
}

}  // namespace
}  // namespace tessera::transfer
