// A body's sixteen segments. A relay signs a digest of each, so a client may pass one on before it
// has the rest.
#pragma once

#include <bit>

#include "transfer/coding/range_set.h"

namespace tessera::transfer {

// Bit I stands for segment I.
using Segments = uint16_t;
inline constexpr Segments kAllSegments = 0xffff;
static_assert(wire::kSegments == 16);

constexpr Segments segment_bit(size_t index) { return static_cast<Segments>(1U << index); }

template <class Visit>
void for_each_segment(Segments segments, Visit visit) {
  for (; segments != 0; segments &= segments - 1) visit(std::countr_zero(segments));
}

// The bytes that BlockInfo::digests[index] covers. The last ones of a tiny block are empty.
Range segment_range(uint32_t body_bytes, size_t index);
uint64_t segment_digest(ByteView body, size_t index);
std::array<uint64_t, wire::kSegments> segment_digests(ByteView body);

// The segments that hold any of these bytes, which lie within the body.
Segments segments_of(uint32_t body_bytes, Range range);
Segments segments_of(uint32_t body_bytes, const RangeSet& ranges);

}  // namespace tessera::transfer
