// Records for the checker what relays and honest servers send to clients, before any attacker has
// touched it.
#pragma once

#include <set>

#include "sim/network.h"
#include "wire/nonce_tree.h"

namespace tessera::sim {

class ClientHost;
class Observer;
class World;

class Wiretap {
 public:
  Wiretap(World& world, Observer& observer) : world_(world), observer_(observer) {}

  void on_packet(const Packet& packet);
  void served(HostId host, const ledger::Hash& block, const char* how);
  // When the attestation with this root was signed.
  Time signed_at(const wire::Nonce& root) const { return attested_.at(root); }

 private:
  void on_neighbour_packet(const ClientHost& sender, const Packet& packet);
  bool is_signed_lie(ByteView announcement) const;
  void note_request(const Packet& packet);
  void on_served(const Packet& packet);

  World& world_;
  Observer& observer_;
  std::unordered_map<uint64_t, ledger::Hash> requests_;  // by token
  std::set<ledger::Hash> pages_;                         // of forecasts
  std::set<ledger::Hash> served_;
  std::map<wire::Nonce, Time> attested_;
};

}  // namespace tessera::sim
