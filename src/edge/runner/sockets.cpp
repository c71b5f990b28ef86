#include "runner/sockets.h"

#include <sys/eventfd.h>

#include "base/error.h"
#include "base/log.h"
#include "runner/hidden_addresses.h"

namespace tessera::runner {
namespace {

constexpr net::SocketOptions kSocketOptions{.gro = true, .timestamps = true};
constexpr size_t kMaxMessagesPerDrain = 16'384;

// Of IP and UDP.
size_t header_bytes(const wire::Path& path) { return is_ipv4(path.remote) ? 28 : 48; }

std::vector<Descriptor> bind_wildcards() {
  std::vector<Descriptor> sockets;
  std::exception_ptr failure;
  for (const std::string_view text : {"0.0.0.0:0", "[::]:0"}) {
    try {
      sockets.push_back(net::bind_udp(*wire::parse_endpoint(text), kSocketOptions));
    } catch (const InputError&) {
      failure = std::current_exception();
    }
  }
  if (sockets.empty() && failure) std::rethrow_exception(failure);
  return sockets;
}

// A socket that is bound ahead of its address works from the moment when the host has that, as does
// one whose address goes and comes back.
std::vector<Descriptor> bind_all(const std::vector<wire::Endpoint>& addresses) {
  std::vector<wire::Endpoint> absent;
  net::SocketOptions ahead = kSocketOptions;
  ahead.free_bind = true;
  std::vector<Descriptor> sockets;
  for (const wire::Endpoint& address : addresses) {
    try {
      sockets.push_back(net::bind_udp(address, kSocketOptions));
    } catch (const InputError&) {
      absent.push_back(address);
      if (absent.size() == addresses.size()) throw;
      sockets.push_back(net::bind_udp(address, ahead));  // Any other cause throws again.
    }
  }
  for (const wire::Endpoint& address : absent) {
    log_line("this host lacks the address {}; it is used when it comes", to_string(address));
  }
  return sockets;
}

std::vector<Descriptor> with_serving(std::vector<Descriptor> sockets,
                                     const std::optional<wire::Endpoint>& serving) {
  if (!serving) return sockets;
  Descriptor port = net::bind_udp(*serving, kSocketOptions);
  // Relays list a port only at the request of its own address.
  const auto on_its_address = [&](const Descriptor& socket) {
    return host_of(net::local_address(socket.get())) == host_of(*serving);
  };
  if (!is_wildcard(*serving) && std::ranges::none_of(sockets, on_its_address)) {
    wire::Endpoint any_port = *serving;
    any_port.port = 0;
    sockets.push_back(net::bind_udp(any_port, kSocketOptions));
  }
  sockets.push_back(std::move(port));
  return sockets;
}

std::vector<Descriptor> open_udp(const Options& options) {
  if (options.tcp.proxy) return {};
  const std::vector<wire::Endpoint> addresses = addresses_to_bind(options);
  return with_serving(addresses.empty() ? bind_wildcards() : bind_all(addresses), options.serve);
}

std::vector<int> numbers_of(const std::vector<Descriptor>& sockets) {
  std::vector<int> numbers(sockets.size());
  std::ranges::transform(sockets, numbers.begin(), &Descriptor::get);
  return numbers;
}

}  // namespace

Sockets::Sockets(const Options& options)
    : sockets_(open_udp(options)),
      serves_(options.serve.has_value()),
      waker_(checked(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "cannot make an eventfd")),
      outbox_(numbers_of(sockets_)),
      tcp_(options, locals()) {
  for (const Descriptor& socket : sockets_) polled_.push_back({socket.get(), POLLIN});
  polled_.push_back({waker_.get(), POLLIN});
}

std::vector<wire::Endpoint> Sockets::locals() const {
  std::vector<wire::Endpoint> locals(sockets_.size());
  std::ranges::transform(numbers_of(sockets_), locals.begin(), net::local_address);
  return locals;
}

void Sockets::send_train(const wire::Path& path, ByteView train, size_t stride) {
  traffic_.sent_bytes += train.size() + (train.size() + stride - 1) / stride * header_bytes(path);
  if (!tcp_.send_train(path, train, stride)) outbox_.send_train(path, train, stride);
}

void Sockets::wait(Instant deadline) {
  const Instant now = monotonic_now();
  const Duration left = std::max(deadline, now) - now;
  const timespec timeout{left / 1s, (left % 1s).count()};
  polled_.resize(sockets_.size() + 1);
  tcp_.watch(polled_);
  if (ppoll(polled_.data(), polled_.size(), &timeout, nullptr) < 0 && errno != EINTR &&
      errno != ENOMEM) {
    throw_errno("cannot wait for datagrams");
  }
  eventfd_t wakes = 0;
  if (polled_[sockets_.size()].revents != 0) eventfd_read(waker_.get(), &wakes);
}

void Sockets::wake() const noexcept { eventfd_write(waker_.get(), 1); }

void Sockets::drain_into(client::JoinedClient& client) {
  const auto pass_on = [&](const wire::Path& path, ByteView datagram, Instant arrived) {
    traffic_.received_bytes += datagram.size() + header_bytes(path);
    client.receive(path, datagram, arrived);
  };
  tcp_.receive(polled_, pass_on, client);
  for (size_t local = 0; local < sockets_.size(); ++local) {
    const int socket = sockets_[local].get();
    if (serves_ && local + 1 == sockets_.size()) {
      // One batch, so that a flood there delays the client's own datagrams by a moment at most.
      receiver_.receive(socket, static_cast<uint16_t>(local), pass_on);
      return;
    }
    const auto take = [&](const wire::Endpoint& from, ByteView datagram, Instant arrived) {
      pass_on({from, static_cast<uint16_t>(local)}, datagram, arrived);
    };
    for (size_t taken = 0; taken < kMaxMessagesPerDrain; taken += receiver_.batch()) {
      if (receiver_.receive(socket, take) < receiver_.batch()) break;
    }
  }
}

}  // namespace tessera::runner
