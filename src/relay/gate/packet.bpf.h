// A UDP datagram as a BPF program sees it. The verifier wants every read to be a copy to the stack.
#pragma once

#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/in.h>

#include "wire/envelope.h"

namespace tessera::gate {

// A kernel helper is called through its number.
template <class Result, bpf_func_id Id, class... Arguments>
inline Result call(Arguments... arguments) {
  return reinterpret_cast<Result (*)(Arguments...)>(Id)(arguments...);
}

inline constexpr uint32_t kUdpHeaderBytes = 8;
inline constexpr uint32_t kIpv6HeaderBytes = 40;
// Of the source. The destination follows it.
inline constexpr uint32_t kIpv4AddressAt = 12;
inline constexpr uint32_t kIpv6AddressAt = 8;

// entries.bpf.c defines these round checked_mac(), and has the reason.
extern "C" uint64_t packet_mac(__sk_buff* buffer, uint64_t k0, uint64_t k1, uint32_t start);
extern "C" uint64_t frame_mac(xdp_md* buffer, uint64_t k0, uint64_t k1, uint32_t start,
                              uint32_t size);

// At a socket.
class Packet {
 public:
  // What is judged here is then read by the relay, so it is charged and remembered.
  static constexpr bool kLastCheck = true;

  // The payload starts at `start`: a socket filter is shown the UDP header, a steering program not.
  Packet(__sk_buff* buffer, uint32_t start) : buffer_(buffer), start_(start) {}

  uint32_t size() const { return buffer_->len - start_; }
  uint64_t mac(const wire::Secret& secret) const {
    return packet_mac(buffer_, secret.k0, secret.k1, start_);
  }
  void skip(uint32_t bytes) { start_ += bytes; }

  template <class T>
  bool read(uint32_t at, T& out) const {
    return call<long, BPF_FUNC_skb_load_bytes>(buffer_, start_ + at, &out, sizeof out) == 0;
  }

  wire::Endpoint source() const { return end(0); }
  wire::Endpoint destination() const { return end(1); }

 private:
  wire::Endpoint end(uint32_t which) const {
    wire::Endpoint end{};
    uint8_t version_and_words = 0;
    read_ip(0, &version_and_words, 1);
    uint32_t ip_header_bytes = kIpv6HeaderBytes;
    if (version_and_words >> 4 == 4) {
      end.address[10] = end.address[11] = 0xff;
      read_ip(kIpv4AddressAt + 4 * which, end.address + 12, 4);
      ip_header_bytes = (version_and_words & 15) * 4;
    } else {
      read_ip(kIpv6AddressAt + 16 * which, end.address, 16);
    }
    // Behind IPv6 extension headers steering misreads the port, which only costs priority.
    if (start_ == 0) {
      read_ip(ip_header_bytes + 2 * which, &end.port, 2);
    } else {
      Packet(buffer_, 0).read(2 * which, end.port);
    }
    end.port = __builtin_bswap16(end.port);
    return end;
  }

  void read_ip(uint32_t at, void* out, uint32_t bytes) const {
    call<long, BPF_FUNC_skb_load_bytes_relative>(buffer_, at, out, bytes, BPF_HDR_START_NET);
  }

  __sk_buff* buffer_;
  uint32_t start_;
};

// In a network card's driver, before the kernel has spent anything on it.
class Frame {
 public:
  static constexpr bool kLastCheck = false;

  explicit Frame(xdp_md* buffer, uint32_t start = 0, uint32_t size = 0)
      : buffer_(buffer), start_(start), size_(size) {}

  // Finds the payload. False unless it is a whole UDP datagram behind plain Ethernet and IP
  // headers.
  bool parse() {
    struct [[gnu::packed]] {
      uint8_t addresses[12];
      uint16_t type;
      uint8_t ip[kIpv6HeaderBytes];
    } head;
    if (!read(0, head)) return false;
    if (head.type == __builtin_bswap16(ETH_P_IP)) {
      const bool fragment = (head.ip[6] & 0x3f) != 0 || head.ip[7] != 0;
      if (head.ip[0] != 0x45 || fragment || head.ip[9] != IPPROTO_UDP) return false;
      from_.address[10] = from_.address[11] = to_.address[10] = to_.address[11] = 0xff;
      __builtin_memcpy(from_.address + 12, head.ip + kIpv4AddressAt, 4);
      __builtin_memcpy(to_.address + 12, head.ip + kIpv4AddressAt + 4, 4);
      start_ = ETH_HLEN + 20;
    } else if (head.type == __builtin_bswap16(ETH_P_IPV6) && head.ip[6] == IPPROTO_UDP) {
      __builtin_memcpy(from_.address, head.ip + kIpv6AddressAt, 16);
      __builtin_memcpy(to_.address, head.ip + kIpv6AddressAt + 16, 16);
      start_ = ETH_HLEN + kIpv6HeaderBytes;
    } else {
      return false;
    }
    uint16_t udp[3];  // the two ports, and the length
    if (!read(0, udp)) return false;
    from_.port = __builtin_bswap16(udp[0]);
    to_.port = __builtin_bswap16(udp[1]);
    size_ = __builtin_bswap16(udp[2]) - kUdpHeaderBytes;
    start_ += kUdpHeaderBytes;
    return true;
  }

  uint32_t size() const { return size_; }
  uint64_t mac(const wire::Secret& secret) const {
    return frame_mac(buffer_, secret.k0, secret.k1, start_, size_);
  }
  void skip(uint32_t bytes) {
    start_ += bytes;
    size_ -= bytes;
  }
  const wire::Endpoint& source() const { return from_; }
  const wire::Endpoint& destination() const { return to_; }

  template <class T>
  bool read(uint32_t at, T& out) const {
    return call<long, BPF_FUNC_xdp_load_bytes>(buffer_, start_ + at, &out, sizeof out) == 0;
  }

 private:
  xdp_md* buffer_;
  uint32_t start_;
  uint32_t size_;
  wire::Endpoint from_{};
  wire::Endpoint to_{};
};

// The MAC that ends a sealed datagram, if it is right; otherwise 0.
template <class Datagram>
uint64_t checked_mac(const Datagram& datagram, const wire::Secret& secret) {
  const uint32_t covered = datagram.size() - wire::kMacBytes;
  wire::SipHash hash(secret);
  uint32_t at = 0;
  // Each read is a helper call, so long datagrams are taken a line at a time.
  uint64_t line[8];
  for (; at < wire::kMaxDatagram && at + sizeof line <= covered; at += sizeof line) {
    datagram.read(at, line);
#pragma unroll
    for (const uint64_t word : line) hash.add(word);
  }
  uint64_t word = 0;
  for (int i = 0; i < 8; ++i) {
    datagram.read(at + 8 * i, word);
    if (at + 8 * i + 8 > covered) break;
    hash.add(word);
  }
  // The last word read runs into the MAC.
  const uint64_t tail = word & ((uint64_t{1} << covered % 8 * 8) - 1);
  uint64_t mac = 0;
  datagram.read(covered, mac);
  return mac == hash.finish(covered, tail) ? mac : 0;
}

}  // namespace tessera::gate
