#include "transfer/coding/segments.h"

#include "ledger/hash_batch.h"

namespace tessera::transfer {
namespace {

ByteView segment(ByteView body, size_t index) {
  const Range range = segment_range(static_cast<uint32_t>(body.size()), index);
  return body.subspan(range.begin, range.size());
}

uint64_t digest_of(const ledger::Hash& hash) { return Reader(hash.bytes).get<uint64_t>(); }

}  // namespace

Range segment_range(uint32_t body_bytes, size_t index) {
  const auto edge = [&](size_t i) {
    return static_cast<uint32_t>(body_bytes * i / wire::kSegments);
  };
  return {edge(index), edge(index + 1)};
}

uint64_t segment_digest(ByteView body, size_t index) {
  return digest_of(ledger::sha256(segment(body, index)));
}

std::array<uint64_t, wire::kSegments> segment_digests(ByteView body) {
  std::array<ByteView, wire::kSegments> segments;
  for (size_t i = 0; i < segments.size(); ++i) segments[i] = segment(body, i);
  std::array<ledger::Hash, wire::kSegments> hashes;
  ledger::sha256_each(segments, hashes);
  std::array<uint64_t, wire::kSegments> digests{};
  std::ranges::transform(hashes, digests.begin(), digest_of);
  return digests;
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
