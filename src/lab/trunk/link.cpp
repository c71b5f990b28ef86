#include "trunk/link.h"

#include <sys/socket.h>

#include "base/error.h"

namespace tessera::trunk {
namespace {

// The stream remembers 4 MB, which is several pages and sketches, and finds them at the quickest
// level that still codes the heads' bytes by their frequency.
constexpr int kLevel = 1;
constexpr int kWindowLog = 22;
constexpr int kHashLog = 17;
constexpr size_t kReadBytes = 256 << 10;

}  // namespace

void append_frame(Bytes& frames, uint32_t door, ByteView bytes) {
  append_plain(frames, FrameHead{door, static_cast<uint32_t>(bytes.size())});
  append(frames, bytes);
}

size_t for_each_frame(ByteView frames, const TakeFrame& take) {
  for (Reader in(frames);;) {
    const size_t done = frames.size() - in.rest().size();
    const auto head = in.get<FrameHead>();
    const ByteView bytes = in.take(head.size);
    if (!in.ok()) return done;
    take(head.door, bytes);
  }
}

Link::Link(Descriptor socket) : socket_(std::move(socket)) {
  ZSTD_CCtx_setParameter(packer_.get(), ZSTD_c_compressionLevel, kLevel);
  ZSTD_CCtx_setParameter(packer_.get(), ZSTD_c_windowLog, kWindowLog);
  ZSTD_CCtx_setParameter(packer_.get(), ZSTD_c_hashLog, kHashLog);
}

void Link::queue(ByteView frames) {
  const std::scoped_lock lock(mutex_);
  append(queued_, frames);
}

size_t Link::queued() const {
  const std::scoped_lock lock(mutex_);
  return queued_.size();
}

void Link::compress() {
  taken_.clear();
  {
    const std::scoped_lock lock(mutex_);
    taken_.swap(queued_);
  }
  if (taken_.empty()) return;
  ZSTD_inBuffer in{taken_.data(), taken_.size(), 0};
  ZSTD_outBuffer out{};
  for (size_t left = ZSTD_compressBound(in.size); left > 0;) {
    if (ZSTD_isError(left) != 0) throw InputError("compressing: {}", ZSTD_getErrorName(left));
    compressed_.resize(std::max(compressed_.size(), out.pos + left));
    out = {compressed_.data(), compressed_.size(), out.pos};
    left = ZSTD_compressStream2(packer_.get(), &out, &in, ZSTD_e_flush);
  }
  unsent_ = ByteView(compressed_).first(out.pos);
}

size_t Link::write() {
  if (unsent_.empty()) compress();
  if (unsent_.empty()) return 0;
  const size_t sent = std::max<ssize_t>(
      0, send(socket_.get(), unsent_.data(), unsent_.size(), MSG_DONTWAIT | MSG_NOSIGNAL));
  unsent_ = unsent_.subspan(sent);
  return sent;
}

std::optional<size_t> Link::read(const TakeFrame& take) {
  thread_local Bytes packed(kReadBytes);
  thread_local Bytes plain(kReadBytes);
  const ssize_t size = recv(socket_.get(), packed.data(), packed.size(), MSG_DONTWAIT);
  if (size < 0 && (errno == EAGAIN || errno == EINTR)) return 0;
  if (size <= 0) return std::nullopt;
  ZSTD_inBuffer in{packed.data(), static_cast<size_t>(size), 0};
  for (bool full = false; full || in.pos < in.size;) {
    ZSTD_outBuffer out{plain.data(), plain.size(), 0};
    if (ZSTD_isError(ZSTD_decompressStream(unpacker_.get(), &out, &in)) != 0) return std::nullopt;
    full = out.pos == out.size;
    append(received_, ByteView(plain).first(out.pos));
    const auto done = static_cast<ptrdiff_t>(for_each_frame(received_, take));
    received_.erase(received_.begin(), received_.begin() + done);
  }
  return size;
}

}  // namespace tessera::trunk
