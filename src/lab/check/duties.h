// When each relay and client was owed each block.
//
// It follows from the plan, from which relays were given which blocks, and from which neighbours
// each client knew. What a client received plays no part, except that one that joins under flood is
// owed nothing until it is admitted.
#pragma once

#include "check/facts.h"
#include "scenario/reach.h"

namespace tessera::check {

// What one client can reach. A way is a path of its own, or a chain of honest neighbours to a
// client that has one.
struct Ways {
  std::vector<Spans>
      to_relay;         // By relay. None while a flood keeps the client out, or it is rogue.
  Spans served;         // It has one of those to a live relay.
  Spans no_relay_path;  // It has joined, and has no path of its own to a live relay.
  Spans cut_off;        // Nor any way.
  // Through whatever neighbours, it can hear no relay that is live or already announces; and none
  // such that may hear half of the roster.
  Spans unheard;
  Spans isolated;

  // When some way is open to a relay at a moment that `by_relay` has for it.
  Spans through(const std::vector<Spans>& by_relay) const;
  auto operator<=>(const Ways&) const = default;
};

// Clients whose ways are open at the same moments.
struct Cohort : Ways {
  std::vector<uint32_t> clients;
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
  const Ways& ways_of(uint32_t client) const { return cohorts[cohort_of_[client]]; }

  const scenario::Plan& plan;
  const Facts& facts;
  scenario::Reach reach;
  scenario::Chains chains;
  std::vector<Spans> live;          // By relay.
  std::vector<BlockDuties> blocks;  // As in Facts.
  std::vector<Cohort> cohorts;

 private:
  void find_sources();
  // By client: when it has a path of its own to a relay at a moment that `by_relay` has for it.
  std::vector<Spans> own_paths(const std::vector<Spans>& by_relay) const;
  std::vector<Spans> ways_to(uint32_t relay) const;
  void form_cohorts();

  std::vector<uint32_t> cohort_of_;  // By client.
};

}  // namespace tessera::check
