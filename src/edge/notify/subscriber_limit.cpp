#include "notify/subscriber_limit.h"

#include <fcntl.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/un.h>

#include <algorithm>
#include <utility>

#include "base/files.h"
#include "base/time.h"
#include "net/hidden_lines.h"
#include "net/tcp.h"

namespace tessera::notify {
namespace {

constexpr const char* kEventsAddress = "inproc://subscribers";
// A greeting with every topic takes 200 bytes. The library keeps 64 bytes for an
// empty part of 2, so this may hold 64 MiB.
constexpr uint64_t kMostBytes = 2 << 20;
constexpr auto kCountPeriod = 50ms;

// A PONG repeats its PING's context of up to 16 bytes, but not its 2 of time to live. Whatever is
// published is longer.
constexpr uint64_t kLeastPongBytes = 7;
constexpr uint64_t kMostPongBytes = 23;

uint64_t count_bytes(int descriptor, KeptBytes& kept) {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return 0;
  return kept.count(info.tcpi_bytes_received,
                    info.tcpi_bytes_sent - info.tcpi_bytes_retrans + info.tcpi_notsent_bytes);
}

// The port or the path, which a listening socket shares with its connections.
std::string local_name(int descriptor) {
  sockaddr_un address{};
  socklen_t size = sizeof address;
  if (getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &size) != 0) return {};
  // In both IP families, the port follows the family.
  return {address.sun_path,
          address.sun_family == AF_UNIX ? sizeof address.sun_path : sizeof(in_port_t)};
}

}  // namespace

uint64_t KeptBytes::count(uint64_t received, uint64_t written) {
  // The descriptor may be a newer connection's by now.
  if (received < received_) *this = {};
  const uint64_t in = received - std::exchange(received_, received);
  const uint64_t out = written - std::exchange(written_, written);
  const bool is_heartbeat = in == out + 2 && out >= kLeastPongBytes && out <= kMostPongBytes;
  return kept_ += is_heartbeat ? 0 : in;
}

SubscriberLimit::SubscriberLimit(zmq::context_t& context, zmq::socket_t& socket, size_t most)
    : socket_(socket), most_(most), events_(context, zmq::socket_type::pair) {
  constexpr int kEvents =
      ZMQ_EVENT_LISTENING | ZMQ_EVENT_ACCEPTED | ZMQ_EVENT_DISCONNECTED | ZMQ_EVENT_MONITOR_STOPPED;
  if (zmq_socket_monitor(socket_.handle(), kEventsAddress, kEvents) != 0) throw zmq::error_t();
  events_.set(zmq::sockopt::rcvtimeo, static_cast<int>(kCountPeriod.count()));
  events_.connect(kEventsAddress);
  thread_ = std::jthread([this] { watch(); });
}

SubscriberLimit::~SubscriberLimit() { zmq_socket_monitor(socket_.handle(), nullptr, 0); }

void SubscriberLimit::watch() {
  Instant counted = kLongAgo;
  while (true) {
    // Each event has a second part, which names the address.
    std::array<uint8_t, sizeof(uint16_t) + sizeof(int)> part{};
    if (zmq_recv(events_.handle(), part.data(), part.size(), 0) >= 0) {
      TEMP_FAILURE_RETRY(zmq_recv(events_.handle(), nullptr, 0, 0));
      if (!on_event(part)) return;
    }
    if (const Instant now = monotonic_now(); now >= counted + kCountPeriod) {
      counted = now;
      limit_bytes();
    }
  }
}

// False for the last.
bool SubscriberLimit::on_event(ByteView part) {
  Reader in(part);
  const auto event = in.get<uint16_t>();
  const auto descriptor = in.get<int>();
  if (event == ZMQ_EVENT_LISTENING) {
    net::limit_segments_if_public(descriptor);
    const std::scoped_lock lock(mutex_);
    listening_on_ = local_name(descriptor);
  } else if (event == ZMQ_EVENT_DISCONNECTED) {
    std::erase_if(connections_, [&](const auto& each) { return each.descriptor == descriptor; });
  } else if (event == ZMQ_EVENT_ACCEPTED) {
    connections_.push_back({descriptor});
    with_connection(descriptor, [](int held) {
      if (!net::keep_off_hidden_lines(held)) shutdown(held, SHUT_RDWR);
    });
  }
  if (connections_.size() > most_) {
    const auto middle = connections_.begin() + static_cast<ptrdiff_t>(most_ / 2);
    hang_up(middle->descriptor);
    connections_.erase(middle);
  }
  return event != ZMQ_EVENT_MONITOR_STOPPED;
}

void SubscriberLimit::limit_bytes() {
  std::vector<std::pair<uint64_t, int>> senders;
  senders.reserve(connections_.size());
  for (auto& [descriptor, kept] : connections_)
    senders.emplace_back(count_bytes(descriptor, kept), descriptor);
  std::ranges::sort(senders);
  uint64_t total = 0;
  for (const auto& [bytes, descriptor] : senders) {
    total += bytes;
    if (total > kMostBytes) hang_up(descriptor);
  }
}

void SubscriberLimit::hang_up(int descriptor) const {
  with_connection(descriptor, [](int held) { shutdown(held, SHUT_RDWR); });
}

// Events come late, so the library may have closed it, and the number may be another file's by now.
void SubscriberLimit::with_connection(int descriptor, void (*act)(int)) const {
  const Descriptor copy(fcntl(descriptor, F_DUPFD_CLOEXEC, 0));
  const int held = copy.get() >= 0 ? copy.get() : descriptor;
  sockaddr_storage peer{};
  socklen_t size = sizeof peer;
  const bool is_connection = getpeername(held, reinterpret_cast<sockaddr*>(&peer), &size) == 0;
  const std::scoped_lock lock(mutex_);
  if (is_connection && local_name(held) == listening_on_) act(held);
}

}  // namespace tessera::notify
