// All that a relay knows of the network's health, as plain data. The same bytes go to its disk, to
// a peer that has been away, and to the operator's commands.
#pragma once

#include <deque>

#include "ledger/hash.h"
#include "overview/delays.h"
#include "wire/networks.h"

namespace tessera::overview {

// P1 and P2. Both count from when the first relay has every byte.
inline constexpr Duration kRelayDeadline = 2s;
inline constexpr Duration kClientDeadline = 5s;
inline constexpr Duration kHistory = 30 * 24h;
// So long a silent client may still be cut off.
inline constexpr Duration kGone = 24h;

// A field that the first layout lacks. It is empty in a record of 0.5.0 or earlier.
template <class T>
struct Added {
  T value{};
};

// Of the mining power, in parts per million. Alerts go by `ppm`, which is an estimate.
struct Share {
  uint32_t ppm = 0;
  Added<uint32_t> unknown_ppm;    // the part that may be other miners'
  Added<uint32_t> unclaimed_ppm;  // all that no pool claims, and so may be this one's

  uint32_t least_ppm() const { return ppm - std::min(ppm, unknown_ppm.value); }
  uint32_t most_ppm() const {
    return std::max(ppm, std::min(least_ppm() + unclaimed_ppm.value, 1'000'000U));
  }
  void add(const Share& other) {
    ppm += other.ppm;
    unknown_ppm.value += other.unknown_ppm.value;
    unclaimed_ppm.value = std::max(unclaimed_ppm.value, other.unclaimed_ppm.value);
  }

  TESSERA_FIELDS(ppm, unknown_ppm, unclaimed_ppm)
};

// The best first. The first three are wire::Report's.
enum class Route : uint8_t { relay, neighbours, one_way, none };
inline constexpr std::array<std::string_view, 4> kRouteNames{"relay", "neighbours", "one_way",
                                                             "none"};
inline std::string_view to_string(Route route) {
  return kRouteNames.at(static_cast<size_t>(route));
}

// As the AS map has it. Where that says nothing, it is a /24 or a /48 of AS 0.
struct Prefix {
  wire::Network first = 0;
  uint32_t as = 0;
  uint8_t length = 0;

  // Of a network that no map has.
  static Prefix of(wire::Network network);
  uint64_t key() const { return first << 8 | length; }
  // Its AS, or the /16 or /32 that stands in for one.
  uint64_t owner() const;
  auto operator<=>(const Prefix&) const = default;

  TESSERA_FIELDS(first, as, length)
};
std::string to_string(const Prefix& prefix);

// One run of a client's program.
struct Client {
  uint64_t tag = 0;
  wire::Network network = 0;
  Prefix prefix;
  Instant first;   // when it was first heard
  Instant direct;  // when last without a neighbour's help, or else `first`
  Instant heard;   // when last in any way
  uint32_t uptime_ds = 0;
  uint32_t height = 0;
  uint32_t incident = 0;  // 0: none
  Route route = Route::relay;
  std::array<uint8_t, 2> witnesses{};  // the last two relays to hear it
  bool is_pool = false;
  bool has_left = false;    // It said so.
  bool is_heir = false;     // It stands for a client that has fallen silent.
  uint32_t last_block = 0;  // the highest Block::number that it has reported
  uint32_t blocks = 0;      // Bit I: it has reported the one I below that.
  // This is left out of a record's bytes.
  struct Local {
    Instant vouched = kLongAgo;   // It was watched until then, here or by a peer.
    Instant started = kNever;     // by its first report
    Instant released = kLongAgo;  // from an incident, while it was silent
    Instant known = kNever;       // `first`, before a silence in which it was forgotten
    Instant settled = kLongAgo;   // The blocks until then were counted when it was forgotten.
  } local;

  Instant known_since() const { return std::min(first, local.known); }
  bool is_released() const { return local.released > heard; }

  TESSERA_FIELDS(tag, network, prefix, first, direct, heard, uptime_ds, height, incident, route,
                 witnesses, is_pool, has_left, is_heir, last_block, blocks, local)
};

// What is known besides of a client with a pool's key.
struct Site {
  uint64_t tag = 0;
  std::string pool;
  std::string name;
  Share mining;  // while it is in an incident: its pool's share when that began

  TESSERA_FIELDS(tag, pool, name, mining)
};

// Whose prefixes are lost. See blame.h.
enum class Cause : uint8_t { unknown, relay_prefixes, client_prefixes, both };
inline constexpr std::array<std::string_view, 4> kCauseNames{"unknown", "relay_prefixes",
                                                             "client_prefixes", "both"};
inline std::string_view to_string(Cause cause) {
  return kCauseNames.at(static_cast<size_t>(cause));
}

struct Causes {
  struct RelayPrefix {
    Prefix prefix;
    uint8_t relay = 0;
    bool is_lost = false;  // Otherwise it may be, for the clients whose cause is unknown.

    bool operator==(const RelayPrefix&) const = default;

    TESSERA_FIELDS(prefix, relay, is_lost)
  };
  Cause cause = Cause::unknown;
  uint32_t unknown = 0;  // clients
  std::vector<RelayPrefix> relay_prefixes;

  TESSERA_FIELDS(cause, unknown, relay_prefixes)
};

// The clients in one prefix.
struct Group {
  Prefix prefix;
  uint32_t nodes = 0;
  uint32_t pools = 0;
  Route route = Route::none;  // of most of them
  Added<Cause> cause;

  TESSERA_FIELDS(prefix, nodes, pools, route, cause)
};

// Whom an incident has struck.
struct Extent {
  struct StruckSite {
    std::string pool;
    std::string name;
    Prefix prefix;
    Route route = Route::none;
    Share mining;

