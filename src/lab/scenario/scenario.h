// A rehearsal as its file describes it. scenarios/README.md explains every key.
//
// Every time counts from the first block. A Scenario from read_scenario() is consistent: each
// index and name in it refers to something that exists.
#pragma once

#include <filesystem>
#include <variant>

#include "miner/miner.h"
#include "model/on_path.h"
#include "routing/rehearsal.h"
#include "scenario/spans.h"
#include "scenario/world_map.h"

namespace tessera::scenario {

// Bit I: relay I.
using RelaySet = uint64_t;
constexpr bool has(RelaySet set, uint32_t relay) { return (set >> relay & 1) != 0; }
constexpr RelaySet only(uint32_t relay) { return RelaySet{1} << relay; }
constexpr RelaySet all_of(uint32_t relays) { return relays < 64 ? only(relays) - 1 : ~RelaySet{0}; }
std::vector<uint32_t> members(RelaySet set);

using model::Range;

// Of a draw from the seed. Each has a stream of its own, so adding an event to a scenario changes
// no link or miner.
enum class Purpose : uint8_t {
  links,
  mesh,
  arrivals,
  miners,
  flaws,
  rebinds,
  mixture,
  mesh_fate,
  places,
  servers,
  rogues,
  rivals,
};

struct ClientClass {
  std::string name;
  bool pool = false;
  uint32_t first = 0;  // Clients are numbered class by class, nodes before pools.
  uint32_t count = 0;
  std::optional<double> hash_percent;  // Of the whole class. Nothing: Zipf over all pools.
  Range rtt_ms;
  Range access_ms;  // With a map, in place of rtt_ms.
  Range loss_percent;
  Range downlink_mbit;  // 0, here and below: no cap.
  Range uplink_mbit;
  uint32_t mtu = 0;
  Range known_tx_percent;
  double serving_percent = 0;
  std::optional<double> budget_spent_percent{};  // So much of its servers' day has gone.
  RelaySet relays = 0;
  uint32_t clients_per_address = 1;
  uint32_t addresses = 1;
  uint32_t hidden_addresses = 0;
  std::optional<Duration> join_at;
  bool knows_chain = true;
};

inline constexpr size_t kDefaultBlockBytes = 1'500'000;

// Who holds a block's transactions, and which others travel with them.
struct TransactionMix {
  double unseen_percent = 0;
  double unmined_percent = 0;
  double shared_percent = 100;  // With the other blocks on the same parent.
  bool mixed_fees = false;      // The miner takes the dearest that wait.
  double intervals = 1;         // With mixed fees: so many blocks' worth arrive before it.
};

struct BlockSeries {
  uint32_t count = 0;
  size_t bytes = kDefaultBlockBytes;
  Duration interval{};
  bool poisson = false;
  // Transactions arrive at `bytes` an interval, and each block takes the oldest that wait.
  bool steady = false;
  Duration spread = 2s;  // Then each pool gets them up to this much later than the miner.
  double rival_percent = 0;
  TransactionMix transactions;
};

struct ListedBlock {
  Duration at{};
  size_t bytes = kDefaultBlockBytes;
  std::optional<uint32_t> pool;
  std::optional<int> parent;  // -1: the chain before the first block.
  std::vector<uint32_t> via;
  TransactionMix transactions;
  bool rival = false;              // Of the block before it, so another pool mines it.
  std::optional<Span> arrivals;    // Of its transactions, if they come steadily.
  std::vector<miner::Flaw> flaws;  // Empty: valid. Otherwise one of them is drawn.
};

enum class Part : uint8_t { all, fast, slow };

struct Flood {
  enum class Kind : uint8_t { hello, request, garbage, mixed, replay };
  Kind kind = Kind::mixed;
  double packets_per_s = 0;
  bool spoof_clients = false;
  uint32_t train = 64;  // Datagrams in one send.
};
struct Greedy {
  uint32_t clients = 0;
  Duration quiet{};  // For this long they only poll.
  Duration join_gap{};
  bool renew = false;
  bool modest = false;
  bool lanes = false;
};
struct Poison {
  enum class Kind : uint8_t { flawed, mutant, stall };
  Kind kind = Kind::flawed;
  std::vector<miner::Flaw> flaws;  // Taken in turn.
  double per_s = 1;
  std::optional<size_t> bytes;  // Of each flawed block.
};
struct Hijack {
  using Mode = model::Fate;
  routing::HijackOrder order;
  Mode mode = Mode::drop;
};
struct Cut {
  uint32_t client_class = 0;
  bool replay = false;
};
struct Kill {
  enum class Disk : uint8_t { kept, empty, old };
  Part part = Part::all;
  Disk disk = Disk::kept;
};
struct Pause {
  Part part = Part::all;
};
// Strikes the event's fronts, and no slow path. Front 0 is on the slow path's machine.
struct FrontFault {
  enum class Kind : uint8_t { kill, pause, cut_feed };
  Kind kind = Kind::kill;
};
struct Partition {
  std::vector<RelaySet> sides;
  bool one_way = false;

