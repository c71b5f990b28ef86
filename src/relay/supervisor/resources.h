// What the supervisor owns and its children inherit: shared memory, sockets, and the gate on them.
#pragma once

#include "gate/gate.h"
#include "settings/relay_config.h"
#include "supervisor/child_resources.h"
#include "supervisor/listening.h"

namespace tessera::supervisor {

// How often the supervisor looks after its children and the gate.
inline constexpr Duration kTendingPeriod = 100ms;

size_t cache_bytes();
// For both, 0 is uncapped.
fastpath::Limits limits_for(const settings::MachineConfig& config, double mbit,
                            double block_interval_s);
void set_uplink(SharedState& shared, double mbit);
// For a front on a machine of its own. The gate may be null.
void load_fed_keys(gate::Controls* gate, const fastpath::Keyring& keyring, SharedState& shared);
// Tells the gate who is senior, and the shared state what the gate has counted.
void exchange(gate::Controls& gate, SharedState& shared, Instant now);

class Resources {
 public:
  // Needs privileges for the gate. Throws InputError if an address is taken, or if the gate cannot
  // be loaded and this relay may not run without it.
  explicit Resources(const settings::RelayConfig& config);
  explicit Resources(const settings::FrontConfig& config);

  // Puts the settings and their keys in force. Changes nothing if it refuses them. New addresses
  // are for children that start afterwards.
  void adopt(const settings::RelayConfig& config, bool moves);
  bool listens_as(const settings::RelayConfig& config) const {
    return listed_ == std::pair(config.listen, config.mesh_listen);
  }
  void exchange_with_gate();

  const settings::Ports& ports() const { return ports_; }
  // Empty if the gate is loaded.
  const std::string& no_gate_because() const { return no_gate_because_; }
  SharedState& shared() const { return shared_.mapping.as<SharedState>(); }
  int editions_file() const { return editions_.get(); }
  int descriptors_file() const { return descriptors_.file.get(); }

 private:
  struct Memory {
    Memory(const char* name, size_t bytes);
    Descriptor file;
    Mapping mapping;
  };
  Resources(const settings::MachineConfig& config, settings::Ports ports, double block_interval_s);
  void open_sockets(const settings::MachineConfig& config);
  void open_gate(const settings::MachineConfig& config);
  void require_gate(const settings::MachineConfig& config, const settings::Ports& ports) const;
  void publish_sockets();

  settings::Ports ports_;
  std::pair<std::vector<wire::Endpoint>, std::vector<wire::Endpoint>>
      listed_;  // What they are for.
  fastpath::Limits limits_;
  Memory descriptors_;
  Memory shared_;
  Memory accounts_;
  Memory keyring_;
  std::optional<Memory> mesh_keyring_;
  std::array<Descriptor, 2> doors_;
  Memory cache_;
  Descriptor config_;
  Descriptor editions_;
  std::optional<gate::Gate> gate_;
  std::string no_gate_because_;
  SpareSockets spares_;
  Listening listening_;
  std::vector<Descriptor> interfaces_;  // that the gate is on
};

}  // namespace tessera::supervisor
