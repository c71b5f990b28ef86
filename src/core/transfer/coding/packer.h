// Packs ranges of a block's part into data datagrams, and reads them back. Every sender uses it:
// the fast path, the slow path and a submitting pool. Nothing here allocates.
#pragma once

#include "wire/channel.h"

namespace tessera::transfer {

// Whether a request's ranges are not empty, lie within the part, and are few enough bytes.
bool ranges_fit(std::span<const wire::Range> ranges, size_t part_bytes);

using RequestRanges = decltype(wire::Request::ranges);
// Removes and returns the first ranges, up to so many bytes.
RequestRanges take_front(RequestRanges& ranges, uint32_t bytes);

// The datagrams that Packer makes of these ranges.
uint32_t count_datagrams(std::span<const wire::Range> ranges);

// What a datagram occupies on a port besides its payload: UDP's 8 bytes, IPv4's 20, and Ethernet's
// 38 of header, checksum, preamble and gap. IPv6 takes 20 more.
inline constexpr uint32_t kFramingBytes = 66;
inline uint32_t framing_bytes(const wire::Path& path) {
  return kFramingBytes + (wire::is_ipv4(path.remote) ? 0 : 20);
}
inline size_t datagrams_in(ByteView train, size_t stride) {
  return (train.size() + stride - 1) / stride;
}
inline size_t wire_bytes(const wire::Path& path, ByteView train, size_t stride) {
  return train.size() + datagrams_in(train, stride) * framing_bytes(path);
}
// What a full data datagram occupies, for estimates. A pacer is charged by framing_bytes().
inline constexpr uint32_t kWireBytesPerDatagram = kFramingBytes + wire::kDataBytes;

// The size of a full datagram of data in the channel's direction.
size_t stride_of(const wire::Channel& channel);

using TrainBuffer = std::array<uint8_t, wire::kMaxTrainBytes>;

class Packer {
 public:
  // `part` and `ranges` must outlive the packer. `more` datagrams of the same reply follow these.
  Packer(const wire::DataHeader& header, ByteView part, std::span<const wire::Range> ranges,
         uint32_t more = 0);

  bool done() const { return left_ == 0; }
  uint32_t datagrams_left() const { return left_; }

  // Packs up to `most` datagrams into `buffer`, as the channel's direction requires.
  struct Train {
    ByteView bytes;
    size_t stride = 0;
    uint32_t datagrams = 0;
  };
  Train pack_train(wire::Channel& channel, TrainBuffer& buffer, uint32_t most = UINT32_MAX);
  // Packs and sends one train. Returns how many datagrams it had.
  uint32_t send_train(wire::Channel& channel, TrainBuffer& buffer, uint32_t most = UINT32_MAX);
  // Passes over so many datagrams for a client, and returns their bytes.
  size_t skip(uint32_t datagrams);

 private:
  // Calls `take(offset, size)` for each chunk of the next datagram. Returns the room that is left.
  template <class Take>
  uint32_t take_chunks(Take take);
  void pack_payload(Writer& out, bool pad_last);

  wire::DataHeader header_;
  ByteView part_;
  std::span<const wire::Range> ranges_;
  uint32_t done_in_range_ = 0;
  uint32_t left_;
  uint32_t more_;
};

// Joins what is sent through it into as few trains as can be, for one path. A send costs the
// kernel about as much for one datagram as for fifty.
class TrainJoiner final : public wire::Outbox {
 public:
  TrainJoiner(wire::Outbox& outbox, const wire::Path& path) : outbox_(outbox), path_(path) {}
  TrainJoiner(const TrainJoiner&) = delete;
  ~TrainJoiner() override { flush(); }

  void send_train(const wire::Path& path, ByteView train, size_t stride) override;
  // What it has taken occupies this much of a port.
  size_t wire_bytes() const { return wire_bytes_; }

 private:
  void flush();

  wire::Outbox& outbox_;
  wire::Path path_;
  size_t wire_bytes_ = 0;
  size_t size_ = 0;
  size_t stride_ = 0;
  TrainBuffer buffer_;
};

// Calls `take(offset, bytes)` for each chunk. Returns false if they are malformed.
template <class Take>
bool for_each_chunk(Reader chunks, Take take) {
  while (chunks.rest().size() > wire::kChunkHeaderBytes) {
    const auto offset = chunks.get<uint32_t>();
    const ByteView bytes = chunks.take(chunks.get<uint16_t>());
    if (!chunks.ok()) return false;
    if (bytes.empty()) break;  // The rest is padding.
    take(offset, bytes);
  }
  return true;
}

}  // namespace tessera::transfer
