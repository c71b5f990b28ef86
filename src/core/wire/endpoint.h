// Addresses, and the place where protocol logic hands over what it wants sent.
#pragma once

#include "base/bytes.h"
#include "base/time.h"
#include "wire/envelope.h"

namespace tessera::wire {

inline bool operator==(const Endpoint& a, const Endpoint& b) {
  return std::memcmp(&a, &b, sizeof a) == 0;
}
bool is_ipv4(const Endpoint& endpoint);
bool is_loopback(const Endpoint& endpoint);
// Whether it is 0.0.0.0 or ::, which can be listened on but not sent to.
bool is_wildcard(const Endpoint& endpoint);

// An address without a port, in Endpoint's form.
using HostAddress = std::array<uint8_t, 16>;
inline HostAddress host_of(const Endpoint& endpoint) { return std::to_array(endpoint.address); }

// Reads "192.0.2.1:8400" or "[2001:db8::1]:8400". Without a port, the port is 0.
std::optional<Endpoint> parse_endpoint(std::string_view text);
std::string to_string(const Endpoint& endpoint);

// The two ends of a flow: `local` indexes the addresses that this side has bound.
struct Path {
  Endpoint remote{};
  uint16_t local = 0;
  // The address to send from, if the socket is bound to a wildcard. Zero: the kernel's choice.
  HostAddress source{};

  bool operator==(const Path&) const = default;
};

// 54 data datagrams of 1,200 bytes, or 53 sealed ones, are the most that fit one 64 KiB send.
inline constexpr size_t kMaxTrainBytes = 65'500;

// Takes datagrams to send. It never blocks or calls back, and it may lose them.
class Outbox {
 public:
  virtual ~Outbox() = default;
  // `train` is datagrams end to end, all but the last of `stride` bytes, kMaxTrainBytes at most.
  virtual void send_train(const Path& path, ByteView train, size_t stride) = 0;
  // A request that is sent before then would be dropped.
  virtual Instant takes_request_at() const { return kLongAgo; }

  void send(const Path& path, ByteView datagram) { send_train(path, datagram, datagram.size()); }
};

}  // namespace tessera::wire
