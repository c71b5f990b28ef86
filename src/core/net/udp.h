// UDP sockets over IPv4 and IPv6, with batched receiving and sending. Only constructors allocate.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include "base/files.h"
#include "base/time.h"
#include "wire/endpoint.h"

namespace tessera::net {

struct SocketOptions {
  // For each direction. Without CAP_NET_ADMIN, net.core.rmem_max and wmem_max cap it.
  int buffer_bytes = 4 << 20;
  // Trains arrive in one piece. Read such a socket with a Receiver made for trains.
  bool gro = false;
  // Datagrams carry the kernel's time of arrival.
  bool timestamps = false;
  bool reuse_port = false;
  // The host need not have the address yet.
  bool free_bind = false;
  // Otherwise [::] takes IPv4 too.
  bool one_family = false;
};

// Port 0 picks a free port. Throws InputError naming the address.
Descriptor bind_udp(const wire::Endpoint& address, const SocketOptions& options = {});
// Its two steps, of which only the first gains from privileges. A failure of it gives no socket.
Descriptor open_udp(bool ipv4, int buffer_bytes = SocketOptions{}.buffer_bytes);
Descriptor bind_udp(Descriptor socket, const wire::Endpoint& address, const SocketOptions& options);
wire::Endpoint local_address(int socket);
// For Receiver::hop_limit().
void ask_for_hop_limits(int socket);

// The payload of a control message, which need not be aligned for its type.
template <class T>
T control_value(const cmsghdr* control) {
  T value;
  std::memcpy(&value, CMSG_DATA(control), sizeof value);
  return value;
}

// Storage for either family's socket address.
union SocketAddress {
  sockaddr any;
  sockaddr_in v4;
  sockaddr_in6 v6;

  static SocketAddress of(const wire::Endpoint& endpoint);
  wire::Endpoint endpoint() const;
  socklen_t size() const { return any.sa_family == AF_INET ? sizeof v4 : sizeof v6; }
};

// Buffers for reading any number of sockets from one thread.
class Receiver {
 public:
  enum class Unit : uint8_t { datagrams, trains };
  explicit Receiver(Unit unit = Unit::datagrams, size_t batch = 64);

  // Reads one batch without blocking, and calls `take(from, datagram, arrived)` for each datagram.
  // Returns how many messages it read: fewer than batch() means that the socket is drained. An
  // oversized datagram is cut to a length that is still over wire::kMaxDatagram.
  template <class Take>
  size_t receive(int socket, Take&& take) {
    return receive(socket, 0, [&](const wire::Path& path, ByteView datagram, Instant arrived) {
      take(path.remote, datagram, arrived);
    });
  }
  // For a server: calls `take(path, datagram, arrived)`. A reply on that path leaves from the
  // address that was asked, as a stateful firewall requires.
  template <class Take>
  size_t receive(int socket, uint16_t local, Take&& take) {
    const size_t count = read(socket);
    for (size_t i = 0; i < count; ++i) {
      const Message message = message_at(i, local);
      for (ByteView rest = message.bytes; !rest.empty();) {
        const size_t size = std::min(message.stride, rest.size());
        take(message.path, rest.first(size), message.arrived);
        rest = rest.subspan(size);
      }
    }
    return count;
  }
  size_t batch() const { return headers_.size(); }
  // During `take`: what was left of the datagram's TTL, or 0 if the socket does not tell.
  int hop_limit() const { return hop_limit_; }

 private:
  struct Message {
    wire::Path path;
    ByteView bytes;
    size_t stride;
    Instant arrived;
  };
  struct Slot {
    SocketAddress from;
    iovec data;
    alignas(cmsghdr) uint8_t control[CMSG_SPACE(sizeof(timespec)) + 2 * CMSG_SPACE(sizeof(int)) +
                                     CMSG_SPACE(sizeof(in6_pktinfo))];
  };
  size_t read(int socket);
  Message message_at(size_t index, uint16_t local);
  void arm(size_t index);

  Bytes data_;
  std::vector<Slot> slots_;
  std::vector<mmsghdr> headers_;
  Instant read_at_;
  Duration wall_at_read_{};
  int hop_limit_ = 0;
};

// Sends through the socket that Path::local indexes. Trains leave at once, by GSO where the route
// allows it. Single datagrams wait for flush(), a full batch or the next train, so order is kept.
// For one thread at a time.
class UdpOutbox final : public wire::Outbox {
 public:
  enum class WhenFull : uint8_t { drop, wait };
  // The sockets stay the caller's.
  explicit UdpOutbox(std::vector<int> sockets, WhenFull when_full = WhenFull::drop);

  void send_train(const wire::Path& path, ByteView train, size_t stride) override;
  void flush();

  // Sends that the kernel refused: a full buffer, no route, the wrong address family.
  uint64_t failures() const { return failures_; }

 private:
  // What a message header points to.
  struct Addressed {
    SocketAddress to;
    iovec data;
    alignas(
        cmsghdr) uint8_t control[CMSG_SPACE(sizeof(in6_pktinfo)) + CMSG_SPACE(sizeof(uint16_t))];

    msghdr header_for(const wire::Path& path, ByteView bytes);
  };
  struct Slot {
    Addressed addressed;
    std::array<uint8_t, wire::kMaxDatagram> bytes;
  };
  void hold(const wire::Path& path, ByteView datagram);
  void send_segmented(const wire::Path& path, ByteView train, uint16_t stride);

  std::vector<int> sockets_;
  int flags_;
  std::vector<Slot> slots_;
  std::vector<mmsghdr> headers_;
  size_t held_ = 0;
  uint16_t held_local_ = 0;
  uint64_t failures_ = 0;
};

}  // namespace tessera::net
