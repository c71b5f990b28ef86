#include "swarm/ports.h"

#include <linux/sock_diag.h>
#include <netinet/udp.h>
#include <sys/epoll.h>

#include <algorithm>

#include "base/error.h"
#include "net/udp.h"

namespace tessera::swarm {
namespace {

// Addresses are spread over several sockets, and over more if each may hold only net.core.rmem_max.
constexpr uint32_t kSpread = 2;
constexpr uint32_t kUnprivilegedSpread = 8;
// These sockets, which have most first ports and serving ports, are read without asking epoll. Each
// datagram to or from a watched socket takes the epoll's lock.
constexpr uint32_t kUnwatched = kSpread + 1;
constexpr int kSocketBufferBytes = 768 << 20;
// Of one socket in one turn: 4 MB at most.
constexpr int kBatchesPerTurn = 8;
constexpr size_t kSendBatch = 64;
// A shorter train is copied out of its 64 KiB slot; a longer one keeps it.
constexpr size_t kCopyUpTo = 32'768;
constexpr size_t kLeastStride = 1024;

void set_option(const Descriptor& socket, int level, int name, int value) {
  checked(setsockopt(socket.get(), level, name, &value, sizeof value), "setting up a UDP socket");
}

int bind_to(const Descriptor& socket, const wire::Endpoint& address, uint16_t port = 0) {
  sockaddr_in6 name = socket_address(address);
  name.sin6_port = htons(port);
  return bind(socket.get(), reinterpret_cast<sockaddr*>(&name), sizeof name);
}

// Sockets that send from another's port are bound here, where they take none of its datagrams.
constexpr std::string_view kNobody = "127.255.255.254";

Descriptor sending_socket(wire::Endpoint address, uint16_t port) {
  Descriptor socket = udp_socket();
  const int least = 1;  // replies are not read
  checked(setsockopt(socket.get(), SOL_SOCKET, SO_RCVBUF, &least, sizeof least), "sizing a socket");
  const int reuse = port != 0 ? 1 : 0;
  checked(setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &reuse, sizeof reuse),
          "sharing a port");
  address.port = port;
  sockaddr_in6 name = socket_address(address);
  checked(bind(socket.get(), reinterpret_cast<sockaddr*>(&name), sizeof name),
          "binding a flood's port");
  return socket;
}

}  // namespace

sockaddr_in6 socket_address(const wire::Endpoint& endpoint) {
  sockaddr_in6 name{.sin6_family = AF_INET6, .sin6_port = htons(endpoint.port)};
  std::memcpy(&name.sin6_addr, endpoint.address, sizeof endpoint.address);
  return name;
}

