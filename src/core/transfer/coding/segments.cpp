#include "transfer/coding/segments.h"

#include "wire/networks.h"

namespace tessera::transfer {

// Within its network, an IPv4 host is told by its last byte, and an IPv6 one by its /64.
Range segment_range(uint32_t body_bytes, size_t index) {
  const auto edge = [&](size_t i) {
    return static_cast<uint32_t>(body_bytes * i / wire::kSegments);
  };
  return {edge(index), edge(index + 1)};
}

uint64_t segment_digest(ByteView body, size_t index) {
  const Range range = segment_range(static_cast<uint32_t>(body.size()), index);
  return Reader(ledger::sha256(body.subspan(range.begin, range.size())).bytes).get<uint64_t>();
}

Segments segments_of(uint32_t body_bytes, Range range) {
  if (range.begin >= range.end) return 0;
  const auto index_of = [&](uint64_t offset) {
    return ((offset + 1) * wire::kSegments - 1) / body_bytes;
  };
  return static_cast<Segments>((2U << index_of(range.end - 1)) - (1U << index_of(range.begin)));
}

Segments segments_of(uint32_t body_bytes, const RangeSet& ranges) {
  Segments segments = 0;
  for (const Range& range : ranges.ranges()) segments |= segments_of(body_bytes, range);
  return segments;
}

}  // namespace tessera::transfer
