#include "net/udp.h"

#include <netinet/udp.h>

#include <bit>
#include <cerrno>
#include <system_error>

#include "base/error.h"

namespace tessera::net {
namespace {

constexpr size_t kMappedPrefixBytes = 12;
constexpr size_t kDatagramSlotBytes = 1280;
constexpr size_t kTrainSlotBytes = 65'536;
constexpr size_t kSendBatch = 64;
// UDP_MAX_SEGMENTS in Linux before 6.9.
constexpr size_t kMaxSegments = 64;
// Arrival times come on the wall clock. A greater age is taken for a step of that clock.
constexpr Duration kLongestAge = 30s;

static_assert(kDatagramSlotBytes > wire::kMaxDatagram);

void set_option(int socket, int level, int name, int value) {
  checked(setsockopt(socket, level, name, &value, sizeof value), "setting a UDP socket option");
}

void set_buffer(int socket, int beyond_limit, int within_limit, int bytes) {
  if (setsockopt(socket, SOL_SOCKET, beyond_limit, &bytes, sizeof bytes) != 0) {
    set_option(socket, SOL_SOCKET, within_limit, bytes);
  }
}

template <class T>
void add_control(msghdr& header, int level, int type, const T& value) {
  const cmsghdr control{.cmsg_len = CMSG_LEN(sizeof value), .cmsg_level = level, .cmsg_type = type};
  uint8_t* end = static_cast<uint8_t*>(header.msg_control) + header.msg_controllen;
  std::memset(end, 0, CMSG_SPACE(sizeof value));
  std::memcpy(end, &control, sizeof control);
  std::memcpy(end + CMSG_LEN(0), &value, sizeof value);
  header.msg_controllen += CMSG_SPACE(sizeof value);
}

// A route refuses GSO if it goes through IPsec, or its device computes no checksums or has a small
// MTU. Some sandboxes lack it altogether.
bool refuses_segments(int error) {
  return error == EIO || error == EINVAL || error == EMSGSIZE || error == ENOPROTOOPT ||
         error == EOPNOTSUPP;
}

// Any other error is news of the network or the kernel, which is told once and leaves the socket
// as it was.
bool is_misuse(int error) {
  return error == EBADF || error == ENOTSOCK || error == EFAULT || error == EINVAL;
}

}  // namespace

SocketAddress SocketAddress::of(const wire::Endpoint& endpoint) {
  SocketAddress address{};
  if (wire::is_ipv4(endpoint)) {
    address.v4 = {.sin_family = AF_INET, .sin_port = htons(endpoint.port)};
    std::memcpy(&address.v4.sin_addr, endpoint.address + kMappedPrefixBytes, sizeof(in_addr));
  } else {
    address.v6 = {.sin6_family = AF_INET6, .sin6_port = htons(endpoint.port)};
    std::memcpy(&address.v6.sin6_addr, endpoint.address, sizeof(in6_addr));
  }
  return address;
}

wire::Endpoint SocketAddress::endpoint() const {
  wire::Endpoint endpoint{};
  if (any.sa_family == AF_INET) {
    std::memset(endpoint.address + kMappedPrefixBytes - 2, 0xff, 2);
    std::memcpy(endpoint.address + kMappedPrefixBytes, &v4.sin_addr, sizeof(in_addr));
    endpoint.port = ntohs(v4.sin_port);
  } else {
    std::memcpy(endpoint.address, &v6.sin6_addr, sizeof(in6_addr));
    endpoint.port = ntohs(v6.sin6_port);
  }
  return endpoint;
}

Descriptor open_udp(bool ipv4, int buffer_bytes) {
  Descriptor socket(::socket(ipv4 ? AF_INET : AF_INET6, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (socket.get() < 0) return socket;
  set_buffer(socket.get(), SO_RCVBUFFORCE, SO_RCVBUF, buffer_bytes);
  set_buffer(socket.get(), SO_SNDBUFFORCE, SO_SNDBUF, buffer_bytes);
  return socket;
}

Descriptor bind_udp(const wire::Endpoint& address, const SocketOptions& options) {
  return bind_udp(open_udp(is_ipv4(address), options.buffer_bytes), address, options);
}

Descriptor bind_udp(Descriptor socket, const wire::Endpoint& address,
                    const SocketOptions& options) {
  const auto refuse = [&] {
    const std::string cause = std::generic_category().message(errno);
    return InputError("cannot bind UDP address {}: {}", wire::to_string(address), cause);
  };
  const SocketAddress local = SocketAddress::of(address);
  const int fd = socket.get();
  if (fd < 0) throw refuse();
  if (local.any.sa_family == AF_INET6)
    set_option(fd, IPPROTO_IPV6, IPV6_V6ONLY, options.one_family);
  // A server learns which of its addresses was asked.
  if (wire::is_wildcard(address) && address.port != 0) {
    if (wire::is_ipv4(address))
      set_option(fd, IPPROTO_IP, IP_PKTINFO, 1);
    else
      set_option(fd, IPPROTO_IPV6, IPV6_RECVPKTINFO, 1);
  }
  // No datagram needs fragmenting. So a forged ICMP message cannot shrink a path's MTU below a
  // train's stride, and none needs an IP id from the table that all cores share.
  set_option(fd, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE);
  // Where it is refused, datagrams come one by one.
  if (const int on = 1; options.gro) setsockopt(fd, SOL_UDP, UDP_GRO, &on, sizeof on);
  // Where this is refused, as under QEMU, a datagram has the time at which it is read.
  if (const int on = 1; options.timestamps)
    setsockopt(fd, SOL_SOCKET, SO_TIMESTAMPNS, &on, sizeof on);
  if (options.reuse_port) set_option(fd, SOL_SOCKET, SO_REUSEPORT, 1);
  if (options.free_bind) set_option(fd, IPPROTO_IP, IP_FREEBIND, 1);
  if (bind(fd, &local.any, local.size()) != 0) throw refuse();
  return socket;
}

wire::Endpoint local_address(int socket) {
  SocketAddress address{};
  socklen_t size = sizeof address;
  checked(getsockname(socket, &address.any, &size), "reading a socket's address");
  return address.endpoint();
}

void ask_for_hop_limits(int socket) {
  set_option(socket, IPPROTO_IP, IP_RECVTTL, 1);  // [::] may take IPv4 too.
  if (!wire::is_ipv4(local_address(socket))) set_option(socket, IPPROTO_IPV6, IPV6_RECVHOPLIMIT, 1);
}

Receiver::Receiver(Unit unit, size_t batch) : slots_(batch), headers_(batch) {
  const size_t slot_bytes = unit == Unit::trains ? kTrainSlotBytes : kDatagramSlotBytes;
  data_.resize(batch * slot_bytes);
  for (size_t i = 0; i < batch; ++i) {
    slots_[i].data = {data_.data() + i * slot_bytes, slot_bytes};
    arm(i);
  }
}

void Receiver::arm(size_t index) {
  Slot& slot = slots_[index];
  headers_[index].msg_hdr = {.msg_name = &slot.from,
                             .msg_namelen = sizeof slot.from,
                             .msg_iov = &slot.data,
                             .msg_iovlen = 1,
                             .msg_control = slot.control,
                             .msg_controllen = sizeof slot.control};
}

size_t Receiver::read(int socket) {
  const int count = recvmmsg(socket, headers_.data(), headers_.size(), MSG_DONTWAIT, nullptr);
  if (count < 0 && !is_misuse(errno)) return 0;
  checked(count, "reading a UDP socket");
  wall_at_read_ = std::chrono::system_clock::now().time_since_epoch();
  read_at_ = monotonic_now();
  return count;
}

Receiver::Message Receiver::message_at(size_t index, uint16_t local) {
  const Slot& slot = slots_[index];
  const size_t size = headers_[index].msg_len;
  Message message{.path = {slot.from.endpoint(), local},
                  .bytes = {static_cast<const uint8_t*>(slot.data.iov_base), size},
                  .stride = size,
                  .arrived = read_at_};
  hop_limit_ = 0;
  msghdr* header = &headers_[index].msg_hdr;
  for (cmsghdr* c = CMSG_FIRSTHDR(header); c != nullptr; c = CMSG_NXTHDR(header, c)) {
    if (c->cmsg_level == SOL_UDP && c->cmsg_type == UDP_GRO) {
      message.stride = control_value<int>(c);
    } else if (c->cmsg_level == IPPROTO_IP && c->cmsg_type == IP_PKTINFO) {
      const in_addr asked = control_value<in_pktinfo>(c).ipi_spec_dst;
      message.path.source = host_of(SocketAddress{.v4 = {AF_INET, 0, asked}}.endpoint());
    } else if (c->cmsg_level == IPPROTO_IPV6 && c->cmsg_type == IPV6_PKTINFO) {
      message.path.source =
          std::bit_cast<wire::HostAddress>(control_value<in6_pktinfo>(c).ipi6_addr);
    } else if ((c->cmsg_level == IPPROTO_IP && c->cmsg_type == IP_TTL) ||
               (c->cmsg_level == IPPROTO_IPV6 && c->cmsg_type == IPV6_HOPLIMIT)) {
      hop_limit_ = control_value<int>(c);
    } else if (c->cmsg_level == SOL_SOCKET && c->cmsg_type == SCM_TIMESTAMPNS) {
      const auto stamp = control_value<timespec>(c);
      const Duration age = wall_at_read_ - (stamp.tv_sec * 1s + stamp.tv_nsec * 1ns);
      if (age > 0s && age < kLongestAge) message.arrived -= age;
    }
  }
  arm(index);
  return message;
}

msghdr UdpOutbox::Addressed::header_for(const wire::Path& path, ByteView bytes) {
  to = SocketAddress::of(path.remote);
  data = {const_cast<uint8_t*>(bytes.data()), bytes.size()};
  msghdr header{.msg_name = &to,
                .msg_namelen = to.size(),
                .msg_iov = &data,
                .msg_iovlen = 1,
                .msg_control = control};
  if (path.source == wire::HostAddress{}) return header;
  if (wire::is_ipv4(path.remote)) {
    in_pktinfo from{};
    std::memcpy(&from.ipi_spec_dst, &path.source[kMappedPrefixBytes], sizeof(in_addr));
    add_control(header, IPPROTO_IP, IP_PKTINFO, from);
  } else {
    add_control(header, IPPROTO_IPV6, IPV6_PKTINFO,
                in6_pktinfo{std::bit_cast<in6_addr>(path.source)});
  }
  return header;
}

UdpOutbox::UdpOutbox(std::vector<int> sockets, WhenFull when_full)
    : sockets_(std::move(sockets)),
      flags_(when_full == WhenFull::drop ? MSG_DONTWAIT : 0),
      slots_(kSendBatch),
      headers_(kSendBatch) {}

void UdpOutbox::send_train(const wire::Path& path, ByteView train, size_t stride) {
  assert(path.local < sockets_.size());
  if (train.size() <= std::min(stride, wire::kMaxDatagram)) return hold(path, train);
  flush();
  while (!train.empty()) {
    const size_t size = std::min(train.size(), kMaxSegments * stride);
    send_segmented(path, train.first(size), static_cast<uint16_t>(stride));
    train = train.subspan(size);
  }
}

void UdpOutbox::hold(const wire::Path& path, ByteView datagram) {
  if (held_ == slots_.size() || path.local != held_local_) flush();
  held_local_ = path.local;
  Slot& slot = slots_[held_];
  copy_bytes(datagram, slot.bytes);
  headers_[held_++].msg_hdr =
      slot.addressed.header_for(path, ByteView(slot.bytes).first(datagram.size()));
}

void UdpOutbox::flush() {
  for (size_t done = 0; done < held_;) {
    const int sent = sendmmsg(sockets_[held_local_], &headers_[done], held_ - done, flags_);
    // A datagram that is refused must not take the rest of the batch with it.
    if (sent <= 0) ++failures_;
    done += std::max(sent, 1);
  }
  held_ = 0;
}

void UdpOutbox::send_segmented(const wire::Path& path, ByteView train, uint16_t stride) {
  Addressed addressed;
  msghdr header = addressed.header_for(path, train);
  add_control(header, SOL_UDP, UDP_SEGMENT, stride);
  if (sendmsg(sockets_[path.local], &header, flags_) >= 0) return;
  if (!refuses_segments(errno) || stride > wire::kMaxDatagram) {
    ++failures_;
    return;
  }
  for (size_t at = 0; at < train.size(); at += stride) {
    hold(path, train.subspan(at, std::min<size_t>(stride, train.size() - at)));
  }
  flush();
}

}  // namespace tessera::net
