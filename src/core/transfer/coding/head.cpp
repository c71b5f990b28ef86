#include "transfer/coding/head.h"

#include "transfer/coding/sketch.h"

namespace tessera::transfer {

Bytes make_head(const PreparedBlock& block, const RangeSet& split) {
  const ByteView sketch = block.bytes(wire::Part::sketch);
  const ByteView body = block.bytes(wire::Part::body);
  if (sketch.empty()) return {};
  Bytes head(sketch.begin(), sketch.end());
  uint32_t end = 0;
  for (const Range& run : split.ranges()) {
    append_varint(head, run.begin - std::exchange(end, run.end));
    append_varint(head, run.size());
    if (head.size() + run.size() > body.size() / 2) return {};
    append(head, body.subspan(run.begin, run.size()));
  }
  return head;
}

std::optional<Head> parse_head(const wire::BlockInfo& info, ByteView bytes) {
  Reader in(bytes);
  Head head{in.take(info.sketch_bytes)};
  for (uint64_t end = 0; in.ok() && !in.rest().empty();) {
    const uint64_t offset = end + read_varint(in);
    const ByteView run = in.take(read_varint(in));
    end = offset + run.size();
    if (run.empty() || end > info.body_bytes) return std::nullopt;
    head.runs.push_back({static_cast<uint32_t>(offset), run});
  }
  return in.ok() ? std::optional(std::move(head)) : std::nullopt;
}

}  // namespace tessera::transfer
