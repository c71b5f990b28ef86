// When each relay and client was owed each block.
//
// It follows from the plan and from which relays were given which blocks. What a client received
// plays no part, except that one that joins under flood is owed nothing until it is admitted.
#pragma once

#include "check/facts.h"
#include "scenario/reach.h"

namespace tessera::check {

// Clients whose paths are open at the same moments.
struct Cohort {
  std::vector<uint32_t> clients;
  std::vector<Spans> paths;  // By relay.
  Spans joined;
  Spans served;   // There is a path to a live relay, and no flood keeps the client out.
  Spans cut_off;  // There is no path to a live relay.
  Spans unheard;  // There is none even to a relay that announces before it is live.

  // When some path is open to a relay at a moment that `by_relay` has for it.
  Spans through(const std::vector<Spans>& by_relay) const;
};

struct BlockDuties {
  // By relay:
  std::vector<Spans> on_disk;
  std::vector<Spans> source;  // It is live, and has been given the block and its ancestors.
  std::vector<Spans> owed;    // It is connected to a source. Empty for an invalid block.
};

struct Duties {
  // Both must outlive it.
  Duties(const scenario::Plan& run_plan, const Facts& run_facts);

  // The deadlines that `owed` sets: `allowed` after the start of each span that lasts so long
  // within the run. Each result runs from that start to the deadline.
  std::vector<Span> deadlines(const Spans& owed, Duration allowed) const;
  // A joiner is owed only the tip, and what is mined afterwards.
  bool predates(const BlockFacts& block, uint32_t client) const;

  const scenario::Plan& plan;
  const Facts& facts;
  scenario::Reach reach;
  std::vector<Spans> live;          // By relay.
  std::vector<BlockDuties> blocks;  // As in Facts.
  std::vector<Cohort> cohorts;

 private:
  void find_sources();
  void form_cohorts();
};

}  // namespace tessera::check
