#include "transfer/coding/segments.h"

#include "wire/networks.h"

namespace tessera::transfer {

// Within its network, an IPv4 host is told by its last byte, and an IPv6 one by its /64.
size_t stripe_of(const wire::Endpoint& address) {
  const uint8_t host = address.address[wire::is_ipv4(address) ? 15 : 7];
  return (wire::SipHash({}).add(wire::network_of(address)).finish(8) + host) % kStripes;
}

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

std::vector<Range> take_from_segments(RangeSet& from, uint32_t body_bytes, Segments allowed,
                                      uint32_t bytes) {
  if (allowed == kAllSegments) return from.take_front(bytes, wire::Request::kMaxRanges);
  std::vector<Range> taken;
  for (size_t index = 0; index < wire::kSegments && bytes > 0; ++index) {
    if ((allowed & segment_bit(index)) == 0) continue;
    from.for_each_within(segment_range(body_bytes, index), [&](Range range) {
      range.end = range.begin + std::min(range.size(), bytes);
      if (!taken.empty() && taken.back().end == range.begin) {
        taken.back().end = range.end;
      } else if (bytes > 0 && taken.size() < wire::Request::kMaxRanges) {
        taken.push_back(range);
      } else {
        return;
      }
      bytes -= range.size();
    });
  }
  for (const Range& range : taken) from.remove(range);
  return taken;
}

}  // namespace tessera::transfer