Descriptor udp_socket() {
  Descriptor made(checked(socket(AF_INET6, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                          "opening a UDP socket (clients that share an address need one each)"));
  set_option(made, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  return made;
}

bool set_buffers(const Descriptor& socket) {
  set_option(socket, SOL_SOCKET, SO_SNDBUF, kSocketBufferBytes);
  set_option(socket, SOL_SOCKET, SO_RCVBUF, kSocketBufferBytes);
  // Goes past the system's limit, for those who may.
  return setsockopt(socket.get(), SOL_SOCKET, SO_RCVBUFFORCE, &kSocketBufferBytes, sizeof(int)) ==
         0;
}

bool is_local(const wire::Endpoint& address) { return bind_to(udp_socket(), address) == 0; }

void set_source_and_stride(msghdr& header, const wire::Endpoint& source, size_t stride) {
  header.msg_controllen = 0;
  add_control(header, IPPROTO_IPV6, IPV6_PKTINFO,
              in6_pktinfo{.ipi6_addr = socket_address(source).sin6_addr});
  if (header.msg_iov->iov_len > stride) {
    add_control(header, SOL_UDP, UDP_SEGMENT, static_cast<uint16_t>(stride));
  }
}

SocketPorts::Key::Key(const void* bytes, uint32_t on_socket) : address{}, socket(on_socket) {
  std::memcpy(address.data(), bytes, sizeof address);
}

msghdr SocketPorts::Addressing::header() {
  return {.msg_name = &remote,
          .msg_namelen = sizeof remote,
          .msg_iov = &bytes,
          .msg_iovlen = 1,
          .msg_control = control.data(),
          .msg_controllen = control.size()};
}

SocketPorts::SocketPorts(PacketPool& pool, std::optional<wire::Endpoint> only)
    : pool_(pool),
      only_(only),
      spread_(set_buffers(udp_socket()) ? kSpread : kUnprivilegedSpread),
      epoll_(checked(epoll_create1(EPOLL_CLOEXEC), "making an epoll")) {
  for (Packet*& slot : slots_) slot = pool_.take(PacketPool::kLargest);
}

SocketPorts::Socket SocketPorts::make_socket(uint32_t index, uint16_t port) const {
  Descriptor made = udp_socket();
  set_option(made, IPPROTO_IPV6, IPV6_RECVPKTINFO, 1);
  // Datagrams that may not be fragmented need no IP id from the table that all cores share.
  set_option(made, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO);
  set_option(made, SOL_UDP, UDP_GRO, 1);
  set_option(made, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  set_buffers(made);
  checked(bind_to(made, only_.value_or(wire::Endpoint{}), port), "binding a client's port");
  // Lets a rehearsed flood send in the clients' name. Before bind(), it could give two of these
  // sockets one port.
  set_option(made, SOL_SOCKET, SO_REUSEADDR, 1);

  sockaddr_in6 name{};
  socklen_t length = sizeof name;
  checked(getsockname(made.get(), reinterpret_cast<sockaddr*>(&name), &length), "naming a socket");
  epoll_event event{.events = EPOLLIN, .data = {.u32 = index}};
  if (index >= kUnwatched)
    checked(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, made.get(), &event), "watching a socket");
  return {std::move(made), ntohs(name.sin6_port)};
}

Port SocketPorts::open(const wire::Endpoint& address, uint32_t owner, uint16_t local) {
  const auto first = static_cast<uint32_t>(next_socket_.size() % spread_);
  const uint32_t index = next_socket_.try_emplace(Key(address.address, 0), first).first->second++;
  if (!sockets_.contains(index)) sockets_.emplace(index, make_socket(index));
  holders_.emplace(Key(address.address, index), Holder{owner, local});
  Port port{address, index};
  port.endpoint.port = sockets_.at(index).port;
  return port;
}

Port SocketPorts::open_fixed(const wire::Endpoint& endpoint, uint32_t owner) {
  const uint32_t index = fixed_sockets_.try_emplace(endpoint.port, sockets_.size()).first->second;
  if (!sockets_.contains(index)) sockets_.emplace(index, make_socket(index, endpoint.port));
  holders_.emplace(Key(endpoint.address, index), Holder{owner});
  return {endpoint, index};
}

void SocketPorts::close(const Port& port) {
  holders_.erase(Key(port.endpoint.address, port.socket));
}

bool SocketPorts::drain(const std::function<void(Packet*)>& take) {
  bool drained = true;
  const auto read = [&](uint32_t socket) {
    int batches = 0;
    while (batches < kBatchesPerTurn && read_batch(socket, take)) ++batches;
    drained &= batches < kBatchesPerTurn;
  };
  for (const auto& [index, socket] : sockets_) {
    if (index < kUnwatched) {
      read(index);
      continue;
    }
    std::array<epoll_event, 64> events;
    const int ready = epoll_wait(epoll_.get(), events.data(), events.size(), 0);
    for (int i = 0; i < ready; ++i) read(events[i].data.u32);
    return drained && ready < static_cast<int>(events.size());
  }
  return drained;
}

// True if the batch was full.
bool SocketPorts::read_batch(uint32_t socket, const std::function<void(Packet*)>& take) {
  std::array<Addressing, kReceiveBatch> addressing;
  std::array<mmsghdr, kReceiveBatch> messages;
  for (size_t i = 0; i < kReceiveBatch; ++i) {
    addressing[i].bytes = {slots_[i]->bytes().data(), read_bytes_};
    messages[i] = {addressing[i].header(), 0};
  }
  const int count = recvmmsg(sockets_.at(socket).descriptor.get(), messages.data(), kReceiveBatch,
                             MSG_TRUNC, nullptr);
  // Read in this order, an interruption between the two makes arrivals later, never earlier.
  const Duration wall = std::chrono::system_clock::now().time_since_epoch();
  const Instant now = monotonic_now();
  for (int i = 0; i < count; ++i) {
    Packet* packet = unpack(socket, i, messages[i], now.time_since_epoch() - wall);
    if (packet == nullptr) continue;
    packet->at = std::min(packet->at, now);
    take(packet);
  }
  return count == kReceiveBatch;
}

Packet* SocketPorts::unpack(uint32_t socket, size_t slot, mmsghdr& message,
                            Duration wall_to_monotonic) {
  msghdr& header = message.msg_hdr;
  in6_pktinfo destination{};
  timespec stamp{};
  uint32_t stride = message.msg_len;
  for (cmsghdr* it = CMSG_FIRSTHDR(&header); it != nullptr; it = CMSG_NXTHDR(&header, it)) {
    if (it->cmsg_level == IPPROTO_IPV6) destination = net::control_value<in6_pktinfo>(it);
    if (it->cmsg_level == SOL_SOCKET) stamp = net::control_value<timespec>(it);
    if (it->cmsg_level == SOL_UDP) stride = net::control_value<uint32_t>(it);
  }
  const auto holder = holders_.find(Key(&destination.ipi6_addr, socket));
  if (holder == holders_.end() || message.msg_len == 0) return nullptr;

  const auto size = std::min<uint32_t>(message.msg_len, read_bytes_);
  Packet* packet = size <= kCopyUpTo
                       ? pool_.copy_of(slots_[slot]->bytes().first(size))
                       : std::exchange(slots_[slot], pool_.take(PacketPool::kLargest));
  const auto& remote = *static_cast<const sockaddr_in6*>(header.msg_name);
  std::memcpy(packet->path.remote.address, &remote.sin6_addr, sizeof remote.sin6_addr);
  packet->path.remote.port = ntohs(remote.sin6_port);
  packet->path.local = holder->second.local;
  packet->owner = holder->second.owner;
  packet->size = size;
  packet->unread = message.msg_len - size;
  packet->stride = stride;
  packet->at =
      Instant(std::chrono::seconds(stamp.tv_sec) + Duration(stamp.tv_nsec) + wall_to_monotonic);
  return packet;
}

// Only full datagrams of one type are joined into a train again, as their sender had them.
bool SocketPorts::extends(const Outgoing& train, ByteView datagram) const {
  return train.stride >= kLeastStride && datagram.size() <= train.stride &&
         train.size % train.stride == 0 && train.size + datagram.size() <= wire::kMaxTrainBytes &&
         wire::type_of(datagram) == wire::type_of(ByteView(staged_).subspan(train.offset));
}

void SocketPorts::stage(const Port& from, const wire::Endpoint& to, ByteView datagram) {
  Outgoing* last = outgoing_.empty() ? nullptr : &outgoing_.back();
  if (last != nullptr && extends(*last, datagram) && last->to == to &&
      last->from.endpoint == from.endpoint) {
    last->size += datagram.size();
  } else {
    if (outgoing_.size() == kSendBatch) flush();
    outgoing_.push_back({from, to, staged_.size(), datagram.size(), datagram.size()});
  }
  append(staged_, datagram);
}

void SocketPorts::send_train(const Port& from, const wire::Endpoint& to, ByteView train,
                             size_t stride) {
  if (train.size() <= stride) return stage(from, to, train);
  flush();
  Addressing addressing;
  mmsghdr message{describe({from, to, 0, train.size(), stride}, train, addressing), 0};
  send_all(from.socket, {&message, 1});
}

msghdr SocketPorts::describe(const Outgoing& outgoing, ByteView memory, Addressing& addressing) {
  addressing.remote = socket_address(outgoing.to);
  addressing.bytes = {const_cast<uint8_t*>(&memory[outgoing.offset]), outgoing.size};
  msghdr header = addressing.header();
  set_source_and_stride(header, outgoing.from.endpoint, outgoing.stride);
  return header;
}

void SocketPorts::flush() {
  if (outgoing_.empty()) return;
  std::ranges::sort(outgoing_, {}, [](const Outgoing& outgoing) {
    return std::pair(outgoing.from.socket, outgoing.offset);
  });
  std::array<Addressing, kSendBatch> addressing;
  std::array<mmsghdr, kSendBatch> messages;
  for (size_t first = 0, i = 0; i < outgoing_.size(); ++i) {
    messages[i] = {describe(outgoing_[i], staged_, addressing[i]), 0};
    const uint32_t socket = outgoing_[i].from.socket;
    if (i + 1 < outgoing_.size() && outgoing_[i + 1].from.socket == socket) continue;
    send_all(socket, std::span(messages).subspan(first, i + 1 - first));
    first = i + 1;
  }
  outgoing_.clear();
  staged_.clear();
}

void SocketPorts::send_all(uint32_t socket, std::span<mmsghdr> messages) {
  const int descriptor = sockets_.at(socket).descriptor.get();
  while (!messages.empty()) {
    const int sent = sendmmsg(descriptor, messages.data(), messages.size(), 0);
    if (sent < 0 && (errno == EAGAIN || errno == ENOBUFS)) ++unsent_;
    messages = messages.subspan(std::max(sent, 1));
  }
}

uint64_t SocketPorts::drops() const {
  uint64_t total = unsent_;
  for (const auto& [index, socket] : sockets_) {
    std::array<uint32_t, SK_MEMINFO_VARS> info{};
    socklen_t length = sizeof info;
    checked(getsockopt(socket.descriptor.get(), SOL_SOCKET, SO_MEMINFO, info.data(), &length),
            "reading a socket's drops");
    total += info[SK_MEMINFO_DROPS];
  }
  return total;
}

bool SocketSpoofer::send_train(const wire::Endpoint& source, const wire::Endpoint& to,
                               ByteView train, size_t stride) {
  Descriptor& socket = by_port_[source.port];
  if (socket.get() < 0) {
    socket = sending_socket(source.port != 0 ? *wire::parse_endpoint(kNobody) : wire::Endpoint{},
                            source.port);
  }
  sockaddr_in6 name = socket_address(to);
  iovec bytes{const_cast<uint8_t*>(train.data()), train.size()};
  alignas(cmsghdr) std::array<uint8_t, 128> control{};
  msghdr header{&name, sizeof name, &bytes, 1, control.data()};
  set_source_and_stride(header, source, stride);
  return sendmsg(socket.get(), &header, 0) > 0;
}

}  // namespace tessera::swarm
