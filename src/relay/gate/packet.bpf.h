// A UDP datagram as a BPF program sees it. The verifier wants every read to be a copy to the stack.
#pragma once

#include <linux/bpf.h>

#include "wire/envelope.h"

namespace tessera::gate {

// A kernel helper is called through its number.
template <class Result, bpf_func_id Id, class... Arguments>
inline Result call(Arguments... arguments) {
  return reinterpret_cast<Result (*)(Arguments...)>(Id)(arguments...);
}

class Packet {
 public:
  static constexpr uint32_t kUdpHeaderBytes = 8;

  // The payload starts at `start`: a socket filter is shown the UDP header, a steering program not.
  Packet(__sk_buff* buffer, uint32_t start) : buffer_(buffer), start_(start) {}

  __sk_buff* buffer() const { return buffer_; }
  uint32_t size() const { return buffer_->len - start_; }

  template <class T>
  bool read(uint32_t at, T& out, uint32_t bytes = sizeof(T)) const {
    return call<long, BPF_FUNC_skb_load_bytes>(buffer_, start_ + at, &out, bytes) == 0;
  }

  wire::Endpoint source() const {
    wire::Endpoint from{};
    uint8_t version_and_words = 0;
    read_ip(0, &version_and_words, 1);
    uint32_t ip_header_bytes = kIpv6HeaderBytes;
    if (version_and_words >> 4 == 4) {
      from.address[10] = from.address[11] = 0xff;
      read_ip(kIpv4SourceAt, from.address + 12, 4);
      ip_header_bytes = (version_and_words & 15) * 4;
    } else {
      read_ip(kIpv6SourceAt, from.address, 16);
    }
    // Behind IPv6 extension headers steering misreads the port, which only costs priority.
    if (start_ == 0) {
      read_ip(ip_header_bytes, &from.port, 2);
    } else {
      Packet(buffer_, 0).read(0, from.port);
    }
    from.port = __builtin_bswap16(from.port);
    return from;
  }

  // The MAC that ends a sealed datagram, if it is right; otherwise 0.
  uint64_t checked_mac(const wire::Secret& secret) const {
    const uint32_t covered = size() - wire::kMacBytes;
    wire::SipHash hash(secret);
    uint32_t at = 0;
    // Each read is a helper call, so long datagrams are taken a line at a time.
    uint64_t line[8];
    for (; at < wire::kMaxDatagram && at + sizeof line <= covered; at += sizeof line) {
      read(at, line);
#pragma unroll
      for (const uint64_t word : line) hash.add(word);
    }
    uint64_t word = 0;
    for (int i = 0; i < 8; ++i) {
      read(at + 8 * i, word);
      if (at + 8 * i + 8 > covered) break;
      hash.add(word);
    }
    // The last word read runs into the MAC.
    const uint64_t tail = word & ((uint64_t{1} << covered % 8 * 8) - 1);
    uint64_t mac = 0;
    read(covered, mac);
    return mac == hash.finish(covered, tail) ? mac : 0;
  }

 private:
  static constexpr uint32_t kIpv4SourceAt = 12;
  static constexpr uint32_t kIpv6SourceAt = 8;
  static constexpr uint32_t kIpv6HeaderBytes = 40;

  void read_ip(uint32_t at, void* out, uint32_t bytes) const {
    call<long, BPF_FUNC_skb_load_bytes_relative>(buffer_, at, out, bytes, BPF_HDR_START_NET);
  }

  __sk_buff* buffer_;
  uint32_t start_;
};

}  // namespace tessera::gate
