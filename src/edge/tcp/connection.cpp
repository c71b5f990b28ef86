#include "tcp/connection.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

namespace tessera::tcp {

Connection::Connection(Descriptor socket, const wire::Path& path, Instant now, bool by_proxy)
    : socket_(std::move(socket)), path_(path), stream_(now, by_proxy) {
  // What waits in the kernel cannot be overtaken.
  constexpr int kMostUnsentBytes = 32 << 10;
  for (const auto& [name, value] : {std::pair{TCP_NODELAY, 1},
                                    {TCP_NOTSENT_LOWAT, kMostUnsentBytes},
                                    {TCP_THIN_LINEAR_TIMEOUTS, 1}}) {
    if (setsockopt(socket_.get(), IPPROTO_TCP, name, &value, sizeof value) != 0) on_errno();
  }
  // Under heavy loss a connection spends its time in timeouts. Linux knows this from 6.15 on.
  constexpr int kTcpRtoMinUs = 45;
  constexpr int kLeastTimeoutUs = 20'000;
  setsockopt(socket_.get(), IPPROTO_TCP, kTcpRtoMinUs, &kLeastTimeoutUs, sizeof(int));
}

void Connection::on_errno() {
  if (errno != EAGAIN && errno != EINTR) failure_ = std::generic_category().message(errno);
}

void Connection::watch(Polled& polled) {
  watched_at_ = polled.size();
  polled.push_back({socket_.get(), static_cast<short>(full_ ? POLLIN | POLLOUT : POLLIN)});
}

size_t Connection::receive(const Polled& polled, Instant now, const Take& take) {
  if (!failure_.empty() || watched_at_ >= polled.size() || polled[watched_at_].revents == 0)
    return 0;
  std::array<uint8_t, kReadBytes> buffer;
  const ssize_t size = recv(socket_.get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
  if (size == 0) failure_ = "it has closed the connection";
  if (size < 0) on_errno();
  if (size <= 0) return 0;
  const auto pass_on = [&](ByteView datagram) { take(path_, datagram, now); };
  if (!stream_.receive(ByteView(buffer).first(size), now, pass_on))
    failure_ = "it does not speak Tessera's protocol";
  return size;
}

void Connection::flush(Instant now) {
  if (!stream_.is_alive(now)) failure_ = "it does not answer";
  for (full_ = false; !full_ && failure_.empty();) {
    const ByteView output = stream_.output(now);
    if (output.empty()) return;
    const ssize_t size =
        send(socket_.get(), output.data(), output.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    size < 0 ? on_errno() : stream_.on_written(size);
    full_ = size < std::ssize(output);
  }
}

}  // namespace tessera::tcp
