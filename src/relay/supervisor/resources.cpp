#include "supervisor/resources.h"

#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>

#include "base/error.h"

namespace tessera::supervisor {
namespace {

// Twelve of the largest blocks that a roster may allow, with their sketches and the waste at the
// ring's end. With the lanes and the shares, a fast path then takes about 110 MB.
constexpr size_t kCacheBytes = 56'000'000;
// Sending a little under the port's rate keeps the queue here, where it has priorities.
constexpr double kPortPart = 0.99;

// Without MFD_CLOEXEC: the children inherit it.
Descriptor memory_file(const char* name, size_t bytes) {
  Descriptor file(checked(memfd_create(name, 0), "making the relay's shared memory"));
  checked(ftruncate(file.get(), static_cast<off_t>(bytes)), "sizing the relay's shared memory");
  return file;
}

wire::Secret random_secret() { return Reader(wire::SecretKey::random_seed()).get<wire::Secret>(); }

}  // namespace

size_t cache_bytes() { return fastpath::Cache::memory_for(kCacheBytes); }

fastpath::Limits limits_for(const settings::MachineConfig& config, double mbit,
                            double block_interval_s) {
  // A client polls each relay three times in the life of a pass, or every third second.
  static_assert(3 * settings::kMostClients <= gate::State::kSeenSlots);
  static_assert(settings::kMostClients / 3 <= gate::kJuniorsPerS / 2);
  fastpath::Plan plan{.block_interval_s = block_interval_s, .threads = config.serving_threads};
  if (config.expected_clients) plan.clients = *config.expected_clients;
  if (mbit > 0) plan.port_bytes_per_s = transfer::mbit_to_bytes_per_s(mbit);
  return fastpath::Limits::of(plan);
}

void set_uplink(SharedState& shared, double mbit) {
  if (mbit > 0) shared.port.set_ceiling(transfer::mbit_to_bytes_per_s(mbit) * kPortPart);
}

void load_fed_keys(gate::Controls* gate, const fastpath::Keyring& keyring, SharedState& shared) {
  const uint64_t version = keyring.version();
  if (version <= std::max<uint64_t>(shared.keys_in_gate, 1)) return;
  if (gate != nullptr) gate->load_keys(keyring);
  shared.keys_in_gate = version;
}

void exchange(gate::Controls& gate, SharedState& shared, Instant now) {
  gate.set_senior_before(shared.fast.gate_senior_before);
  gate.shed(shared.fast.shed_from, shared.fast.shed_until);
  for (uint64_t ticket = 0; shared.fast.overdrawn.pop(ticket);)
    gate.set_overdrawn(ticket, now + fastpath::kDeadline);
  for (size_t i = 0; i < fastpath::kVerdicts; ++i) {
    const auto verdict = static_cast<fastpath::Verdict>(i);
    shared.gate.add(verdict, gate.count(verdict) - shared.gate[verdict]);
  }
}

Resources::Memory::Memory(const char* name, size_t bytes)
    : file(memory_file(name, bytes)), mapping(file.get(), Mapping::Access::write) {}

Resources::Resources(const settings::RelayConfig& config)
    : Resources(config, settings::choose_ports(config), config.roster->chain.block_interval_s) {
  const Memory& keyring = mesh_keyring_.emplace("tessera-mesh-keyring", sizeof(fastpath::Keyring));
  std::construct_at(&keyring.mapping.as<fastpath::Keyring>(),
                    keyring_.mapping.as<fastpath::Keyring>().pass_key());
  std::array doors{-1, -1};
  checked(socketpair(AF_UNIX, SOCK_DGRAM, 0, doors.data()), "making the feed's sockets");
  doors_ = {Descriptor(doors[0]), Descriptor(doors[1])};
  auto& descriptors = descriptors_.mapping.as<Descriptors>();
  descriptors.mesh_keyring = keyring.file.get();
  descriptors.front_door = doors[0];
  descriptors.slow_door = doors[1];
  adopt(config, false);
  listed_ = {config.listen, config.mesh_listen};
  open_sockets(config);
}

Resources::Resources(const settings::FrontConfig& config)
    : Resources(config, settings::choose_ports(config), fastpath::Plan{}.block_interval_s) {
  require_gate(config, ports_);
  shared().fast.answers_until = kLongAgo;
  settings::share_config(config_.get(), config);
  open_sockets(config);
}

Resources::Resources(const settings::MachineConfig& config, settings::Ports ports,
                     double block_interval_s)
    : ports_(std::move(ports)),
      limits_(limits_for(config, ports_.uplink_mbit, block_interval_s)),
      descriptors_("tessera-descriptors", sizeof(Descriptors)),
      shared_("tessera-state", sizeof(SharedState)),
      accounts_("tessera-accounts", limits_.fast.share_lines * sizeof(fastpath::ShareLine)),
      keyring_("tessera-keyring", sizeof(fastpath::Keyring)),
      cache_("tessera-cache", cache_bytes()),
      config_(memory_file("tessera-config", 0)),
      editions_(memory_file("tessera-editions", 0)) {
  std::construct_at(&shared());
  shared().limits = limits_;
  set_uplink(shared(), ports_.uplink_mbit);
  std::construct_at(&keyring_.mapping.as<fastpath::Keyring>(), random_secret());
  open_gate(config);

  Descriptors& descriptors = *std::construct_at(&descriptors_.mapping.as<Descriptors>());
  descriptors.shared = shared_.file.get();
  descriptors.accounts = accounts_.file.get();
  descriptors.keyring = keyring_.file.get();
  descriptors.cache = cache_.file.get();
  descriptors.config = config_.get();
  descriptors.editions = editions_.get();
  descriptors.threads = config.serving_threads;
}

void Resources::open_sockets(const settings::MachineConfig& config) {
  listening_ = listening_.moved(ports_, {}, spares_);
  spares_.fill();
  publish_sockets();
  for (const std::string& name : config.xdp_interfaces) {
    if (gate_) interfaces_.push_back(gate_->guard_interface(name));
  }
}

void Resources::open_gate(const settings::MachineConfig& config) {
  try {
    gate_.emplace(!config.xdp_interfaces.empty());
    shared().gate_loaded = true;
  } catch (const gate::Unavailable& error) {
    no_gate_because_ = error.what();
  }
}

void Resources::require_gate(const settings::MachineConfig& config,
                             const settings::Ports& ports) const {
  const bool on_loopback = std::ranges::all_of(ports.clients, wire::is_loopback) &&
                           std::ranges::all_of(ports.mesh, wire::is_loopback);
  if (!gate_ && !on_loopback && !config.lab.allow_no_gate) {
    throw gate::Unavailable("{}", no_gate_because_);
  }
}

void Resources::adopt(const settings::RelayConfig& config, bool moves) {
  const settings::Ports ports = moves ? settings::choose_ports(config) : ports_;
  require_gate(config, ports);
  Listening listening = moves ? listening_.moved(ports, ports_, spares_) : Listening{};
  auto& keyring = mesh_keyring_.value().mapping.as<fastpath::Keyring>();
  keyring.load(*config.roster, config.id, config.keys);
  keyring_.mapping.as<fastpath::Keyring>().load_client_keys(keyring.client_keys());
  if (gate_) gate_->load_keys(keyring);
  settings::share_config(config_.get(), config);
  if (!moves) return;
  ports_ = ports;
  listed_ = {config.listen, config.mesh_listen};
  listening_ = std::move(listening);
  publish_sockets();
  descriptors_.mapping.as<Descriptors>().moves = ++shared().moves;
}

void Resources::publish_sockets() {
  auto& descriptors = descriptors_.mapping.as<Descriptors>();
  descriptors.clients.clear();
  descriptors.mesh.clear();
  if (gate_) gate_->forget_addresses();
  for (const auto& port : listening_.clients) {
    auto& group = descriptors.clients.emplace_back();
    std::ranges::transform(port->sockets, group.begin(), &Descriptor::get);
    if (gate_) {
      gate_->guard_clients(group);
    } else {
      gate::steer_by_type(group);
    }
  }
  for (const auto& port : listening_.mesh) {
    descriptors.mesh.push_back(port->sockets.front().get());
    if (gate_) gate_->guard_mesh(descriptors.mesh.back());
  }
}

void Resources::exchange_with_gate() {
  if (!mesh_keyring_)
    load_fed_keys(gate_ ? &*gate_ : nullptr, keyring_.mapping.as<fastpath::Keyring>(), shared());
  if (gate_) exchange(*gate_, shared(), monotonic_now());
}

}  // namespace tessera::supervisor
