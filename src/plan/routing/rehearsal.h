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

inline constexpr uint32_t kMostRelays = 64;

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
  bool serves = false;  // It passes blocks on to neighbours. Pools never do.
  // Of a pool. Each is drawn like a node's address, in another AS, and the attacker plans without
  // knowing where.
  uint32_t hidden_addresses = 0;
};

// How many serving clients a client knows.
struct KeptNeighbours {
  uint32_t near = 8;  // In its own AS.
  uint32_t far = 24;  // Each in another AS; all that have servers are equally likely.
};

struct RehearsalSetup {
  uint64_t seed = 0;
  std::optional<std::filesystem::path> topology;  // A CAIDA file. Default: the synthetic graph.
  PlacementMode placement = PlacementMode::kSafe;
  uint32_t relays = 1;
  std::vector<RehearsalClient> clients;
  // Exposed pools do what `advise` tells them, which may add an address: see address_count() and
  // hidden_count(). Only with safe placement.
  bool follow_advice = false;
  // With safe placement, a pool's second address is where `advise` would put it: in a relay's host
  // network. Otherwise it is drawn like any node's.
  bool advised_second_network = true;
  // A CSV with the columns asn, family, length and nodes. Clients are drawn over its rows by
  // weight. Default: made-up prefixes.
  std::optional<std::filesystem::path> nodes_by_prefix;
  uint32_t prefixes_per_relay = 1;
  bool pools_may_rent = true;  // If not, no pool has any address in a relay's host network.
  KeptNeighbours kept;
  bool one_way_paths = true;  // False: every link needs both directions, as in release 0.2.0.
};

// How the attacker and its announcements are chosen. Where relays have spare prefixes, it also
// divides its budget between relays and clients as does most harm.
enum class Aim {
  // Every relay's prefix, then more-specifics of the largest pools' prefixes until they hold the
  // ordered share, then of those with most nodes. Of the attackers that leave that share without a
  // relay, it is the one that leaves most hash power with no way at all.
  kMining,
  // It leaves most nodes outside its own AS with no way, knowing who serves.
  kNodes,
  // The same for hash power, by taking every prefix of pools' ASes, the cheapest hash power first.
  kPoolNetworks,
};

struct HijackOrder {
  uint32_t prefixes = 0;  // The attacker's budget.
  double cut_mining_percent = 0;
  Aim aim = Aim::kMining;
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

// Who can still learn and spread blocks, by any way. The model draws who knows whom by itself, so
// this forecasts a rehearsal and does not judge one.
struct ReachReport {
  // These two leave out the clients in the attacker's own AS. The mining power does not.
  double reach_percent = 100;
  uint32_t cut_off_nodes = 0;
  double cut_off_mining_percent = 0;
  // What would be cut off, by the same announcements, without hidden addresses.
  double publicly_cut_off_mining_percent = 0;
  // Of that: what can send nothing in public, so that its blocks expose a hidden address.
  double exposed_mining_percent = 0;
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
  uint32_t attacker_clients = 0;  // Their public address is in the attacker's AS.
  ReachReport reach;
};

// One attack. Each question is whether the attacker gets the packets, because it attracts them or
// because their usual route crosses it. Routing ties go to the attacker.
//
// A client's addresses are numbered: its ordinary ones, its hidden ones, then the hidden ones again
// as they fare once they are exposed and taken.
class Hijack {
 public:
  // A table with a row for each kind of receiver, and a column for each sending network. Relay i
  // sends from network i.
  struct Fates {
    struct Relay {
      uint32_t announced = 0;  // So many of its first prefixes.
      uint32_t announced_row = 0;
      uint32_t usual_row = 0;
    };
    struct Address {
      uint32_t network = 0;
      uint32_t row = 0;
    };

    uint32_t networks = 0;
    std::vector<bool> taken;
    std::vector<Relay> relays;
    std::vector<uint32_t> first_address;  // By client.
    std::vector<Address> addresses;
  };

  Hijack(Fates fates, HijackReport report) : fates_(std::move(fates)), report_(std::move(report)) {}

  // `prefix` says which of the relay's. Replies take the same way from each.
  bool takes_to_relay(uint32_t client, uint32_t address, uint32_t relay,
                      uint32_t prefix = 0) const {
    return takes(address_of(client, address).network, row_of(relay, prefix));
  }
  bool takes_to_client(uint32_t client, uint32_t address, uint32_t relay,
                       uint32_t /*prefix*/ = 0) const {
    return takes(relay, address_of(client, address).row);
  }
  bool takes_between(uint32_t from_client, uint32_t to_client, uint32_t from_address = 0,
                     uint32_t to_address = 0) const {
    return takes(address_of(from_client, from_address).network,
                 address_of(to_client, to_address).row);
  }
  bool takes_mesh(uint32_t from_relay, uint32_t to_relay) const {
    return takes(from_relay, row_of(to_relay, 0));
  }
  const HijackReport& report() const { return report_; }

 private:
  const Fates::Address& address_of(uint32_t client, uint32_t address) const {
    return fates_.addresses[fates_.first_address[client] + address];
  }
  uint32_t row_of(uint32_t relay, uint32_t prefix) const {
    const Fates::Relay& rows = fates_.relays[relay];
    return prefix < rows.announced ? rows.announced_row : rows.usual_row;
  }
  bool takes(uint32_t network, uint32_t row) const {
    return fates_.taken[size_t{row} * fates_.networks + network];
  }

  Fates fates_;
  HijackReport report_;
};

struct World;

class Rehearsal {
 public:
  // Throws InputError for a bad file, or a topology with no room for the relays.
  explicit Rehearsal(const RehearsalSetup& setup);

  std::vector<Asn> relay_ases() const;
  // The setup's number, or 2 for a pool that had 1 and followed the advice to get another.
  uint32_t address_count(uint32_t client) const;
  // Hidden addresses are numbered after those.
  uint32_t hidden_count(uint32_t client) const;
  Asn client_as(uint32_t client, uint32_t address = 0) const;
  // Below prefix_count(). Addresses with the same number are in the same prefix.
  uint32_t client_prefix(uint32_t client, uint32_t address = 0) const;
  uint32_t prefix_count() const;

  // The attacker is the AS, of the largest and a random sample, that does most harm.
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
