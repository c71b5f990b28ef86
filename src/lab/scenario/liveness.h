// Which relays are live, and which are connected, at every moment. It follows from the faults in
// force, never from who succeeded; only a relay with a long backlog is live sooner if it advertises
// before its deadline. docs/promises.md has the rules.
#pragma once

#include <algorithm>

#include "scenario/spans.h"

namespace tessera::scenario {

// What the rules grant after a fault.
inline constexpr Duration kRestartGrace = 3s;
inline constexpr Duration kHealGrace = 1s;

// What a relay on four cores is granted to replay one block: 0.25 s for each 1.5 MB or 400 blocks.
constexpr Duration replay_time(uint64_t block_bytes) {
  constexpr Duration kStep = 250ms;
  return std::max(kStep / 400, kStep * static_cast<int64_t>(block_bytes) / 1'500'000);
}
// A backlog that is granted more than this is long. A shorter one earns nothing: P1's own deadline
// covers it.
inline constexpr Duration kLongBacklog = 2s;

// Between two machines, for both directions together.
struct Connection {
  Spans whole;
  Spans impaired;  // Some things get through: no delivery is owed, and no staleness.

  Spans passable() const { return whole | impaired; }
};

// Blocks that a peer holds and the relay does not.
struct Lack {
  Spans when;
  Duration replay_time{};
};

struct RelayConditions {
  Spans fast_running;
  Spans slow_running;
  Spans unfit;                   // Its disk is full, or its clock too slow to take a block.
  std::vector<Connection> mesh;  // By relay, itself included.
  // From a kill of the slow path until its next start; and those in which the disk was harmed.
  std::vector<Span> crashes;
  std::vector<Span> disk_losses;
  // When it had announced all its old work again, and so could trust its disk before it was live.
  std::vector<Duration> recoveries;
  Spans work_lost;  // The work that it has announced is on no disk.
  Spans misled;     // A peer that is ahead fails, and may have named a tip that it cannot deliver.
  Spans forgetful;  // It may announce less after a start. Whoever says so must look for witnesses.
  Spans flooded;
  Duration most_skew{};  // of its clock
  std::vector<Lack> lacks;
  Spans yet_to_advertise;  // From each start or resumption until it next announces.

  // The time that it is granted to replay what it lacks at that moment.
  Duration backlog_at(Duration moment) const;
  // The first such moment from `moment` on; kForever if there is none.
  Duration next_crash(Duration moment) const;
  Duration next_disk_loss(Duration moment) const;
};

class Liveness {
 public:
  // A restarted relay has `resync_time` from when its peers can answer. `backlog` lengthens that,
  // and kRestartGrace.
  explicit Liveness(std::vector<RelayConditions> relays, Duration resync_time = kHealGrace,
                    Duration backlog = 0s);

  const std::vector<RelayConditions>& relays() const { return relays_; }
  // Both of its processes are running.
  const Spans& running(uint32_t relay) const { return running_[relay]; }
  // It runs, and can hear the peers that the restart rule needs.
  const Spans& able_to_resync(uint32_t relay) const { return able_[relay]; }
  // It has been running for long enough, and has heard the peers that it must.
  const Spans& live(uint32_t relay) const { return live_[relay]; }
  // It had a long backlog, and is still silent after the time that this grants.
  const Spans& overdue(uint32_t relay) const { return overdue_[relay]; }
  // Both are live, and linked directly or through live relays. A healed link counts a second late.
  const Spans& connected(uint32_t a, uint32_t b) const { return connected_[a][b]; }
  // The direct mesh link carries both directions.
  const Spans& link(uint32_t a, uint32_t b) const { return relays_[a].mesh[b].whole; }
  // It has direct links to running slow paths of half of the roster, itself included: whole ones
  // if `surely`, or else passable ones.
  Spans hears_half(uint32_t relay, bool surely) const;

 private:
  using Matrix = std::vector<std::vector<Spans>>;

  Matrix routes(Duration heal_grace, const std::vector<Spans>& passes_on) const;
  Spans resynced(uint32_t relay, const std::vector<Spans>& routes, Duration resync_time,
                 Duration restart_time);

  std::vector<RelayConditions> relays_;
  std::vector<Spans> running_;
  std::vector<Spans> able_;
  std::vector<Spans> live_;
  std::vector<Spans> overdue_;
  Matrix connected_;
};

}  // namespace tessera::scenario
