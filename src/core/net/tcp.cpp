#include "net/tcp.h"

#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <system_error>

#include "net/hidden_lines.h"

namespace tessera::net {
namespace {

// TCP is the way of last resort, so this also passes paths that are too narrow for datagrams: an
// MTU of 1,160 with IPv6. Headers then take 8% of a line, and not 6%.
constexpr int kSegmentBytes = 1100;
constexpr Duration kHeadStart = 250ms;

[[noreturn]] void fail(int error) { throw std::system_error(error, std::generic_category()); }

int or_fail(int result) {
  if (result < 0) fail(errno);
  return result;
}

// What has become of a connect() that has ended: 0, or an error.
int outcome_of(int socket, const SocketAddress& remote) {
  int error = 0;
  socklen_t size = sizeof error;
  if (getsockopt(socket, SOL_SOCKET, SO_ERROR, &error, &size) != 0) return errno;
  if (error != 0 || local_address(socket) != remote.endpoint()) return error;
  // With nobody listening, the kernel has given it the very port that it dials. A reset leaves that
  // free at once.
  const linger reset{.l_onoff = 1};
  setsockopt(socket, SOL_SOCKET, SO_LINGER, &reset, sizeof reset);
  return ECONNREFUSED;
}

}  // namespace

bool limit_segments(int socket) {
  return setsockopt(socket, IPPROTO_TCP, TCP_MAXSEG, &kSegmentBytes, sizeof kSegmentBytes) == 0;
}

void limit_segments_if_public(int listener) {
  SocketAddress address{};
  socklen_t size = sizeof address;
  if (getsockname(listener, &address.any, &size) == 0 && address.any.sa_family != AF_UNIX &&
      !is_loopback(address.endpoint()))
    limit_segments(listener);
}

ConnectRace::ConnectRace(std::vector<Ends> ends, Duration patience, Instant deadline)
    : ends_(std::move(ends)),
      patience_(patience),
      deadline_(deadline),
      events_(or_fail(epoll_create1(EPOLL_CLOEXEC))),
      timer_(or_fail(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC))) {
  epoll_event event{.events = EPOLLIN, .data = {.u64 = ends_.size()}};
  or_fail(epoll_ctl(events_.get(), EPOLL_CTL_ADD, timer_.get(), &event));
}

void ConnectRace::begin(const Ends& ends) {
  const SocketAddress& remote = ends.remote;
  const SocketAddress local = SocketAddress::of(ends.local);
  Descriptor socket(::socket(remote.any.sa_family, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  const int fd = socket.get();
  epoll_event event{.events = EPOLLOUT | EPOLLONESHOT, .data = {.u64 = sockets_.size()}};
  // Small segments would cost a node on this host a millisecond for each block.
  const bool begun = fd >= 0 && (is_loopback(remote.endpoint()) || limit_segments(fd)) &&
                     keep_off_hidden_lines(fd, ends.local, remote.endpoint()) &&
                     (is_wildcard(ends.local) || bind(fd, &local.any, local.size()) == 0) &&
                     (connect(fd, &remote.any, remote.size()) == 0 || errno == EINPROGRESS) &&
                     epoll_ctl(events_.get(), EPOLL_CTL_ADD, fd, &event) == 0;
  if (!begun) error_ = errno;
  sockets_.push_back(begun ? std::move(socket) : Descriptor());
}

std::optional<ConnectRace::Winner> ConnectRace::take_winner() {
  std::vector<epoll_event> ready(sockets_.size() + 1);
  const int count = epoll_wait(events_.get(), ready.data(), static_cast<int>(ready.size()), 0);
  ready.resize(std::max(0, count));
  for (const epoll_event& event : ready) {
    const uint64_t index = event.data.u64;
    if (index == ends_.size()) continue;  // the timer
    Descriptor socket = std::move(sockets_[index]);
    error_ = outcome_of(socket.get(), ends_[index].remote);
    if (error_ == 0) return Winner{std::move(socket), index};
  }
  return std::nullopt;
}

std::optional<ConnectRace::Winner> ConnectRace::advance() {
  for (;;) {
    if (std::optional<Winner> winner = take_winner()) return winner;
    const Instant now = monotonic_now();
    if (now >= deadline_) fail(ETIMEDOUT);
    const bool waits =
        std::ranges::any_of(sockets_, [](const Descriptor& each) { return each.get() >= 0; });
    if (waits && now < due_) {
      const Duration left = std::min(due_, deadline_) - now;
      const itimerspec when{.it_value = {left / 1s, (left % 1s).count()}};
      or_fail(timerfd_settime(timer_.get(), 0, &when, nullptr));
      return std::nullopt;
    }
    if (sockets_.size() == ends_.size()) fail(waits ? ETIMEDOUT : error_);
    begin(ends_[sockets_.size()]);
    due_ = now + (sockets_.size() < ends_.size() ? kHeadStart : patience_);
  }
}

}  // namespace tessera::net
