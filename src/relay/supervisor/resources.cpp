#include "supervisor/resources.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

#include "base/error.h"
#include "net/udp.h"

namespace tessera::supervisor {
namespace {

// Twelve of the largest blocks with their sketches, and the waste at the ring's end.
constexpr size_t kCachedBlocks = 14;
// For chains of small blocks. With the lanes and the shares, a fast path then takes about 110 MB.
constexpr size_t kLeastCacheBytes = 56'000'000;
// Sending a little under the port's rate keeps the queue here, where it has priorities.
constexpr double kPortPart = 0.99;

size_t cache_bytes(const settings::RelayConfig& config) {
  return fastpath::Cache::memory_for(
      std::max(kLeastCacheBytes, kCachedBlocks * config.roster->chain.max_block_bytes));
}

// Without MFD_CLOEXEC: the children inherit it.
Descriptor memory_file(const char* name, size_t bytes) {
  Descriptor file(checked(memfd_create(name, 0), "making the relay's shared memory"));
  checked(ftruncate(file.get(), static_cast<off_t>(bytes)), "sizing the relay's shared memory");
  return file;
}

wire::Secret random_secret() { return Reader(wire::SecretKey::random_seed()).get<wire::Secret>(); }

}  // namespace

Resources::Memory::Memory(const char* name, size_t bytes)
    : file(memory_file(name, bytes)), mapping(file.get(), Mapping::Access::write) {}

Resources::Resources(const settings::RelayConfig& config)
    : ports_(settings::choose_ports(config)),
      descriptors_("tessera-descriptors", sizeof(Descriptors)),
      shared_("tessera-state", sizeof(SharedState)),
      keyring_("tessera-keyring", sizeof(fastpath::Keyring)),
      cache_("tessera-cache", cache_bytes(config)),
      config_(memory_file("tessera-config", 0)) {
  std::construct_at(&shared());
  if (ports_.uplink_mbit > 0) {
    shared().port.set_rate(transfer::mbit_to_bytes_per_s(ports_.uplink_mbit) * kPortPart);
  }
  std::construct_at(&keyring_.mapping.as<fastpath::Keyring>(), random_secret());
  open_gate(config);
  adopt(config);

  Descriptors& descriptors = *std::construct_at(&descriptors_.mapping.as<Descriptors>());
  descriptors.shared = shared_.file.get();
  descriptors.keyring = keyring_.file.get();
  descriptors.cache = cache_.file.get();
  descriptors.config = config_.get();
  descriptors.threads = config.serving_threads;
  for (const wire::Endpoint& address : ports_.clients) {
    descriptors.clients.push_back(bind_client_address(address));
  }
  for (const wire::Endpoint& address : ports_.mesh) {
    descriptors.mesh.push_back(
        keep(net::bind_udp(address, {.timestamps = true, .one_family = true})));
    if (gate_) gate_->guard_mesh(descriptors.mesh.back());
  }
  for (const std::string& name : config.xdp_interfaces) {
    if (gate_) interfaces_.push_back(gate_->guard_interface(name));
  }
}

void Resources::open_gate(const settings::RelayConfig& config) {
  try {
    gate_.emplace(!config.xdp_interfaces.empty());
    shared().gate_loaded = true;
  } catch (const gate::Unavailable& error) {
    const bool on_loopback = std::ranges::all_of(ports_.clients, wire::is_loopback) &&
                             std::ranges::all_of(ports_.mesh, wire::is_loopback);
    if (!on_loopback && !config.lab.allow_no_gate) throw;
    no_gate_because_ = error.what();
  }
}

void Resources::adopt(const settings::RelayConfig& config) {
  auto& keyring = keyring_.mapping.as<fastpath::Keyring>();
  keyring.load(*config.roster, config.id, config.keys);
  if (gate_) gate_->load_keys(keyring);
  settings::share_config(config_.get(), config);
}

int Resources::keep(Descriptor socket) {
  checked(fcntl(socket.get(), F_SETFD, 0), "passing a socket on");
  return sockets_.emplace_back(std::move(socket)).get();
}

std::array<int, gate::kQueues> Resources::bind_client_address(const wire::Endpoint& address) {
  std::array<int, gate::kQueues> group{};
  for (size_t i = 0; i < group.size(); ++i) {
    const bool slow = std::ranges::count(kSlowQueues, static_cast<gate::Queue>(i)) > 0;
    group[i] =
        keep(net::bind_udp(address, {.timestamps = slow, .reuse_port = i > 0, .one_family = true}));
    // The first socket offers to share its port only once it has it, so it cannot join the group
    // of another relay.
    const int on = 1;
    checked(setsockopt(group[i], SOL_SOCKET, SO_REUSEPORT, &on, sizeof on), "sharing a port");
  }
  if (gate_) {
    gate_->guard_clients(group);
  } else {
    gate::steer_by_type(group);
  }
  return group;
}

void Resources::exchange_with_gate() {
  if (!gate_) return;
  gate_->set_senior_before(shared().fast.gate_senior_before);
  const Instant until = monotonic_now() + fastpath::kDeadline;
  for (uint64_t ticket = 0; shared().fast.overdrawn.pop(ticket);)
    gate_->set_overdrawn(ticket, until);
  for (size_t i = 0; i < fastpath::kVerdicts; ++i) {
    const auto verdict = static_cast<fastpath::Verdict>(i);
    shared().gate.add(verdict, gate_->count(verdict) - shared().gate[verdict]);
  }
}

}  // namespace tessera::supervisor