  bool loses(uint32_t from, uint32_t to) const;
};
struct Clock {
  double skew_s = 0;
};
struct Rebind {
  double share = 1;
};
struct Fork {
  uint32_t depth = 0;
  std::optional<size_t> bytes;  // Of each block of the branch.
};

struct Rogue {
  enum class Kind : uint8_t {
    silent,
    stall,
    corrupt,
    old,
    invalid,
    leave,
    padded,
    withholding,
    mute,
    hoarding,
    asking,
    mixed
  };
  Kind kind = Kind::mixed;
  double share = 1;  // Of the serving clients.
};

// The keys of the event's relays are replaced, by a signed roster.
struct Revoke {};
inline constexpr Duration kRosterDeadline = 15s;  // for every client to take it

struct Event {
  using Action = std::variant<Flood, Greedy, Poison, Hijack, Cut, Kill, Pause, Partition, Clock,
                              Rebind, Fork, Rogue, Revoke, FrontFault>;
  Span when;  // Without `for_s` it ends at kForever.
  RelaySet relays = 0;
  Action action;
  std::string name;     // Its `do`.
  std::string details;  // For people.
  RelaySet fronts = 1;  // Bit I: front I of each of `relays`.

  template <class T>
  const T* as() const {
    return std::get_if<T>(&action);
  }
  bool empties_disk() const { return as<Kill>() && as<Kill>()->disk == Kill::Disk::empty; }
};

struct Scenario {
  std::string name;
  uint64_t seed = 0;
  uint32_t relays = 0;
  uint32_t nodes = 0;
  uint32_t pools = 0;
  uint32_t fronts_per_relay = 1;
  // For each front, by relay; 0 is no limit. The first is what it believes, and the others are
  // true.
  std::vector<double> relay_uplink_mbit;
  std::vector<double> relay_port_mbit;
  std::vector<double> relay_port_packets_per_s;

  std::optional<WorldMap> map;
  std::optional<std::filesystem::path> topology;
  routing::PlacementMode placement = routing::PlacementMode::kSafe;
  bool follow_advice = false;
  std::optional<std::filesystem::path> nodes_by_prefix;
  uint32_t prefixes_per_relay = 1;
  uint32_t silent_servers = 0;    // An attacker's, which are listed before any honest one.
  bool pools_may_rent = true;     // An address in a relay's network.
  bool two_way_attacker = false;  // Hijacks are aimed as if clients used no one-way paths.
  Range mesh_rtt_ms;
  Range mesh_loss_percent;

  // What the chain has before the run, beyond the little that the run needs.
  uint32_t old_blocks = 0;
  uint32_t old_coins = 0;
  bool long_backlogs = true;  // If not, a restarted relay has kRestartGrace whatever it lacks.

  std::vector<ClientClass> classes;
  std::variant<BlockSeries, std::vector<ListedBlock>> blocks;
  std::vector<Event> events;

  // Each front has one. They are numbered front by front, so a relay's own has the relay's number.
  uint32_t machines() const { return relays * fronts_per_relay; }
  uint32_t machine_of(uint32_t relay, uint32_t front) const { return front * relays + relay; }
  uint32_t relay_of(uint32_t machine) const { return machine % relays; }
  uint32_t front_of(uint32_t machine) const { return machine / relays; }
  uint32_t clients() const { return nodes + pools; }
  uint32_t client_of_pool(uint32_t pool) const { return nodes + pool; }
  bool has_serving_class() const;
  uint32_t class_index(uint32_t client) const;
  const ClientClass& class_of(uint32_t client) const { return classes[class_index(client)]; }
  // When any event of this kind is under way at any of `at`.
  template <class T>
  Spans during(RelaySet at = ~RelaySet{0}) const {
    Spans spans;
    for (const Event& event : events) {
      if (event.as<T>() && (event.relays & at) != 0) spans |= event.when;
    }
    return spans;
  }
};

// Throws InputError, with the line, for an unknown key or a value that cannot be meant.
Scenario read_scenario(const std::filesystem::path& file);
// Adds the [[event]] tables of a file that holds nothing else.
void add_events(Scenario& scenario, const std::filesystem::path& file);

}  // namespace tessera::scenario
