// How long a crowd's clients waited for each block, read from the run's history.
#pragma once

#include "check/facts.h"
#include "sim/crowd.h"

namespace tessera::sim {

struct Demand {
  double bytes = 0;  // of each block, that the client lacks
  Time from{};       // It cannot get any block before this.
};

class CrowdWaits {
 public:
  // There is a demand for each client. A block that a client never got counts with `end`.
  CrowdWaits(const check::History& history, uint32_t relays, size_t clients,
             std::vector<Demand> demands, Time end);

  // Fills in the reach and the times. The first `loaded` blocks come before `load_end`.
  void summarise(size_t loaded, Time load_end, CrowdResult& result) const;
  double bytes_completed(check::Span within) const;
  Time last_delivery() const;

 private:
  Time due_from(const check::BlockFacts& block, size_t client) const;
  Duration mesh_time(const check::BlockFacts& block) const;
  std::optional<Duration> recovery(Time load_end) const;

  std::vector<Demand> demands_;
  Time end_;
  check::Facts facts_;
  std::vector<const check::BlockFacts*> blocks_;  // those that were submitted, in order
};

}  // namespace tessera::sim
