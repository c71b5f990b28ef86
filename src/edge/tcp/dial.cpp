#include "tcp/dial.h"

#include <fcntl.h>
#include <netdb.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <mutex>
#include <thread>

#include "base/error.h"
#include "net/tcp.h"
#include "tcp/socks5.h"

namespace tessera::tcp {
namespace {

// For the last pair of addresses. The kernel sends its third SYN after 3 s.
constexpr Duration kConnectTime = 4s;
// Tor may need this long to reach an onion service.
constexpr timeval kProxyTime{.tv_sec = 30};

// A socket's timeouts give EAGAIN.
std::string cause_of(int error) {
  return std::generic_category().message(error == EAGAIN ? ETIMEDOUT : error);
}

using Wanted = std::weak_ptr<const void>;
constexpr Duration kLongestWait = 50ms;

using Ends = net::ConnectRace::Ends;

std::vector<Ends> ends_for(const wire::HostPort& where, std::span<const wire::Endpoint> from) {
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  const std::string port = std::to_string(where.port);
  if (const int error = getaddrinfo(where.host.c_str(), port.c_str(), &hints, &found))
    throw std::runtime_error(gai_strerror(error));
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(found, freeaddrinfo);
  std::vector<Ends> all;
  for (; found != nullptr; found = found->ai_next) {
    net::SocketAddress remote{};
    std::memcpy(&remote, found->ai_addr, found->ai_addrlen);
    for (wire::Endpoint local : from) {
      local.port = 0;
      if (is_ipv4(local) == is_ipv4(remote.endpoint())) all.push_back({remote, local});
    }
  }
  if (all.empty())
    throw std::runtime_error("it has no address of a family that the client is bound to");
  return all;
}

Descriptor connect_to(const wire::HostPort& where, std::span<const wire::Endpoint> from,
                      size_t turn, const Wanted& wanted) {
  std::vector<Ends> all = ends_for(where, from);
  std::ranges::rotate(all, std::next(all.begin(), static_cast<ptrdiff_t>(turn % all.size())));
  net::ConnectRace race(std::move(all), kConnectTime);
  while (!wanted.expired()) {
    if (auto winner = race.advance()) return std::move(winner->socket);
    pollfd news{race.descriptor(), POLLIN};
    poll(&news, 1, kLongestWait / 1ms);
  }
  throw std::runtime_error(cause_of(ECANCELED));
}

Descriptor connect_by(const Proxy& proxy, const wire::HostPort& server, const Wanted& wanted) {
  const auto failure = [&](std::string_view cause) {
    return std::runtime_error(fmt::format("the proxy {}: {}", proxy.address.text(), cause));
  };
  Descriptor socket;
  try {
    const std::array anywhere{wire::parse_endpoint("0.0.0.0").value(), wire::Endpoint{}};
    socket = connect_to(proxy.address, anywhere, 0, wanted);
  } catch (const std::runtime_error& error) {
    throw failure(error.what());
  }
  if (fcntl(socket.get(), F_SETFL, 0) != 0 ||
      setsockopt(socket.get(), SOL_SOCKET, SO_RCVTIMEO, &kProxyTime, sizeof(timeval)) != 0)
    throw failure(cause_of(errno));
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
           const std::vector<wire::Endpoint>& from, size_t turn)
    : shared_(std::make_shared<Shared>()) {
  const auto work = [shared = shared_, server, proxy, from, turn, wanted = Wanted(wanted_)] {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, nullptr);
    try {
      Descriptor socket =
          proxy ? connect_by(*proxy, server, wanted) : connect_to(server, from, turn, wanted);
      const wire::Endpoint local = net::local_address(socket.get());
      shared->end({std::move(socket), local});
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
