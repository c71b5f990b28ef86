#include "tcp/port.h"

#include <netinet/tcp.h>

#include "base/error.h"
#include "net/tcp.h"

namespace tessera::tcp {
namespace {

// While the host has no descriptor to spare, the port stays ready, and must not keep the thread
// busy.
constexpr Duration kRestAfterError = 100ms;
constexpr size_t kMostAcceptedAtOnce = 16;
constexpr size_t kMostReadAtOnce = 4 * Connection::kReadBytes;

Descriptor listen_on(const wire::Endpoint& address) {
  const auto where = net::SocketAddress::of(address);
  Descriptor socket(::socket(where.any.sa_family, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  const auto set = [&](int level, int name, int value) {
    return setsockopt(socket.get(), level, name, &value, sizeof value) == 0;
  };
  // Connections inherit these. An idle one whose client has gone frees its place after 20 s.
  const auto keep_alive = [&] {
    return set(SOL_SOCKET, SO_KEEPALIVE, 1) && set(IPPROTO_TCP, TCP_KEEPIDLE, 10) &&
           set(IPPROTO_TCP, TCP_KEEPINTVL, 1) && set(IPPROTO_TCP, TCP_KEEPCNT, 10);
  };
  if (socket.get() < 0 || !set(SOL_SOCKET, SO_REUSEADDR, 1) || !keep_alive() ||
      !net::limit_segments(socket.get()) ||
      (!is_ipv4(address) && !set(IPPROTO_IPV6, IPV6_V6ONLY, 0)) ||
      bind(socket.get(), &where.any, where.size()) != 0 || listen(socket.get(), SOMAXCONN) != 0) {
    const std::string cause = std::generic_category().message(errno);
    throw InputError("cannot listen for TCP on {}: {}", to_string(address), cause);
  }
  return socket;
}

}  // namespace

Port::Port(const wire::Endpoint& address, uint16_t local, size_t places)
    : socket_(listen_on(address)), local_(local), clients_(places) {}

wire::Endpoint Port::address() const { return net::local_address(socket_.get()); }

void Port::watch(Polled& polled, Instant now) {
  watched_at_ = polled.size();
  polled.push_back({now < accepts_at_ ? -1 : socket_.get(), POLLIN});
  for (const Client& client : clients_) client.connection->watch(polled);
}

void Port::accept_waiting(Instant now) {
  for (size_t count = 0; count < kMostAcceptedAtOnce; ++count) {
    net::SocketAddress from{};
    socklen_t size = sizeof from;
    Descriptor socket(accept4(socket_.get(), &from.any, &size, SOCK_CLOEXEC));
    if (socket.get() < 0) {
      if (errno != EAGAIN) accepts_at_ = now + kRestAfterError;
      return;
    }
    const wire::Path path{from.endpoint(), local_, wire::kByStream};
    // The same port may connect to another of this host's addresses, and replies name only that
    // port.
    clients_.remove_if([&](const Client& client) { return client.channel.path == path; });
    if (clients_.full() && !clients_.displace_for(network_of(path.remote))) continue;
    clients_.add({{.path = path}, std::make_unique<Connection>(std::move(socket), path, now)});
  }
}

void Port::receive(const Polled& polled, Instant now, const Take& take) {
  size_t read = 0;
  for (size_t left = clients_.size(); left > 0 && read < kMostReadAtOnce; --left) {
    turn_ = (turn_ + 1) % clients_.size();
    read += std::span(clients_)[turn_].connection->receive(polled, now, take);
  }
  remove_failed();
  if (watched_at_ < polled.size() && polled[watched_at_].revents != 0) accept_waiting(now);
}

void Port::remove_failed() {
  clients_.remove_if([](const Client& client) { return !client.connection->failure().empty(); });
}

void Port::send_train(const wire::Path& path, ByteView train, size_t stride) {
  for (const Client& client : clients_) {
    if (client.channel.path.remote == path.remote)
      return client.connection->stream().send_train(train, stride,
                                                    path.source == wire::kByStreamLast);
  }
}

void Port::flush(Instant now) {
  size_t waiting = 0;
  for (const Client& client : clients_) {
    client.connection->flush(now);
    waiting += client.connection->stream().bulk_bytes();
  }
  const auto backlog = [&](const Client& each) { return each.connection->stream().backlog(now); };
  while (waiting > kMostBulkBytes) {
    Stream& slowest = std::ranges::max_element(clients_, {}, backlog)->connection->stream();
    waiting -= slowest.bulk_bytes();
    slowest.drop_bulk();
  }
  remove_failed();
}

}  // namespace tessera::tcp
