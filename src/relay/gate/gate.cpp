#include "gate/gate.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <linux/filter.h>
#include <linux/if_link.h>
#include <net/if.h>
#include <sys/mman.h>
#include <sys/socket.h>

#include <fstream>
#include <system_error>

#include "net/udp.h"
#include "object_digest.h"

asm(".pushsection .rodata\n"
    ".balign 8\n"
    "tessera_gate_begin:\n"
    ".incbin \"" TESSERA_GATE_OBJECT
    "\"\n"
    "tessera_gate_end:\n"
    ".popsection");
extern "C" [[gnu::visibility("hidden")]] const char tessera_gate_begin[], tessera_gate_end[];

namespace tessera::gate {
namespace {

bpf_object* open_object() {
  libbpf_set_print(nullptr);
  bpf_object* object =
      bpf_object__open_mem(tessera_gate_begin, tessera_gate_end - tessera_gate_begin, nullptr);
  if (object == nullptr) throw_errno("reading the embedded gate");
  return object;
}

void list_address(int socket, State::Addresses& list) {
  const wire::Endpoint bound = net::local_address(socket);
  // The wildcard of IPv4 keeps the twelve bytes that mark the family. That of IPv6 stands for
  // both families, as it does in the settings.
  const uint64_t low_mask = !is_wildcard(bound) ? UINT64_MAX : is_ipv4(bound) ? UINT32_MAX : 0;
  const uint64_t high_mask = low_mask == 0 ? 0 : UINT64_MAX;
  State::Address* free = std::ranges::find(list, 0U, &State::Address::port);
  assert(free != std::end(list));
  *free = {{address_word(bound, 0), address_word(bound, 1)}, {high_mask, low_mask}, bound.port};
}

// In a time namespace, the monotonic clock of the processes that make the passes is ahead of the
// kernel's by this much. A kernel that has no such namespaces has no such file.
Duration clock_offset() {
  std::ifstream offsets("/proc/self/timens_offsets");
  std::string clock;
  for (int64_t seconds = 0, nanoseconds = 0; offsets >> clock >> seconds >> nanoseconds;) {
    if (clock == "boottime") return seconds * 1s + nanoseconds * 1ns;
  }
  return 0s;
}

}  // namespace

Gate::Gate(bool for_interfaces) : object_(open_object(), bpf_object__close) {
  bpf_program__set_autoload(bpf_object__find_program_by_name(object_.get(), "guard_interface"),
                            for_interfaces);
  bpf_map* memory = bpf_object__find_map_by_name(object_.get(), ".bss");
  bpf_map__set_map_flags(memory, BPF_F_MMAPABLE);
  if (const int error = -bpf_object__load(object_.get()); error != 0) {
    throw Unavailable(
        "cannot load the kernel gate ({}); it needs the capabilities "
        "CAP_BPF and CAP_PERFMON, which the packaged service has",
        std::generic_category().message(error));
  }
  void* start =
      mmap(nullptr, sizeof(State), PROT_READ | PROT_WRITE, MAP_SHARED, bpf_map__fd(memory), 0);
  if (start == MAP_FAILED) throw_errno("mapping the gate's memory");
  state_ = static_cast<State*>(start);
  state_->clock_offset_ns = clock_offset() / 1ns;
}

Gate::~Gate() { munmap(state_, sizeof(State)); }

void Controls::load_keys(const fastpath::Keyring& keyring) {
  state_->pass_key = keyring.pass_key();
  const uint32_t spare = 1 - state_->current_keys;
  keyring.copy_table(state_->keys[spare]);
  std::atomic_ref(state_->current_keys) = spare;
}

void Controls::set_senior_before(uint32_t admitted) {
  std::atomic_ref(state_->senior_before) = admitted;
}

void Controls::shed(uint32_t admitted, Instant until) {
  std::atomic_ref(state_->shed_from) = admitted;
  std::atomic_ref(state_->shed_until_ns) = std::max(until, Instant{}).time_since_epoch() / 1ns;
}

void Controls::set_overdrawn(uint64_t ticket, Instant until) {
  state_->overdrawn_slot(ticket) = {ticket, static_cast<uint64_t>(until.time_since_epoch() / 1ns)};
}

int Gate::program(const char* name) const {
  return bpf_program__fd(bpf_object__find_program_by_name(object_.get(), name));
}

void Gate::attach(int socket, int option, const char* name) const {
  const int fd = program(name);
  checked(setsockopt(socket, SOL_SOCKET, option, &fd, sizeof fd), "attaching the gate");
}

void Gate::guard_clients(SocketGroup group) const {
  for (const int socket : group) attach(socket, SO_ATTACH_BPF, "guard_clients");
  attach(group.front(), SO_ATTACH_REUSEPORT_EBPF, "steer");
  list_address(group.front(), state_->clients);
}

void Gate::forget_addresses() const {
  std::ranges::fill(state_->clients, State::Address{});
  std::ranges::fill(state_->mesh, State::Address{});
}

void Gate::guard_mesh(int socket) const {
  attach(socket, SO_ATTACH_BPF, "guard_mesh");
  list_address(socket, state_->mesh);
}

// Only in the driver: the kernel's own stand-in would show it whole trains.
Descriptor Gate::guard_interface(const std::string& name) const {
  const bpf_link_create_opts options{.sz = sizeof options, .flags = XDP_FLAGS_DRV_MODE};
  const auto index = static_cast<int>(if_nametoindex(name.c_str()));
  const int link =
      index == 0 ? -ENODEV : bpf_link_create(program("guard_interface"), index, BPF_XDP, &options);
  if (link < 0) {
    throw Unavailable(
        "cannot put the gate on {} ({}); it needs an interface whose driver has XDP and no other "
        "XDP program, and CAP_NET_ADMIN",
        name, std::generic_category().message(-link));
  }
  return Descriptor(link);
}

uint64_t Controls::count(fastpath::Verdict verdict) const {
  uint64_t sum = 0;
  for (State::Counts& cpu : state_->counts) {
    sum += std::atomic_ref(cpu.of[static_cast<size_t>(verdict)]).load(std::memory_order_relaxed);
  }
  return sum;
}

void steer_by_type(SocketGroup group) {
  using wire::Type;
  const auto choose = [](Queue queue) -> sock_filter {
    return BPF_STMT(BPF_RET | BPF_K, static_cast<uint32_t>(queue));
  };
  const auto next_if = [](auto value) -> sock_filter {
    return BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, static_cast<uint32_t>(value), 0, 1);
  };
  // clang-format off
  std::array code = std::to_array<sock_filter>({
      BPF_STMT(BPF_LDX | BPF_IMM, 0),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, offsetof(wire::Envelope, type)),
      next_if(Type::carried), BPF_STMT(BPF_LDX | BPF_IMM, sizeof(wire::CarriedHead)),
      BPF_STMT(BPF_LD | BPF_B | BPF_IND, offsetof(wire::Envelope, type)),
      next_if(Type::join), choose(Queue::joins),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, static_cast<uint32_t>(Type::poll), 0, 4),
      BPF_STMT(BPF_LD | BPF_H | BPF_IND, offsetof(wire::Envelope, epoch)),
      next_if(0), choose(Queue::requests),
      choose(Queue::polls),
      next_if(Type::request), choose(Queue::requests),
      BPF_STMT(BPF_ALU | BPF_AND | BPF_K, wire::kSlowPathMask),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, static_cast<uint32_t>(Type::subscribe), 1, 0),
      choose(Queue::hellos),
      BPF_STMT(BPF_LD | BPF_H | BPF_IND, offsetof(wire::Envelope, epoch)),
      next_if(0), choose(Queue::slow_pools),
      choose(Queue::slow_nodes),
  });
  // clang-format on
  const sock_fprog program{.len = code.size(), .filter = code.data()};
  checked(setsockopt(group.front(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof program),
          "steering a client port");
}

}  // namespace tessera::gate
