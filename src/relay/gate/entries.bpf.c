// The gate's programs and global functions, as the kernel sees them. Each is only a shell round its
// body in gate.bpf.cpp: the kernel needs their types, and rejects type information made from C++.
//
// The verifier checks a global function once, on its own. Inlined, those here multiply the
// paths through a program beyond what Linux 6 will follow.
#include <linux/bpf.h>
// It needs the types above.
#include <bpf/bpf_helpers.h>

// Stand-ins that tell the verifier how much memory an argument points to.
struct two_words {
  __u64 of[2];
};
struct three_words {
  __u64 of[3];
};
struct four_words {
  __u64 of[4];
};

__u64 packet_mac_body(void* buffer, __u64 k0, __u64 k1, __u32 start);
__u64 frame_mac_body(void* buffer, __u64 k0, __u64 k1, __u32 start, __u32 size);
int over_share_body(void* payer, void* tariff, __u64 now);
int find_sender_body(void* envelope, void* secret);
int is_vouched_body(void* payer, __u64 voucher);
int steer_body(void* buffer);
int guard_clients_body(void* buffer);
int guard_mesh_body(void* buffer);
int guard_interface_body(void* buffer);

#define GLOBAL __attribute__((noinline))
#define PROGRAM __attribute__((section("socket")))

GLOBAL __u64 packet_mac(struct __sk_buff* buffer, __u64 k0, __u64 k1, __u32 start) {
  return packet_mac_body(buffer, k0, k1, start);
}
GLOBAL __u64 frame_mac(struct xdp_md* buffer, __u64 k0, __u64 k1, __u32 start, __u32 size) {
  return frame_mac_body(buffer, k0, k1, start, size);
}
GLOBAL int over_share(struct four_words* payer, struct three_words* tariff, __u64 now) {
  return payer && tariff ? over_share_body(payer, tariff, now) : 1;
}
GLOBAL int find_sender(struct three_words* envelope, struct two_words* secret) {
  return envelope && secret ? find_sender_body(envelope, secret) : -1;
}
GLOBAL int is_vouched(struct four_words* payer, __u64 voucher) {
  return payer ? is_vouched_body(payer, voucher) : 0;
}

PROGRAM int steer_in_full(struct __sk_buff* buffer) { return steer_body(buffer); }
PROGRAM int guard_clients_in_full(struct __sk_buff* buffer) { return guard_clients_body(buffer); }
PROGRAM int guard_mesh_in_full(struct __sk_buff* buffer) { return guard_mesh_body(buffer); }
// "frags" lets it onto an interface with jumbo frames.
SEC("xdp.frags") int guard_interface(struct xdp_md* buffer) { return guard_interface_body(buffer); }

// A program's size counts against its socket's net.core.optmem_max, which is 20 KB before Linux 6.9.
// So what is attached only jumps to the programs above. With nothing to jump to, it drops.
enum { STEER, GUARD_CLIENTS, GUARD_MESH, PROGRAMS };
struct {
  __uint(type, BPF_MAP_TYPE_PROG_ARRAY);
  __uint(max_entries, PROGRAMS);
  __type(key, __u32);
  __array(values, int(void*));
} programs SEC(".maps") = {.values = {[STEER] = (void*)steer_in_full,
                                      [GUARD_CLIENTS] = (void*)guard_clients_in_full,
                                      [GUARD_MESH] = (void*)guard_mesh_in_full}};

static int jump(struct __sk_buff* buffer, __u32 program) {
  bpf_tail_call(buffer, &programs, program);
  return 0;
}
PROGRAM int steer(struct __sk_buff* buffer) { return jump(buffer, STEER); }
PROGRAM int guard_clients(struct __sk_buff* buffer) { return jump(buffer, GUARD_CLIENTS); }
PROGRAM int guard_mesh(struct __sk_buff* buffer) { return jump(buffer, GUARD_MESH); }
