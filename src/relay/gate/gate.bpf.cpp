// The kernel's programs round the gate's rules.
//
// `guard_interface` runs the sockets' checks in a network card's driver (XDP), and changes nothing.
// It only drops sooner what the others would drop, so a datagram that it cannot parse loses
// nothing.
#include "gate/packet.bpf.h"
#include "gate/rules.h"

[[gnu::used]] tessera::gate::State memory;

namespace tessera::gate {

[[gnu::always_inline]] inline State& state() { return memory; }
[[gnu::always_inline]] inline uint64_t now_ns() {
  return call<uint64_t, BPF_FUNC_ktime_get_boot_ns>() + memory.clock_offset_ns;
}

extern "C" {

[[gnu::always_inline]] uint64_t packet_mac_body(__sk_buff* buffer, uint64_t k0, uint64_t k1,
                                                uint32_t start) {
  return checked_mac(Packet(buffer, start), {k0, k1});
}

[[gnu::always_inline]] uint64_t frame_mac_body(xdp_md* buffer, uint64_t k0, uint64_t k1,
                                               uint32_t start, uint32_t size) {
  return checked_mac(Frame(buffer, start, size), {k0, k1});
}

[[gnu::always_inline]] int over_share_body(const fastpath::Payer* payer,
                                           const fastpath::Tariff* tariff, uint64_t now) {
  return over_share_here(payer, tariff, now);
}

[[gnu::always_inline]] int find_sender_body(const wire::Envelope* envelope, wire::Secret* secret) {
  return find_sender_here(envelope, secret);
}

[[gnu::always_inline]] int is_vouched_body(const fastpath::Payer* payer, uint64_t voucher) {
  return is_vouched_here(payer, voucher);
}

}  // extern "C"

namespace {

uint32_t this_cpu() { return call<uint32_t, BPF_FUNC_get_smp_processor_id>(); }

// A socket filter returns how many bytes to keep.
int enforce(Verdict verdict, const __sk_buff* buffer) {
  count(verdict, this_cpu());
  return verdict == Verdict::accepted ? buffer->len : 0;
}

bool is_among(const wire::Endpoint& to, const State::Addresses& bound) {
  const uint64_t high = wire::address_word(to, 0);
  const uint64_t low = wire::address_word(to, 1);
  for (const State::Address& one : bound) {
    if (one.port == 0) break;
    // Without branches, which would multiply the verifier's paths.
    const uint64_t differs = ((high ^ one.words[0]) & one.mask[0]) |
                             ((low ^ one.words[1]) & one.mask[1]) | (to.port ^ one.port);
    if (differs == 0) return true;
  }
  return false;
}

}  // namespace

extern "C" {

[[gnu::always_inline]] int steer_body(__sk_buff* buffer) {
  return static_cast<int>(choose_queue(Packet(buffer, 0)));
}

[[gnu::always_inline]] int guard_clients_body(__sk_buff* buffer) {
  return enforce(judge_client(Packet(buffer, kUdpHeaderBytes)), buffer);
}

[[gnu::always_inline]] int guard_mesh_body(__sk_buff* buffer) {
  return enforce(judge_peer(Packet(buffer, kUdpHeaderBytes)), buffer);
}

[[gnu::always_inline]] int guard_interface_body(xdp_md* buffer) {
  Frame frame(buffer);
  if (!frame.parse()) return XDP_PASS;
  const Verdict verdict = is_among(frame.destination(), memory.clients) ? judge_client(frame)
                          : is_among(frame.destination(), memory.mesh)  ? judge_peer(frame)
                                                                        : Verdict::accepted;
  if (verdict == Verdict::accepted) return XDP_PASS;
  count(verdict, this_cpu());
  return XDP_DROP;
}

}  // extern "C"

}  // namespace tessera::gate
