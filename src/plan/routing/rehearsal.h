// The Internet of a rehearsal: which AS and prefix each relay and client address is in, and which
// packets a hijacker gets.
//
// Everything follows from the setup and its seed. Both classes are immutable once made, so any
// thread may ask, and every question about a path takes constant time. Without a hijack, every
// path works. docs/placement.md lists the model's assumptions.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

namespace tessera::routing {

using Asn = uint32_t;

enum class PlacementMode {
  kSafe,   // The planner's. Hosts pin their routes to each other and to direct neighbours.
  kNaive,  // The ASes with most clients, and nothing pinned.
};

struct RehearsalClient {
  bool pool = false;
  double hash_share = 0;   // Any unit: only the proportions count.
  uint32_t addresses = 1;  // Address 0 is public. The others are unlisted and in other ASes.
  // Clients with the same value share their public address.
  std::optional<uint32_t> nat_group;
};

struct RehearsalSetup {
  uint64_t seed = 0;
  std::optional<std::filesystem::path> topology;  // A CAIDA file. Default: the synthetic graph.
  PlacementMode placement = PlacementMode::kSafe;
  uint32_t relays = 1;
  std::vector<RehearsalClient> clients;
  // Exposed pools do what `advise` tells them, which may add an address: see address_count().
  // Only with safe placement.
  bool follow_advice = false;
  // With safe placement, a pool's second address is where `advise` would put it: in a relay's host
  // network. Otherwise it is drawn like any node's.
  bool advised_second_network = true;
};

struct HijackOrder {
  uint32_t prefixes = 0;  // The attacker's budget.
  double cut_mining_percent = 0;
};

struct HijackedPrefix {
  std::string name;  // For people: "relay 3" or "AS64500 prefix 2".
  Asn origin = 0;    // Its rightful AS.
  bool more_specific = false;
  uint32_t nodes = 0;  // Public addresses in it.
  uint32_t pools = 0;
  double mining_percent = 0;
};

// A client that has no relay with both directions intact, from any of its addresses.
struct CutOffClient {
  uint32_t client = 0;
  Asn as = 0;                     // Of its public address.
  bool replies_diverted = false;  // It can still send to `relay`. Otherwise it can send to none.
  uint32_t relay = 0;
  std::vector<Asn> path;  // The diverted packets' way, from their sender's AS to the attacker.
};

struct HijackReport {
  Asn attacker = 0;
  uint32_t attackers_tried = 0;
  std::vector<HijackedPrefix> prefixes;
  // With all relays up and every client allowed to use all of them.
  std::vector<CutOffClient> cut_off;
  double cut_off_mining_percent = 0;
  uint32_t cut_off_nodes = 0;
  uint32_t cut_off_pools = 0;
  uint32_t diverted_mesh_paths = 0;  // Ordered pairs of relays.
  uint32_t mesh_parts = 1;  // Groups of relays that are joined by links that work both ways.
  // What the same announcements do to pools that have only the public peer-to-peer network.
  double cut_off_mining_percent_without_relays = 0;
};

// One attack. Each question is whether the attacker gets the packets, because it attracts them or
// because their usual route crosses it. Routing ties go to the attacker.
class Hijack {
 public:
  bool takes_to_relay(uint32_t client, uint32_t address, uint32_t relay) const {
    return (fates_[path_index(client, address, relay)] & kToRelay) != 0;
  }
  bool takes_to_client(uint32_t client, uint32_t address, uint32_t relay) const {
    return (fates_[path_index(client, address, relay)] & kToClient) != 0;
  }
  bool takes_mesh(uint32_t from_relay, uint32_t to_relay) const {
    return mesh_[from_relay * relays_ + to_relay];
  }
  const HijackReport& report() const { return report_; }

 private:
  friend class Rehearsal;
  static constexpr uint8_t kToRelay = 1;
  static constexpr uint8_t kToClient = 2;

  size_t path_index(uint32_t client, uint32_t address, uint32_t relay) const {
    return size_t{first_address_[client] + address} * relays_ + relay;
  }

  uint32_t relays_ = 0;
  std::vector<uint32_t> first_address_;  // By client.
  std::vector<uint8_t> fates_;
  std::vector<bool> mesh_;
  HijackReport report_;
};

struct World;

class Rehearsal {
 public:
  // Throws InputError for a bad topology file, or one with no room for the relays.
  explicit Rehearsal(const RehearsalSetup& setup);

  std::vector<Asn> relay_ases() const;
  // The setup's number, or 2 for a pool that had 1 and followed the advice to get another.
  uint32_t address_count(uint32_t client) const;
  Asn client_as(uint32_t client, uint32_t address = 0) const;

  // Announces every relay's /24, then more-specifics of the largest pools' prefixes until they hold
  // the ordered share, then of the prefixes with most nodes, as far as the budget goes. The
  // attacker is the AS, of the largest and a random sample, that cuts off most hash power.
  Hijack hijack(const HijackOrder& order) const;

 private:
  std::shared_ptr<const World> world_;
};

// The same order against the same clients, three ways. Each has its own worst attacker.
struct Comparison {
  HijackReport naive;
  HijackReport safe;
  HijackReport advised;
};
// Overrides the setup's `placement` and `follow_advice`.
Comparison compare_placements(RehearsalSetup setup, const HijackOrder& order);

}  // namespace tessera::routing
