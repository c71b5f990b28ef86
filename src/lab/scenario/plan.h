// Everything about a run that follows from its scenario and seed. Separate hosts, and the checker,
// each draw the same plan.
#pragma once

#include <map>

#include "scenario/liveness.h"
#include "scenario/scenario.h"

namespace tessera::scenario {

// The promises' deadlines.
inline constexpr Duration kMeshDeadline = 2s;
inline constexpr Duration kClientDeadline = 5s;
inline constexpr Duration kSubmitDeadline = 2s;  // Plus the uplink's time.
// A pool that has a way only at a hidden address may try its public ones for this long first.
inline constexpr Duration kHiddenWait = 7s;
inline constexpr Duration kStaleDeadline = 5s;
// Where clients serve, the first block waits this long after admission, so that they are listed and
// found.
inline constexpr Duration kNeighbourWait = 12s;
// On a real network a transaction is known for many seconds before it is mined. This is enough for
// the relays to share and check a block's worth.
inline constexpr Duration kSendAheadLead = 1500ms;
// No promise covers a client that joins under flood; the summary counts those in by this time.
inline constexpr Duration kAdmissionGoal = 10s;

struct MeshLink {
  Duration rtt{};
  double loss_percent = 0;
};

// Where an address is, if the routing model was needed.
struct Whereabouts {
  routing::Asn as = 0;
  uint32_t prefix = 0;
};

struct PlannedClient {
  uint32_t client_class = 0;
  std::vector<Duration> rtt;  // By relay.
  Place place;
  Duration access{};  // Its own part of a round trip to another client.
  double loss_percent = 0;
  double downlink_mbit = 0;
  double uplink_mbit = 0;
  double known_tx_percent = 0;
  Duration tx_lag{};  // How long transactions take to reach this pool.
  double hash_percent = 0;
  uint32_t addresses = 1;
  uint32_t address_owner = 0;  // The first client behind the same public address.
  bool serves = false;
  // Of its public address, if the routing model was needed.
  routing::Asn as = 0;
  uint32_t prefix = 0;
  std::vector<Whereabouts> hidden;  // By hidden address.
};

struct PlannedBlock {
  Duration at{};
  size_t bytes = 0;
  uint32_t pool = 0;
  // An earlier block of the plan; or -1 for the tip before the run, -2 for its parent, and so on.
  int parent = -1;
  std::vector<uint32_t> via;
  TransactionMix transactions;
  // When its transactions first appear, evenly and in order. Without a length, all at once.
  Span arrivals;
  miner::Flaw flaw = miner::Flaw::none;
  bool valid = true;            // Neither it nor an ancestor has a flaw.
  bool via_neighbours = false;  // See choose_stranded_miners().
  int height = 0;               // Above the tip before the run.
};

struct PlannedRogue {
  uint32_t client = 0;
  Rogue::Kind kind = Rogue::Kind::silent;  // Never `mixed`.
  Span when;
};

struct Plan {
  Scenario scenario;
  std::vector<PlannedClient> clients;
  std::vector<std::vector<MeshLink>> mesh;    // By the two relays; symmetric.
  std::vector<routing::Asn> relay_ases;       // Empty unless the routing model was needed.
  std::map<size_t, routing::Hijack> hijacks;  // By the index of their event.
  std::vector<PlannedBlock> blocks;           // Parents first, which need not be in order of time.
  std::vector<PlannedRogue> rogues;
  // From the first block, or an earlier event, to just after the last deadline.
  Span run;

  bool anyone_serves() const;
  bool anyone_hides() const;
  size_t largest_block() const;
  Duration rtt_between(uint32_t client, uint32_t other) const;
  // The first valid block of the greatest height that is mined by then; -1 if there is none.
  int tip_at(Duration moment) const;
  // The clients that a `rebind` event moves.
  std::vector<uint32_t> rebound(size_t event) const;
  // With the framing of a block's datagrams. 0 if it has no cap.
  double uplink_seconds_per_byte(uint32_t client) const;
  // How long the pool's uplink needs for so many bytes of blocks.
  Duration uplink_time(uint32_t pool, size_t bytes) const;
};

Plan draw_plan(Scenario scenario);
// The routing model's view of a plan's clients.
routing::RehearsalSetup rehearsal_setup(const Plan& plan);

}  // namespace tessera::scenario
