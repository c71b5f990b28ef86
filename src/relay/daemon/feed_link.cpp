#include "daemon/feed_link.h"

#include <netinet/tcp.h>

#include "base/error.h"
#include "net/tcp.h"

namespace tessera::daemon {
namespace {

using feed::Cipher;

constexpr int kStream = SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC;
// Of a turn: half a millisecond of the cipher's work.
constexpr size_t kTurnBytes = 512 << 10;

void set_option(const Descriptor& socket, int level, int name, int value) {
  setsockopt(socket.get(), level, name, &value, sizeof value);
}

// One byte, with room for a descriptor.
struct Knock {
  uint8_t byte = 0;
  iovec data{&byte, 1};
  alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{.msg_iov = &data,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
};

}  // namespace

std::unique_ptr<FeedLink> FeedLink::knock(int door, Instant now) {
  std::array ends{-1, -1};
  checked(socketpair(AF_UNIX, kStream, 0, ends.data()), "making the feed's sockets");
  auto link = std::make_unique<FeedLink>(Descriptor(ends[0]), std::nullopt, now);
  const Descriptor theirs(ends[1]);
  Knock knock;
  Writer control(knock.control);
  control.put(cmsghdr{CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS});
  control.put(theirs.get());
  if (sendmsg(door, &knock.header, MSG_DONTWAIT) < 0) link->close(std::strerror(errno));
  return link;
}

std::unique_ptr<FeedLink> FeedLink::answer(int door, Instant now) {
  Knock knock;
  if (recvmsg(door, &knock.header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC) < 0) return nullptr;
  const cmsghdr* control = CMSG_FIRSTHDR(&knock.header);
  if (control == nullptr) return nullptr;
  return std::make_unique<FeedLink>(Descriptor(net::control_value<int>(control)), std::nullopt,
                                    now);
}

Descriptor FeedLink::listen(const wire::Endpoint& address) {
  const net::SocketAddress local = net::SocketAddress::of(address);
  Descriptor listener(socket(local.any.sa_family, kStream, 0));
  set_option(listener, SOL_SOCKET, SO_REUSEADDR, 1);
  net::limit_segments(listener.get());
  if (bind(listener.get(), &local.any, local.size()) != 0 ||
      ::listen(listener.get(), SOMAXCONN) != 0) {
    throw InputError("cannot use {} for feed_listen: {}", to_string(address), std::strerror(errno));
  }
  return listener;
}

std::unique_ptr<FeedLink> FeedLink::dial(const wire::Endpoint& address, const wire::Seed& secret,
                                         Instant now) {
  const net::SocketAddress to = net::SocketAddress::of(address);
  auto link = std::make_unique<FeedLink>(Descriptor(socket(to.any.sa_family, kStream, 0)),
                                         Cipher(Cipher::End::front, {secret}), now);
  net::limit_segments(link->socket_.get());
  if (connect(link->socket_.get(), &to.any, to.size()) != 0) link->on_failure();
  return link;
}

std::unique_ptr<FeedLink> FeedLink::accept(int listener, const std::vector<wire::Seed>& secrets,
                                           Instant now) {
  net::SocketAddress from{};
  socklen_t size = sizeof from;
  Descriptor socket(accept4(listener, &from.any, &size, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (socket.get() < 0) return nullptr;
  auto link =
      std::make_unique<FeedLink>(std::move(socket), Cipher(Cipher::End::slow_path, secrets), now);
  link->local = net::local_address(link->socket_.get());
  link->remote = from.endpoint();
  return link;
}

FeedLink::FeedLink(Descriptor socket, std::optional<Cipher> cipher, Instant now)
    : socket_(std::move(socket)), cipher_(std::move(cipher)), heard_(now) {
  if (cipher_) {
    set_option(socket_, IPPROTO_TCP, TCP_NODELAY, 1);
  } else {
    set_option(socket_, SOL_SOCKET, SO_SNDBUF, net::SocketOptions{}.buffer_bytes);
  }
}

pollfd FeedLink::watch() const {
  const bool writes =
      !sealed_.out.empty() || (!line->out.empty() && (!cipher_ || cipher_->seals()));
  return {line->closed ? -1 : socket_.get(), static_cast<short>(POLLIN | (writes ? POLLOUT : 0))};
}

void FeedLink::close(std::string_view why) {
  if (!std::exchange(line->closed, true)) trouble = why;
}

void FeedLink::on_failure() {
  if (errno != EAGAIN && errno != EINTR && errno != EINPROGRESS) close(std::strerror(errno));
}

void FeedLink::read(Instant now) {
  feed::Stream& raw = cipher_ ? sealed_.in : line->in;
  const ssize_t count = recv(socket_.get(), raw.room(kTurnBytes).data(), kTurnBytes, MSG_DONTWAIT);
  if (count < 0) return on_failure();
  if (count == 0 && cipher_ && !proven_secret())
    return close("the other end has closed it at once; check feed_key and the [[front]] key");
  if (count == 0) return close("the other end has closed it");
  raw.add(count);
  heard_ = now;
  const Cipher::Fault fault = cipher_ ? cipher_->open(raw, line->in) : Cipher::Fault::none;
  if (fault != Cipher::Fault::none) close(to_string(fault));
}

void FeedLink::write(Instant now) {
  if (cipher_ && now > heard_ + kPatience) close("the other end does not answer");
  feed::Stream& raw = cipher_ ? sealed_.out : line->out;
  for (size_t sent = 0; sent < kTurnBytes && !line->closed;) {
    if (cipher_ && raw.empty()) cipher_->seal(line->out, raw);
    if (raw.empty()) return;
    const ssize_t count =
        send(socket_.get(), raw.bytes().data(), raw.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    if (count < 0) return on_failure();
    sent += raw.take(count).size();
  }
}

}  // namespace tessera::daemon
