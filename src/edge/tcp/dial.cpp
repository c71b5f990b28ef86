#include "tcp/dial.h"

#include <netdb.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <csignal>
#include <mutex>
#include <thread>

#include "base/error.h"
#include "net/udp.h"
#include "tcp/socks5.h"

namespace tessera::tcp {
namespace {

// For each address. The kernel sends its third SYN after 3 s.
constexpr timeval kConnectTime{.tv_sec = 4};
// Tor may need this long to reach an onion service.
constexpr timeval kProxyTime{.tv_sec = 30};

// What a socket's timeouts give.
bool timed_out(int error) { return error == EINPROGRESS || error == EAGAIN; }
std::string cause_of(int error) {
  return std::generic_category().message(timed_out(error) ? ETIMEDOUT : error);
}

Descriptor connect_to(const wire::HostPort& where, std::span<const wire::Endpoint> from) {
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  const std::string port = std::to_string(where.port);
  if (const int error = getaddrinfo(where.host.c_str(), port.c_str(), &hints, &found))
    throw std::runtime_error(gai_strerror(error));
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(found, freeaddrinfo);
  std::string cause = "it has no address of a family that the client is bound to";
  for (; found != nullptr; found = found->ai_next) {
    const auto source = std::ranges::find(from, found->ai_family == AF_INET, wire::is_ipv4);
    if (source == from.end()) continue;
    wire::Endpoint any_port = *source;
    any_port.port = 0;
    const auto local = net::SocketAddress::of(any_port);
    Descriptor socket(::socket(found->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
    const int fd = socket.get();
    if (fd >= 0 && setsockopt(fd, SOL_SOCKET, SO_SNDTIMEO, &kConnectTime, sizeof(timeval)) == 0 &&
        setsockopt(fd, SOL_SOCKET, SO_RCVTIMEO, &kProxyTime, sizeof(timeval)) == 0 &&
        bind(fd, &local.any, local.size()) == 0 &&
        connect(fd, found->ai_addr, found->ai_addrlen) == 0) {
      return socket;
    }
    cause = cause_of(errno);
  }
  throw std::runtime_error(cause);
}

Descriptor connect_by(const Proxy& proxy, const wire::HostPort& server) {
  const auto failure = [&](std::string_view cause) {
    return std::runtime_error(fmt::format("the proxy {}: {}", proxy.address.text(), cause));
  };
  Descriptor socket;
  try {
    const std::array anywhere{wire::parse_endpoint("0.0.0.0").value(), wire::Endpoint{}};
    socket = connect_to(proxy.address, anywhere);
  } catch (const std::runtime_error& error) {
    throw failure(error.what());
  }
  ask_proxy(proxy, server, [&](ByteView request, size_t size) {
    if (send(socket.get(), request.data(), request.size(), MSG_NOSIGNAL) < 0)
      throw failure(cause_of(errno));
    Bytes reply(size);
    const ssize_t got = recv(socket.get(), reply.data(), size, MSG_WAITALL);
    if (got < 0) throw failure(cause_of(errno));
    if (got < std::ssize(reply)) throw failure("it has closed the connection");
    return reply;
  });
  return socket;
}

}  // namespace

struct Dial::Shared {
  const Descriptor ended{eventfd(0, EFD_CLOEXEC)};  // If there is none, the next wake-up will do.
  std::mutex mutex;
  std::optional<Outcome> outcome;

  void end(Outcome result) {
    const std::scoped_lock lock(mutex);
    outcome = std::move(result);
    eventfd_write(ended.get(), 1);
  }
};

Dial::Dial(const wire::HostPort& server, const std::optional<Proxy>& proxy,
           const std::vector<wire::Endpoint>& from)
    : shared_(std::make_shared<Shared>()) {
  const auto work = [shared = shared_, server, proxy, from] {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, nullptr);
    try {
      shared->end({proxy ? connect_by(*proxy, server) : connect_to(server, from)});
    } catch (const std::exception& error) {
      shared->end({.failure = error.what()});
    }
  };
  try {
    std::thread(work).detach();
  } catch (const std::system_error& error) {
    shared_->end({.failure = error.what()});
  }
}

void Dial::watch(Polled& polled) const { polled.push_back({shared_->ended.get(), POLLIN}); }

std::optional<Dial::Outcome> Dial::take_outcome() {
  const std::scoped_lock lock(shared_->mutex);
  return std::exchange(shared_->outcome, std::nullopt);
}

}  // namespace tessera::tcp
