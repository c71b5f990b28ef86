#include "trunk/meeting.h"

#include <fmt/ranges.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <thread>

#include "base/error.h"
#include "net/udp.h"

namespace tessera::trunk {
namespace {

// A connection is tried for so long at a time, and a stranger may take so long to say who it is.
constexpr Duration kAttempt = 2s;
constexpr Duration kRetryGap = 100ms;

// Its layout is the same in every build, so that another build is told from a stranger.
struct Hello {
  static constexpr uint64_t kMagic = 0x6b6e'7572'7474'7373;
  uint64_t magic = kMagic;
  uint64_t part = 0;
  Terms terms;
};

uint64_t digest_of(const Hosts& hosts) {
  std::string text = fmt::format("{}{}", hosts.relay_parts, hosts.client_parts);
  for (uint32_t part = 0; part < hosts.size(); ++part) text += hosts.name(part);
  return std::hash<std::string>()(text);
}

void limit_waits(const Descriptor& socket, Duration most) {
  most = std::max<Duration>(most, kRetryGap);
  const timeval time{most / 1s, most % 1s / 1us};
  for (const int name : {SO_RCVTIMEO, SO_SNDTIMEO})
    checked(setsockopt(socket.get(), SOL_SOCKET, name, &time, sizeof time), "timing a socket");
}

Descriptor tcp_socket(int family) {
  Descriptor made(checked(socket(family, SOCK_STREAM | SOCK_CLOEXEC, 0), "opening a TCP socket"));
  const int on = 1;
  checked(setsockopt(made.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on), "setting up a socket");
  checked(setsockopt(made.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on), "setting up a socket");
  return made;
}

std::vector<net::SocketAddress> look_up(const wire::HostPort& where) {
  const addrinfo wanted{.ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (getaddrinfo(where.host.c_str(), fmt::to_string(where.port).c_str(), &wanted, &found) != 0)
    return {};
  std::vector<net::SocketAddress> addresses;
  for (const addrinfo* each = found; each != nullptr; each = each->ai_next)
    std::memcpy(&addresses.emplace_back(), each->ai_addr, each->ai_addrlen);
  freeaddrinfo(found);
  return addresses;
}

// On every address, since a host's own name often stands for loopback there.
Descriptor listen_as(const wire::HostPort& own) {
  std::vector<net::SocketAddress> addresses = look_up(own);
  if (addresses.empty()) throw InputError("this host's name, {}, has no address", own.host);
  net::SocketAddress& any = addresses.front();
  if (any.any.sa_family == AF_INET) {
    any.v4.sin_addr = {};
  } else {
    any.v6.sin6_addr = {};
  }
  Descriptor socket = tcp_socket(any.any.sa_family);
  const std::string doing = fmt::format("cannot listen on port {}", own.port);
  checked(bind(socket.get(), &any.any, any.size()), doing);
  checked(listen(socket.get(), kMostHosts), doing);
  return socket;
}

class Meeting {
 public:
  Meeting(const Hosts& hosts, uint32_t part, const Terms& terms, Duration patience)
      : hosts_(hosts),
        own_{.part = part, .terms = terms},
        patience_(patience),
        links_(hosts.size()),
        terms_(hosts.size(), terms) {}

  // A connection is made as soon as the other listens, so nobody waits for one who waits.
  std::vector<Descriptor> hold() {
    const Descriptor door = listen_as(hosts_.addresses[own_.part]);
    for (uint32_t lower = 0; lower < own_.part; ++lower) call(lower);
    while (!absent().empty()) admit(door);
    for (uint32_t lower = 0; lower < own_.part; ++lower) hear_answer(lower);
    compare(&Terms::build, "build");
    compare(&Terms::hosts, "file of hosts");
    compare(&Terms::scenario, "scenario");
    compare(&Terms::seed, "seed");
    return std::move(links_);
  }

 private:
  Duration left() const { return deadline_ - monotonic_now(); }

  bool greet(const Descriptor& link) const {
    return send(link.get(), &own_, sizeof own_, MSG_NOSIGNAL) == sizeof own_;
  }
  static std::optional<Hello> hear(const Descriptor& link, Duration patience) {
    limit_waits(link, patience);
    Hello hello;
    const bool whole = recv(link.get(), &hello, sizeof hello, MSG_WAITALL) == sizeof hello;
    return whole && hello.magic == Hello::kMagic ? std::optional(hello) : std::nullopt;
  }

  // With another list of hosts, some may never come, and that is then the reason.
  void note(const Hello& hello) {
    if (hello.terms.hosts != own_.terms.hosts) odd_list_ = hello.part;
    if (hello.part < hosts_.size() && hello.part != own_.part) terms_[hello.part] = hello.terms;
  }
  [[noreturn]] void give_up(const std::string& reason) const {
    if (!odd_list_) throw InputError("{}", reason);
    throw InputError("part {} has another file of hosts than part {}", *odd_list_, own_.part);
  }

  // Returns what went wrong, if anything.
  std::optional<std::string> dial(uint32_t lower) {
    std::string trouble = "its name has no address";
    for (const net::SocketAddress& address : look_up(hosts_.addresses[lower])) {
      Descriptor link = tcp_socket(address.any.sa_family);
      limit_waits(link, kAttempt);
      if (connect(link.get(), &address.any, address.size()) == 0 && greet(link)) {
        links_[lower] = std::move(link);
        return std::nullopt;
      }
      trouble = std::generic_category().message(errno == EINPROGRESS ? ETIMEDOUT : errno);
    }
    return trouble;
  }

  // A part may be started again while the others wait. Until then its old connection is kept, which
  // may hold its answer.
  void dial_again(uint32_t below) {
    for (uint32_t lower = 0; lower < below; ++lower) {
      pollfd ended{links_[lower].get(), POLLRDHUP, 0};
      if (poll(&ended, 1, 0) > 0) dial(lower);
    }
  }

  void call(uint32_t lower) {
    while (const std::optional<std::string> trouble = dial(lower)) {
      if (left() <= 0s) {
        give_up(fmt::format("{} did not come within {} s: {}", hosts_.name(lower), patience_ / 1s,
                            *trouble));
      }
      std::this_thread::sleep_for(kRetryGap);
      dial_again(lower);
    }
  }

  std::vector<std::string> absent() const {
    std::vector<std::string> names;
    for (uint32_t higher = own_.part + 1; higher < hosts_.size(); ++higher) {
      if (links_[higher].get() < 0) names.push_back(hosts_.name(higher));
    }
    return names;
  }

  void admit(const Descriptor& door) {
    pollfd knock{door.get(), POLLIN, 0};
    if (left() <= 0s)
      give_up(
          fmt::format("{} did not come within {} s", fmt::join(absent(), ", "), patience_ / 1s));
    const bool knocks = poll(&knock, 1, kRetryGap / 1ms) > 0;
    dial_again(own_.part);
    if (!knocks) return;
    Descriptor link(accept4(door.get(), nullptr, nullptr, SOCK_CLOEXEC));
    const std::optional<Hello> hello = link.get() >= 0 ? hear(link, kAttempt) : std::nullopt;
    if (!hello || !greet(link)) return;
    note(*hello);
    if (hello->part <= own_.part || hello->part >= hosts_.size()) return;
    links_[hello->part] = std::move(link);
  }

  void hear_answer(uint32_t lower) {
    const std::optional<Hello> hello = hear(links_[lower], left() + kAttempt);
    if (!hello) give_up(fmt::format("{} did not answer, or has given up", hosts_.name(lower)));
    note(*hello);
    if (hello->part != lower)
      give_up(
          fmt::format("the host of {} was started as part {}", hosts_.name(lower), hello->part));
  }

  void compare(uint64_t Terms::* term, std::string_view name) const {
    for (uint32_t part = 1; part < hosts_.size(); ++part) {
      if (terms_[part].*term != terms_[0].*term)
        throw InputError("{} has another {} than part 0", hosts_.name(part), name);
    }
  }

  const Hosts& hosts_;
  Hello own_;
  Duration patience_;
  Instant deadline_ = monotonic_now() + patience_;
  std::vector<Descriptor> links_;
  std::vector<Terms> terms_;  // by part
  std::optional<uint64_t> odd_list_;
};

}  // namespace

std::vector<Descriptor> meet(const Hosts& hosts, uint32_t part, Terms terms, Duration patience) {
  terms.hosts = digest_of(hosts);
  return Meeting(hosts, part, terms, patience).hold();
}

}  // namespace tessera::trunk
