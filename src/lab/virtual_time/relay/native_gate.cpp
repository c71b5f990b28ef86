#include "virtual_time/relay/native_gate.h"

#include "gate/rules.h"

namespace tessera::virtual_time {
namespace {

// What the rules see as the kernel's one gate and its clock.
thread_local gate::State* gate_in_use = nullptr;
thread_local Instant time_in_use;

// As gate::Packet. Making one puts its gate in use.
class View {
 public:
  static constexpr bool kLastCheck = true;

  View(gate::State* state, const NativeGate::Datagram& datagram, Instant now)
      : datagram_(datagram), bytes_(datagram.bytes) {
    gate_in_use = state;
    time_in_use = now;
  }

  uint32_t size() const { return bytes_.size(); }
  void skip(uint32_t bytes) { bytes_ = bytes_.subspan(std::min(bytes, size())); }
  const wire::Endpoint& source() const { return datagram_.from; }
  const wire::Endpoint& destination() const { return datagram_.to; }

  template <class T>
  bool read(uint32_t at, T& out) const {
    if (at + sizeof out > size()) return false;
    std::memcpy(&out, &bytes_[at], sizeof out);
    return true;
  }
  uint64_t mac(const wire::Secret& secret) const {
    const auto sealed = wire::Sealed::split(bytes_);
    const bool right = sealed && sealed->authentic(secret);
    return right ? Reader(bytes_.last(wire::kMacBytes)).get<uint64_t>() : 0;
  }

 private:
  const NativeGate::Datagram& datagram_;
  ByteView bytes_;
};

bool enforce(fastpath::Verdict verdict) {
  gate::count(verdict, 0);
  return verdict == fastpath::Verdict::accepted;
}

}  // namespace

gate::Queue NativeGate::steer(const Datagram& first, Instant now) {
  return gate::choose_queue(View(state_, first, now));
}

bool NativeGate::admits_client(const Datagram& datagram, Instant now) {
  return enforce(gate::judge_client(View(state_, datagram, now)));
}

bool NativeGate::admits_peer(const Datagram& datagram, Instant now) {
  return enforce(gate::judge_peer(View(state_, datagram, now)));
}

}  // namespace tessera::virtual_time

namespace tessera::gate {

State& state() { return *virtual_time::gate_in_use; }
uint64_t now_ns() { return virtual_time::time_in_use.time_since_epoch() / 1ns; }

int over_share(const fastpath::Payer* payer, const fastpath::Tariff* tariff, uint64_t now) {
  return over_share_here(payer, tariff, now);
}
int find_sender(const wire::Envelope* envelope, wire::Secret* secret) {
  return find_sender_here(envelope, secret);
}
int is_vouched(const fastpath::Payer* payer, uint64_t voucher) {
  return is_vouched_here(payer, voucher);
}

}  // namespace tessera::gate
