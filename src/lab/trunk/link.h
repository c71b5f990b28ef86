// Frames on one TCP connection between two hosts. None is lost or reordered, so whatever the real
// network does shows as lag, and never as loss that the scenario did not order.
//
// The stream is compressed. That leaves little of the datagrams' heads, and carries only once what
// no host knew beforehand and many clients get: sketches, pages and announcements.
#pragma once

#include <zstd.h>

#include <functional>
#include <memory>
#include <mutex>

#include "base/files.h"

namespace tessera::trunk {

// Its `size` bytes follow. The door says whom they are for.
struct FrameHead {
  uint32_t door = 0;
  uint32_t size = 0;
};
void append_frame(Bytes& frames, uint32_t door, ByteView bytes);
// Calls `take` for each whole frame, and returns how many bytes those have.
using TakeFrame = std::function<void(uint32_t door, ByteView bytes)>;
size_t for_each_frame(ByteView frames, const TakeFrame& take);

class Link {
 public:
  explicit Link(Descriptor socket);

  // Any thread may call these two. The rest is for one.
  void queue(ByteView frames);
  size_t queued() const;

  int descriptor() const { return socket_.get(); }
  // Neither blocks, and both return the bytes that crossed. Only read() tells that the connection
  // has ended, by returning nothing, and only after the last frame.
  size_t write();
  std::optional<size_t> read(const TakeFrame& take);
  // The last write() left something unsent.
  bool is_blocked() const { return !unsent_.empty(); }

 private:
  void compress();

  Descriptor socket_;
  mutable std::mutex mutex_;
  Bytes queued_;
  Bytes taken_;
  Bytes compressed_;
  ByteView unsent_;  // of compressed_
  Bytes received_;   // the start of a frame
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> packer_{ZSTD_createCCtx(), ZSTD_freeCCtx};
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> unpacker_{ZSTD_createDCtx(), ZSTD_freeDCtx};
};

}  // namespace tessera::trunk
