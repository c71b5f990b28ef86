#include "routing/reach.h"

#include <numeric>

namespace tessera::routing {
namespace {

std::vector<AsId> joined(std::span<const AsId> first, std::span<const AsId> second) {
  std::vector<AsId> both(first.begin(), first.end());
  both.insert(both.end(), second.begin(), second.end());
  return both;
}

}  // namespace

Reach::Reach(const AsGraph& graph, std::span<const AsId> hosts, std::span<const AsId> clients,
             Ties ties)
    : relays_(hosts.size()),
      clients_(clients.size()),
      senders_(clients_ + relays_),
      to_relays_(graph, hosts, joined(clients, hosts), ties),
      to_clients_(graph, clients, hosts, ties) {
  std::iota(senders_.begin(), senders_.end(), 0);
}

Reach::Batch::Batch(const Reach& reach, std::span<const AsId> attackers)
    : Batch(reach, attackers, reach.senders_) {}

Reach::Batch::Batch(const Reach& reach, std::span<const AsId> attackers,
                    std::span<const uint32_t> clients)
    : relays_(reach.relays_),
      clients_(reach.clients_),
      to_relay_(clients.size() * relays_),
      to_client_(clients.size() * relays_) {
  Sweep::Batch out(reach.to_relays_, attackers);
  out.watch_only(clients);
  for (size_t relay = 0; relay < relays_; ++relay) {
    out.attack(relay);
    for (size_t i = 0; i < clients.size(); ++i)
      to_relay_[i * relays_ + relay] = out.kept(clients[i]);
  }
  Sweep::Batch back(reach.to_clients_, attackers);
  for (size_t i = 0; i < clients.size() && clients[i] < clients_; ++i) {
    back.attack(clients[i]);
    for (size_t relay = 0; relay < relays_; ++relay)
      to_client_[i * relays_ + relay] = back.kept(relay);
  }
}

}  // namespace tessera::routing
