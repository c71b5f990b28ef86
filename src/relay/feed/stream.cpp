#include "feed/stream.h"

namespace tessera::feed {

ByteView Stream::take(size_t count) {
  const ByteView taken = bytes().first(count);
  begin_ += count;
  return taken;
}

ByteSpan Stream::room(size_t most) {
  if (empty()) begin_ = end_ = 0;
  if (end_ + most > capacity_) {
    capacity_ = std::max(capacity_, 2 * size() + most);
    auto larger = std::make_unique_for_overwrite<uint8_t[]>(capacity_);
    copy_bytes(bytes(), {larger.get(), capacity_});
    memory_ = std::move(larger);
    end_ -= std::exchange(begin_, 0);
  }
  return {memory_.get() + end_, most};
}

void Stream::append(ByteView more) {
  copy_bytes(more, room(more.size()));
  add(more.size());
}

std::optional<Frame> Stream::take_frame() {
  Reader in(bytes());
  const auto kind = in.get<Kind>();
  const ByteView payload = in.take(in.get<uint32_t>());
  if (!in.ok()) return std::nullopt;
  take(kHeadBytes + payload.size());
  return Frame{kind, payload};
}

}  // namespace tessera::feed
