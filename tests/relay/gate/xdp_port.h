// A veth pair in a network namespace of its own, with the gate in one end's driver.
#pragma once

#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <netinet/udp.h>
#include <sched.h>

#include <future>

#include "gate/gate.h"

namespace tessera::gate {

class XdpPort {
 public:
  explicit XdpPort(const Gate& gate) {
    std::async(std::launch::async, [&] {
      checked(unshare(CLONE_NEWNET), "making a network namespace");
      if (std::system("ip link add near up type veth peer name far && ip link set far up") != 0) {
        throw std::runtime_error("cannot make a veth pair");
      }
      link_ = gate.guard_interface("near");
      near_ = raw_socket("near");
      far_ = raw_socket("far");
    }).get();
  }

  void send(const wire::Endpoint& from, const wire::Endpoint& to, ByteView datagram) const {
    const uint16_t udp_bytes = htons(sizeof(udphdr) + datagram.size());
    std::array<uint8_t, ETH_FRAME_LEN> frame{};
    Writer out(frame);
    out.pad(size_t{2} * ETH_ALEN);
    if (is_ipv4(to)) {
      out.put(htons(ETH_P_IP));
      iphdr ip{.ihl = 5, .version = 4, .protocol = IPPROTO_UDP};
      std::memcpy(&ip.saddr, from.address + 12, sizeof ip.saddr);
      std::memcpy(&ip.daddr, to.address + 12, sizeof ip.daddr);
      out.write(bytes_of(ip));
    } else {
      out.put(htons(ETH_P_IPV6));
      out.put(htonl(6 << 28));
      out.put(udp_bytes);
      out.put(htons(IPPROTO_UDP << 8));
      out.write(from.address);
      out.write(to.address);
    }
    out.put(std::array<uint16_t, 4>{htons(from.port), htons(to.port), udp_bytes});
    out.write(datagram);
    // Ethernet pads short frames.
    const size_t size = std::max<size_t>(out.written().size(), ETH_ZLEN);
    checked(::send(far_.get(), frame.data(), size, 0), "sending a frame");
  }

  // Reads one frame, if one has come through, and says whether it held this.
  bool passed(ByteView datagram) const {
    std::array<uint8_t, ETH_FRAME_LEN> frame{};
    const ssize_t size = recv(near_.get(), frame.data(), frame.size(), MSG_DONTWAIT);
    return size > 0 &&
           std::ranges::equal(
               ByteView(frame).first(size).last(std::min<size_t>(size, datagram.size())), datagram);
  }

 private:
  static Descriptor raw_socket(const char* interface) {
    Descriptor raw(checked(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0), "opening a raw socket"));
    const sockaddr_ll name{AF_PACKET, htons(ETH_P_ALL),
                           static_cast<int>(if_nametoindex(interface))};
    checked(bind(raw.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name), "binding it");
    return raw;
  }

  Descriptor link_;
  Descriptor near_;
  Descriptor far_;
};

}  // namespace tessera::gate
