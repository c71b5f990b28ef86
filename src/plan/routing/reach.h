// Which paths between clients and relays survive when the prefixes at both ends are hijacked.
#pragma once

#include "routing/sweep.h"

namespace tessera::routing {

class Reach {
 public:
  Reach(const AsGraph& graph, std::span<const AsId> hosts, std::span<const AsId> clients,
        Ties ties);

  // Each answer holds the attackers against which the path still works. Relays and clients are
  // given by their place in the lists.
  class Batch {
   public:
    // For every client, and the mesh.
    Batch(const Reach& reach, std::span<const AsId> attackers);
    // For some clients only, which are then given by their place in `clients`.
    Batch(const Reach& reach, std::span<const AsId> attackers, std::span<const uint32_t> clients);

    Lanes to_relay(size_t client, size_t relay) const {
      return to_relay_[client * relays_ + relay];
    }
    Lanes to_client(size_t client, size_t relay) const {
      return to_client_[client * relays_ + relay];
    }
    Lanes mesh(size_t from, size_t to) const { return to_relay(clients_ + from, to); }

   private:
    size_t relays_;
    size_t clients_;
    std::vector<Lanes> to_relay_;
    std::vector<Lanes> to_client_;
  };

 private:
  size_t relays_;
  size_t clients_;
  std::vector<uint32_t> senders_;  // 0, 1, ...: the clients, then the relays.
  Sweep to_relays_;
  Sweep to_clients_;
};

}  // namespace tessera::routing
