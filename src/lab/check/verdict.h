// All that is concluded from a run.
#pragma once

#include "check/breakdown_summary.h"
#include "check/checker.h"
#include "check/timing.h"

namespace tessera::check {

// Beyond these, a verdict would say more about the host than about the relays. A herd queues work
// in the swarm even on an idle host, but that can only make the measured times longer. The time
// that clients' own code takes is no part of a lag.
inline constexpr Duration kSwarmLagLimit = 2s;
inline constexpr Duration kLagLimit = 1s;  // For faults and the mesh.
inline constexpr std::string_view kSwarmPart = "swarm";
inline constexpr double kLeastFloodShare = 0.95;

inline Duration lag_limit(std::string_view part) {
  return part == kSwarmPart ? kSwarmLagLimit : kLagLimit;
}

// What only the host of a run can measure.
struct Measurements {
  double flood_packets_per_s = 0;
  double flood_share = 1;         // Of the rate that was ordered.
  Json details = Json::object();  // Copied into the summary.
  ExchangesOf exchanges;          // May be empty.
  std::vector<HostTimes> hosts;   // By part. None in virtual time.
  std::vector<std::string> void_because;
};

struct Verdict {
  // The plan and the history, which must be in order of time, must outlive it.
  Verdict(const scenario::Plan& plan, const History& history, const Measurements& measured = {});
  Verdict(const Verdict&) = delete;

  // It was late by no more than the lab itself was, so the run cannot say whose fault that is. It
  // still fails the run.
  bool within_lag(const Violation& violation) const;
  // In a word or a few: held, not tested, broken, or missed within the lab's lag.
  std::string_view standing(int promise) const;
  // 0: every promise held. 1: one broke. 2: the run is void.
  int exit_code() const;

  Facts facts;
  PlannedDuties duties;
  Findings findings;
  std::vector<BlockTiming> timings;
  std::vector<CutOffStep> cut_off;
  std::vector<std::string> void_because;
  Json summary;
};

}  // namespace tessera::check
