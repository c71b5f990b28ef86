#include "transfer/coding/packer.h"

#include <algorithm>

namespace tessera::transfer {
namespace {

using wire::kChunkHeaderBytes;

constexpr uint32_t kChunkRoom = kChunkHeaderBytes + wire::kPieceBytes;
constexpr size_t kUploadBytes =
    sizeof(wire::Envelope) + wire::kDataHeaderBytes + kChunkRoom + wire::kMacBytes;
static_assert(kUploadBytes <= wire::kMaxDatagram);

}  // namespace

size_t stride_of(const wire::Channel& channel) {
  return channel.to_client ? wire::kDataBytes : kUploadBytes;
}

bool ranges_fit(std::span<const wire::Range> ranges, size_t part_bytes) {
  uint64_t total = 0;
  for (const wire::Range& range : ranges) {
    if (range.begin >= range.end || range.end > part_bytes) return false;
    total += range.size();
  }
  return total > 0 && total <= wire::kMaxRequestBytes;
}

RequestRanges take_front(RequestRanges& ranges, uint32_t bytes) {
  RequestRanges taken;
  auto rest = ranges.begin();
  for (; rest != ranges.end() && rest->size() <= bytes; ++rest) {
    taken.push_back(*rest);
    bytes -= rest->size();
  }
  if (rest != ranges.end() && bytes > 0) {
    taken.push_back({rest->begin, rest->begin + bytes});
    rest->begin += bytes;
  }
  ranges.erase(ranges.begin(), rest);
  return taken;
}

uint32_t count_datagrams(std::span<const wire::Range> ranges) {
  uint32_t datagrams = 0;
  uint32_t room = 0;
  for (const wire::Range& range : ranges) {
    uint32_t size = range.size();
    if (room > kChunkHeaderBytes) {
      const uint32_t taken = std::min<uint32_t>(size, room - kChunkHeaderBytes);
      room -= kChunkHeaderBytes + taken;
      size -= taken;
    }
    if (size == 0) continue;
    const uint32_t pieces = (size + wire::kPieceBytes - 1) / wire::kPieceBytes;
    datagrams += pieces;
    room = pieces * wire::kPieceBytes - size;
  }
  return datagrams;
}

Packer::Packer(const wire::DataHeader& header, ByteView part, std::span<const wire::Range> ranges,
               uint32_t more)
    : header_(header), part_(part), ranges_(ranges), left_(count_datagrams(ranges)), more_(more) {}

template <class Take>
uint32_t Packer::take_chunks(Take take) {
  --left_;
  uint32_t room = kChunkRoom;
  while (!ranges_.empty() && room > kChunkHeaderBytes) {
    const uint32_t offset = ranges_.front().begin + done_in_range_;
    const uint32_t size =
        std::min<uint32_t>(ranges_.front().end - offset, room - kChunkHeaderBytes);
    take(offset, size);
    room -= kChunkHeaderBytes + size;
    done_in_range_ += size;
    if (done_in_range_ == ranges_.front().size()) {
      ranges_ = ranges_.subspan(1);
      done_in_range_ = 0;
    }
  }
  return room;
}

size_t Packer::skip(uint32_t datagrams) {
  assert(datagrams <= left_);
  uint32_t room = 0;
  for (uint32_t i = 0; i < datagrams; ++i) room = take_chunks([](uint32_t, uint32_t) {});
  return size_t{datagrams} * wire::kDataBytes - (left_ + more_ > 0 ? 0 : room);
}

void Packer::pack_payload(Writer& out, bool pad_last) {
  header_.left = static_cast<uint8_t>(std::min<uint32_t>(left_ - 1 + more_, UINT8_MAX));
  wire::encode(out, header_);
  const uint32_t room = take_chunks([&](uint32_t offset, uint32_t size) {
    out.put(offset);
    out.put(static_cast<uint16_t>(size));
    out.write(part_.subspan(offset, size));
  });
  // All but the last of a train's datagrams must have one size.
  if (left_ > 0 || pad_last) out.pad(room);
}

Packer::Train Packer::pack_train(wire::Channel& channel, TrainBuffer& buffer, uint32_t most) {
  Train train{.stride = stride_of(channel)};
  size_t size = 0;
  for (; !done() && train.datagrams < most && size + train.stride <= buffer.size();
       ++train.datagrams) {
    Writer out(ByteSpan(buffer).subspan(size, train.stride));
    if (channel.to_client) {
      out.put(wire::kVersion);
      out.put(wire::Type::data);
      // A relay sends to thousands, and saves sends where it can. An uplink needs the room more.
      pack_payload(out, more_ > 0);
    } else {
      channel.begin(out, wire::Type::upload);
      pack_payload(out, false);
      channel.end(out);
    }
    size += out.written().size();
  }
  train.bytes = ByteView(buffer).first(size);
  return train;
}

uint32_t Packer::send_train(wire::Channel& channel, TrainBuffer& buffer, uint32_t most) {
  const Train train = pack_train(channel, buffer, most);
  if (train.datagrams > 0) channel.outbox->send_train(channel.path, train.bytes, train.stride);
  return train.datagrams;
}

void TrainJoiner::send_train(const wire::Path& /*path*/, ByteView train, size_t stride) {
  wire_bytes_ += transfer::wire_bytes(path_, train, stride);
  if (stride != stride_ || size_ % stride != 0 || size_ + train.size() > buffer_.size()) flush();
  // To copy so much costs more than another send.
  if (size_ == 0 && train.size() > buffer_.size() * 3 / 4)
    return outbox_.send_train(path_, train, stride);
  copy_bytes(train, ByteSpan(buffer_).subspan(size_));
  size_ += train.size();
  stride_ = stride;
}

void TrainJoiner::flush() {
  if (size_ > 0) outbox_.send_train(path_, ByteView(buffer_).first(size_), stride_);
  size_ = 0;
}

}  // namespace tessera::transfer
