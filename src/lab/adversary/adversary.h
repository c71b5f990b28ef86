// The attackers of a rehearsal. Each runs on threads of its own, in the network namespace of the
// thread that made it, from then until it is destroyed.
//
// They work only where nothing can leave: every relay must be on loopback, or the namespace must
// have no default route. Sources must be addresses that this host treats as its own, so replies
// come back here. Otherwise, making one throws InputError.
#pragma once

#include "ledger/block.h"
#include "swarm/venue.h"
#include "wire/roster.h"

namespace tessera::adversary {

struct Scope {
  wire::RosterPtr roster;
  std::vector<uint32_t> relays;  // the targets, by index in the roster
  // Its own IPv4 addresses are `source_count` from this one on. No honest client may have one.
  wire::Endpoint first_source{};
  uint32_t source_count = 1;
  uint64_t seed = 0;
  swarm::Venue* venue = &swarm::this_host();  // A virtual one opens no socket.
  // For each of `relays`, which of its addresses. If empty, its first of IPv4.
  std::vector<uint32_t> addresses;
};

struct Tally {
  uint64_t sent = 0;  // datagrams
  uint64_t received_bytes = 0;
  uint64_t admitted = 0;  // pairs of an attacker and a relay
  uint64_t listed = 0;
  uint64_t offers = 0;  // pairs of a bad block and a relay
};

class Attack {
 public:
  virtual ~Attack() = default;
  // Throws if one of its threads has failed.
  virtual Tally tally() const = 0;
};

// The most datagrams that every supported kernel takes in one send.
inline constexpr uint32_t kLongestTrain = 64;

enum class FloodKind : uint8_t { hello, request, garbage, mixed, replay };
struct FloodOrder {
  FloodKind kind = FloodKind::mixed;
  double packets_per_s = 0;           // over all targets
  std::vector<wire::Endpoint> spoof;  // Swarm::endpoints(); empty: the scope's addresses
  Instant start = kLongAgo;
  uint32_t train = kLongestTrain;  // datagrams in one send, all from one source
};
// A replay must first be admitted and record a request, so make it a second before its start.
std::unique_ptr<Attack> flood(const Scope& scope, FloodOrder order);

// Clients with an address each that get admitted, then ask for the tip and for `old_blocks`, poll
// and subscribe, without end.
struct GreedyOrder {
  uint32_t clients = 0;
  std::vector<ledger::BlockPtr> old_blocks;
  Instant strike = kLongAgo;  // Until then they only poll, as honest clients do.
  Duration join_gap{};        // between one client's admission and the next
  // A client that has been sent no data for a second takes a new port and new tickets.
  bool renew = false;
  // Each client takes each new tip just once, a part from every relay, so that nothing but the age
  // of its tickets tells it from an honest one.
  bool modest = false;
  // In place of requests, each holds a lane at every relay as a server, and asks for stripes. A
  // modest one asks each relay just once for a tip, so that none of them sees it in debt.
  bool lanes = false;
  // The relays among which a modest one divides a tip, if other hosts attack some of them.
  uint32_t all_targets = 0;
};
std::unique_ptr<Attack> greedy(const Scope& scope, const GreedyOrder& order);

// Has so many ports listed as serving ones, on consecutive addresses. They answer the relays'
// challenges and nobody else. Tally::listed counts the challenges answered.
std::unique_ptr<Attack> silent_servers(const Scope& scope, uint32_t count);

// Admitted attackers who offer bad blocks to every target, and upload what the relay asks for.
// Make it a second before its first use, so that they are admitted by then.
class Poisoner : public Attack {
 public:
  // Any bytes that start with a header, such as miner::Mined::bytes of a flawed block.
  virtual void offer(Bytes body) = 0;
  // The block's header with an altered body.
  virtual void offer_mutant(const ledger::Block& block) = 0;
  // The block's header and half of its body. The rest never comes.
  virtual void offer_stalled(const ledger::Block& block) = 0;
};
std::unique_ptr<Poisoner> poisoner(const Scope& scope);

}  // namespace tessera::adversary
