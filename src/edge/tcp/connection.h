// A Stream on a connected socket. Nothing here blocks.
#pragma once

#include <poll.h>

#include "base/files.h"
#include "tcp/stream.h"
#include "wire/by_stream.h"

namespace tessera::tcp {

// What a thread is about to wait for. Whoever adds an entry finds the outcome in the same place.
using Polled = std::vector<pollfd>;
using Take = std::function<void(const wire::Path& path, ByteView datagram, Instant arrived)>;

class Connection {
 public:
  static constexpr size_t kReadBytes = 32 << 10;

  Connection(Descriptor socket, const wire::Path& path, Instant now, bool by_proxy = false);

  Stream& stream() { return stream_; }
  const Stream& stream() const { return stream_; }
  // Why it has ended. Empty while it lasts.
  const std::string& failure() const { return failure_; }

  void watch(Polled& polled);
  // Reads kReadBytes at most, if the last wait found any. Returns how many.
  size_t receive(const Polled& polled, Instant now, const Take& take);
  // Call it at least once a second.
  void flush(Instant now);

 private:
  void on_errno();

  Descriptor socket_;
  wire::Path path_;
  Stream stream_;
  size_t watched_at_ = SIZE_MAX;
  bool full_ = false;  // The socket did not take all of the output.
  std::string failure_;
};

}  // namespace tessera::tcp
