#include "swarm/process_ports.h"

#include <linux/if_ether.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <netinet/udp.h>
#include <netpacket/packet.h>

#include "base/error.h"
#include "swarm/network_namespace.h"
#include "swarm/ports.h"

namespace tessera::swarm {
namespace {

// The process binds 127.0.0.1 for its first address, 127.0.0.2 for its second, and so on.
wire::Endpoint loopback(size_t local) {
  return *wire::parse_endpoint(fmt::format("127.0.0.{}", local + 1));
}

class LoopbackPorts final : public ProcessPorts {
 public:
  LoopbackPorts(const wire::Roster& true_roster, const std::vector<wire::Endpoint>& addresses,
                PacketPool& pool)
      : pool_(pool), ports_(pool, loopback(0)), bound_(addresses.size()) {
    while (locals.size() < addresses.size()) locals.push_back(loopback(locals.size()));
    roster = true_roster;
    for (wire::RosterRelay& relay : roster.relays) {
      std::erase_if(relay.addresses, [&](const wire::Endpoint& address) {
        return is_ipv4(address) != is_ipv4(addresses[0]);
      });
      for (wire::Endpoint& address : relay.addresses) {
        const Port port = ports_.open(loopback(0), stand_ins_.size(), 0);
        stand_ins_.push_back({address, port});
        address = port.endpoint;
      }
    }
  }

  void deliver(const wire::Path& path, ByteView datagram) override {
    const auto found = std::ranges::find(stand_ins_, path.remote, &StandIn::relay);
    if (found != stand_ins_.end()) ports_.send(found->port, bound_[path.local], datagram);
  }

  void collect(wire::Outbox& link) override {
    ports_.flush();
    ports_.drain([&](Packet* packet) {
      const auto local = static_cast<uint16_t>(packet->path.remote.address[15] - 1);
      if (local < bound_.size()) {
        bound_[local] = packet->path.remote;
        link.send_train({stand_ins_[packet->owner].relay, local}, packet->bytes(), packet->stride);
      }
      pool_.give_back(packet);
    });
  }

 private:
  // A loopback port that stands for one address of a relay.
  struct StandIn {
    wire::Endpoint relay;
    Port port;
  };

