// Many local UDP ports on a few sockets, for one thread.
//
// A socket is bound to a port number on every address, so it serves as many clients as there are
// addresses; the kernel says which address each train came to. Only clients that share an address
// need sockets of their own. Trains arrive whole (GRO), stamped by the kernel, so the time that
// one waits in a socket does not count as time on a link.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <map>

#include "base/files.h"
#include "swarm/venue.h"
#include "wire/channel.h"

namespace tessera::swarm {

class SocketPorts final : public Ports {
 public:
  // As Worker::make_ports().
  SocketPorts(PacketPool& pool, std::optional<wire::Endpoint> only);

  Port open(const wire::Endpoint& address, uint32_t owner, uint16_t local) override;
  // The same with the endpoint's own port number. Use only one of the two.
  Port open_fixed(const wire::Endpoint& endpoint, uint32_t owner);
  void close(const Port& port) override;
  void skim() override { read_bytes_ = wire::kMaxDatagram; }
  // Reads a few batches from each socket.
  bool drain(const std::function<void(Packet*)>& take) override;
  // A train of several is sent at once and whole, after what waits, without a copy.
  void send_train(const Port& from, const wire::Endpoint& to, ByteView train,
                  size_t stride) override;
  void flush() override;
  void hand_over(Ports& to, Packet* packet) override {
    static_cast<SocketPorts&>(to).handed_.push(packet);
  }
  Packet* take_handed() override { return handed_.take_in_order(); }
  uint64_t drops() const override;

 private:
  // Eight full trains are half of a core's L2 cache, so they are still there when they are used.
  static constexpr size_t kReceiveBatch = 8;

  struct Key {
    std::array<uint64_t, 2> address;
    uint32_t socket;

    Key(const void* bytes, uint32_t on_socket);
    bool operator==(const Key&) const = default;
    friend size_t hash_value(const Key& key) {
      return key.address[0] * 31 + key.address[1] + key.socket;
    }
  };
  struct Holder {
    uint32_t owner = 0;
    uint16_t local = 0;
  };
  struct Socket {
    Descriptor descriptor;
    uint16_t port = 0;
  };
  // What a message header points to.
  struct Addressing {
    sockaddr_in6 remote{};
    iovec bytes{};
    alignas(cmsghdr) std::array<uint8_t, 128> control{};

    msghdr header();
  };
  struct Outgoing {
    Port from;
    wire::Endpoint to{};
    size_t offset = 0;  // in staged_
    size_t size = 0;
    size_t stride = 0;
  };

  Socket make_socket(uint32_t index, uint16_t port = 0) const;
  bool read_batch(uint32_t socket, const std::function<void(Packet*)>& take);
  Packet* unpack(uint32_t socket, size_t slot, mmsghdr& message, Duration wall_to_monotonic);
  void stage(const Port& from, const wire::Endpoint& to, ByteView datagram);
  bool extends(const Outgoing& train, ByteView datagram) const;
  static msghdr describe(const Outgoing& outgoing, ByteView memory, Addressing& addressing);
  void send_all(uint32_t socket, std::span<mmsghdr> messages);

  PacketStack handed_;
  PacketPool& pool_;
  std::optional<wire::Endpoint> only_;
  uint32_t spread_;
  Descriptor epoll_;
  std::map<uint32_t, Socket> sockets_;
  boost::unordered_flat_map<Key, uint32_t> next_socket_;  // by address
  std::map<uint16_t, uint32_t> fixed_sockets_;            // by port
  boost::unordered_flat_map<Key, Holder> holders_;
  std::array<Packet*, kReceiveBatch> slots_{};
  std::vector<Outgoing> outgoing_;
  Bytes staged_;
  size_t read_bytes_ = PacketPool::kLargest;
  uint64_t unsent_ = 0;
};

// The sources must be addresses that this host treats as its own.
class SocketSpoofer final : public Spoofer {
 public:
  bool send_train(const wire::Endpoint& source, const wire::Endpoint& to, ByteView train,
                  size_t stride) override;

 private:
  boost::unordered_flat_map<uint16_t, Descriptor> by_port_;
};

sockaddr_in6 socket_address(const wire::Endpoint& endpoint);
// A non-blocking UDP socket for both families.
Descriptor udp_socket();
// Makes them as large as is allowed. False if the system's limit held them down.
bool set_buffers(const Descriptor& socket);
// Whether this host treats the address as its own.
bool is_local(const wire::Endpoint& address);

// Appends a control message. `header.msg_control` must have room for it.
template <class Value>
void add_control(msghdr& header, int level, int type, const Value& value) {
  auto* control =
      reinterpret_cast<cmsghdr*>(static_cast<uint8_t*>(header.msg_control) + header.msg_controllen);
  *control = {.cmsg_len = CMSG_LEN(sizeof value), .cmsg_level = level, .cmsg_type = type};
  std::memcpy(CMSG_DATA(control), &value, sizeof value);
  header.msg_controllen += CMSG_SPACE(sizeof value);
}
// Makes a message leave from `source`, as datagrams of `stride` bytes if it is longer than that.
void set_source_and_stride(msghdr& header, const wire::Endpoint& source, size_t stride);

}  // namespace tessera::swarm