    TESSERA_FIELDS(pool, name, prefix, route, mining)
  };
  uint32_t nodes = 0;
  Share mining;
  // Of those, what is not heard in any way.
  uint32_t silent_nodes = 0;
  Share silent_mining;
  std::vector<StruckSite> sites;
  std::vector<Group> groups;  // the largest first
  uint32_t groups_left_out = 0;
  Added<Causes> causes;

  size_t clients() const { return nodes + sites.size(); }
  void keep_groups(size_t most);

  TESSERA_FIELDS(nodes, mining, silent_nodes, silent_mining, sites, groups, groups_left_out, causes)
};

struct Incident {
  enum class Told : uint8_t { nothing, beginning, end };
  uint32_t id = 0;            // Each relay has its own.
  Told told = Told::nothing;  // to its operator
  Instant since;
  Instant noticed;
  Instant until = kNever;
  Extent worst;
  Extent present;  // only among findings, and while it lasts

  bool lasts() const { return until == kNever; }

  TESSERA_FIELDS(id, told, since, noticed, until, worst, present)
};

// A block's way through one relay.
struct Passage {
  uint8_t relay = 0;
  Instant offered;
  Instant given;  // It had every byte.
  Instant held;
  Instant announced;

  // All that is known is that the relay was still without the block then.
  static Passage lack(uint8_t relay, Instant at) { return {relay, at, at, at, kNever}; }
  bool is_lack() const { return announced == kNever; }

  TESSERA_FIELDS(relay, offered, given, held, announced)
};

// The pool that gave the relays a block. Empty if none did.
struct Origin {
  std::string pool;
  bool claimed = false;  // Otherwise the pool does not know who mined it.
};

struct Block {
  struct Late {
    Prefix prefix;
    uint32_t clients = 0;
    Duration longest{};  // from `base`

    TESSERA_FIELDS(prefix, clients, longest)
  };
  ledger::Hash hash;
  uint32_t height = 0;
  uint32_t bytes = 0;
  uint32_t number = 0;            // in the order in which this relay learnt of them
  std::string pool;               // its miner; empty if unknown
  Added<std::string> brought_by;  // the pool that may have mined it, while that is unknown
  Instant began;                  // the pool's first byte, as nearly as is known
  Instant base;                   // `began` as it was known when the first client was counted
  Instant submitted = kLongAgo;   // by its pool's reports
  Instant counted_to = kLongAgo;  // Whoever had it by then may be in `delays` already.
  std::vector<Passage> passages;  // never empty; the first to be given it comes first
  Delays delays;                  // of clients, from `base`
  uint32_t late_clients = 0;
  std::vector<Late> late;

  Instant given() const { return passages.front().given; }
  Origin origin() const { return {pool.empty() ? brought_by.value : pool, !pool.empty()}; }
  void set_origin(const Origin& origin) {
    (origin.claimed ? pool : brought_by.value) = origin.pool;
  }
  uint32_t late_relays() const;
  Duration clients_within(double share) const { return delays.quantile(share) + (base - began); }
  // Until the last relay or client had it.
  Duration time_to_all() const;

  TESSERA_FIELDS(hash, height, bytes, number, pool, brought_by, began, base, submitted, counted_to,
                 passages, delays, late_clients, late)
};

// The sum of some blocks.
struct Period {
  Instant from;
  uint32_t blocks = 0;
  uint64_t passages = 0;
  uint64_t late_relays = 0;
  uint64_t late_clients = 0;
  Delays delays;
  std::vector<Block> worst;  // the slowest first

  void add(const Block& block, size_t most_worst);
  void add(const Period& other, size_t most_worst);

  TESSERA_FIELDS(from, blocks, passages, late_relays, late_clients, delays, worst)
};

struct History {
  std::deque<Period> hours;  // of the blocks that began up to `summed_to`
  Instant summed_to = kLongAgo;
  std::deque<Block> blocks;  // the later ones

  TESSERA_FIELDS(hours, summed_to, blocks)
};

// A client that fell silent outside an incident, and is not back. It may have crashed.
struct Vanished {
  uint64_t tag = 0;
  Instant heard;

  TESSERA_FIELDS(tag, heard)
};

// Only a record of 0.6.0 has any, and nothing uses them.
struct Miner {
  std::string pool;
  std::array<uint8_t, 34> rest{};

  TESSERA_FIELDS(pool, rest)
};

// The roster's relays. It ends a record, and takes no byte if it is empty.
struct Listed {
  std::vector<uint8_t> relays;
};

struct Record {
  Instant now;
  int64_t wall_ms = 0;  // the same moment
  uint8_t relay = 0;
  std::vector<Client> clients;
  std::vector<Site> sites;
  std::vector<Group> groups;       // of all clients; only for the list of prefixes to watch
  std::deque<Incident> incidents;  // the oldest first
  History history;
  Added<std::vector<Vanished>> vanished;
  Added<std::vector<Miner>> miners;
  Listed listed;  // only among findings

  int64_t wall_ms_at(Instant time) const { return wall_ms + (time - now) / 1ms; }

  TESSERA_FIELDS(now, wall_ms, relay, clients, sites, groups, incidents, history, vanished, miners,
                 listed)
};

// Above what the fullest tables take.
inline constexpr size_t kMostRecordBytes = size_t{64} << 20;

Bytes to_bytes(const Record& record);
// Nothing if the bytes are damaged, or of a later layout. With `made`, all its instants are moved
// to a clock on which it was made then.
std::optional<Record> parse_record(ByteView bytes, std::optional<Instant> made = {});

}  // namespace tessera::overview