  PacketPool& pool_;
  SocketPorts ports_;
  std::vector<StandIn> stand_ins_;
  std::vector<wire::Endpoint> bound_;  // the process's ports, by local address
};

constexpr size_t kIpv4Offset = 12;  // In an Endpoint's address.

struct Headers {
  iphdr ip;
  udphdr udp;
};

uint32_t ipv4_of(const wire::Endpoint& endpoint) {
  return Reader(ByteView(endpoint.address).subspan(kIpv4Offset)).get<uint32_t>();
}

wire::Endpoint endpoint_of(uint32_t ipv4, uint16_t port) {
  wire::Endpoint endpoint = loopback(0);
  std::memcpy(&endpoint.address[kIpv4Offset], &ipv4, sizeof ipv4);
  endpoint.port = ntohs(port);
  return endpoint;
}

Headers headers_for(const wire::Endpoint& from, const wire::Endpoint& to, size_t payload) {
  Headers headers{.ip = {.ihl = sizeof(iphdr) / 4,
                         .version = IPVERSION,
                         .tot_len = htons(sizeof(Headers) + payload),
                         .ttl = IPDEFTTL,
                         .protocol = IPPROTO_UDP,
                         .saddr = ipv4_of(from),
                         .daddr = ipv4_of(to)}};
  uint32_t sum = 0;
  for (const uint16_t word : std::bit_cast<std::array<uint16_t, sizeof(iphdr) / 2>>(headers.ip))
    sum += word;
  headers.ip.check = ~(sum % UINT16_MAX);
  headers.udp.source = htons(from.port);
  headers.udp.dest = htons(to.port);
  headers.udp.len = htons(sizeof(udphdr) + payload);
  return headers;
}

// A veth pair and a packet socket do what a TUN device would, without needing /dev/net/tun.
class NamespacePorts final : public ProcessPorts {
 public:
  NamespacePorts(const wire::Roster& true_roster, std::vector<wire::Endpoint> ports)
      : space_(NetworkNamespace::make(commands(ports))) {
    roster = true_roster;
    locals = std::move(ports);
    space_.visit([&] {
      socket_ = Descriptor(checked(socket(AF_PACKET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                                   "opening a packet socket"));
      tap_.sll_ifindex = static_cast<int>(if_nametoindex("tap"));
    });
    set_buffers(socket_);
    checked(bind(socket_.get(), reinterpret_cast<sockaddr*>(&tap_), sizeof tap_),
            "binding a packet socket");
  }

  void start(const std::function<void()>& spawn) const override { space_.visit(spawn); }

  void deliver(const wire::Path& path, ByteView datagram) override {
    Headers headers = headers_for(path.remote, locals[path.local], datagram.size());
    std::array parts{iovec{&headers, sizeof headers},
                     iovec{const_cast<uint8_t*>(datagram.data()), datagram.size()}};
    const msghdr message{.msg_name = &tap_,
                         .msg_namelen = sizeof tap_,
                         .msg_iov = parts.data(),
                         .msg_iovlen = parts.size()};
    sendmsg(socket_.get(), &message, 0);
  }

  // The kernel has cut the process's trains into datagrams. They are joined again for the link.
  void collect(wire::Outbox& link) override {
    wire::Path path;
    size_t stride = 0;
    const auto send = [&] {
      if (!train_.empty()) link.send_train(path, train_, stride);
      train_.clear();
    };
    std::array<uint8_t, ETH_DATA_LEN> packet;
    for (ssize_t size = 0; (size = recv(socket_.get(), packet.data(), packet.size(), 0)) >= 0;) {
      Headers headers{};
      if (std::cmp_less_equal(size, sizeof headers)) continue;
      std::memcpy(&headers, packet.data(), sizeof headers);
      const auto local =
          std::ranges::find(locals, endpoint_of(headers.ip.saddr, headers.udp.source));
      if (headers.ip.protocol != IPPROTO_UDP || local == locals.end()) continue;
      const wire::Path its_path{endpoint_of(headers.ip.daddr, headers.udp.dest),
                                static_cast<uint16_t>(local - locals.begin())};
      const ByteView datagram = ByteView(packet).first(size).subspan(sizeof headers);
      if (its_path != path || datagram.size() != stride ||
          train_.size() + stride > wire::kMaxTrainBytes)
        send();
      path = its_path;
      stride = datagram.size();
      append(train_, datagram);
    }
    send();
  }

 private:
  static std::string commands(const std::vector<wire::Endpoint>& locals) {
    std::string text =
        "ip link add port address 02:00:00:00:00:01 gso_max_segs 1 type veth peer name tap\n"
        "ip link set port arp off up\n"
        "ip link set tap up\n";
    for (const wire::Endpoint& local : locals) {
      const std::string name = to_string(local);
      text += fmt::format("ip address replace {}/32 dev port\n", name.substr(0, name.find(':')));
    }
    return text + "ip route add 10.0.0.0/8 dev port\n";
  }

  NetworkNamespace space_;
  Descriptor socket_;
  sockaddr_ll tap_{.sll_family = AF_PACKET,
                   .sll_protocol = htons(ETH_P_IP),
                   .sll_halen = ETH_ALEN,
                   .sll_addr = {2, 0, 0, 0, 0, 1}};
  Bytes train_;
};

}  // namespace

std::unique_ptr<ProcessPorts> loopback_ports(const wire::Roster& roster,
                                             const std::vector<wire::Endpoint>& addresses,
                                             PacketPool& pool) {
  return std::make_unique<LoopbackPorts>(roster, addresses, pool);
}

std::unique_ptr<ProcessPorts> namespace_ports(const wire::Roster& roster,
                                              std::vector<wire::Endpoint> locals) {
  return std::make_unique<NamespacePorts>(roster, std::move(locals));
}

}  // namespace tessera::swarm
