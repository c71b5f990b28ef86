// When each relay and client was owed each block.
//
// It follows from the conditions, and from which relays were given which blocks. What a client
// received plays no part, except that one that joins under flood is owed nothing until it is
// admitted.
#pragma once

#include "check/facts.h"

namespace tessera::check {

// What one client can reach. A way is a path of its own, or a chain of honest neighbours to a
// client that has one, from any of its addresses. Hidden ones count too, and a link of a chain
// may be a pair of one-way paths.
struct Ways {
  // By relay. None while a flood keeps the client out, or it is unfit.
  std::vector<Spans> to_relay;
  Spans served;         // It has one of those to a live relay.
  Spans no_relay_path;  // It has joined, and has no path of its own to a live relay.
  Spans hidden_only;    // It has a way to one only from a hidden address.
  Spans cut_off;        // It has no way to one.
  // Through whatever neighbours, it can hear no relay that is live or already announces; none such
  // that may hear half of the roster; and none that could still believe that it does.
  Spans unheard;
  Spans isolated;
  Spans told_isolated;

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
  std::vector<Spans> intact;  // and not damaged there
  std::vector<Spans> given;   // to the slow path that runs
  std::vector<Spans> source;  // It is live, and has been given the block and its ancestors.
  std::vector<Spans> owed;    // It is connected to a source. Empty for an invalid block.
  Spans wanted;               // It is valid, and not on a losing branch from too far below a tip.
};

// A relay has this long to notice that a peer has gone, before its clients must.
inline constexpr Duration kNoticeTime = 3s;

struct Duties {
  // The facts must outlive it.
  Duties(Conditions run_conditions, const Facts& run_facts);

  // The deadlines that `owed` sets: `allowed`, and the leeway for a backlog, after the start of
  // each span that lasts so long within the run. Each result runs from that start to the deadline.
  std::vector<Span> deadlines(const Spans& owed, Duration allowed) const;
  // A joiner is owed only the tip, and what is mined afterwards.
  bool predates(const BlockFacts& block, uint32_t client) const;
  const Ways& ways_of(uint32_t client) const { return cohorts[cohort_of_[client]]; }
  // When the client has a path of its own to a relay at a moment that `by_relay` has for it.
  Spans by_path(uint32_t client, const std::vector<Spans>& by_relay, bool hidden) const;
  // By client: the same for a path or a chain of these links.
  std::vector<Spans> by_links(const scenario::ServerLinks& links,
                              const std::vector<Spans>& by_relay, bool hidden = true) const;
  uint32_t relays() const { return live.size(); }

  Conditions conditions;
  const Facts& facts;
  scenario::Liveness liveness;
  std::vector<Spans> live;          // By relay.
  std::vector<BlockDuties> blocks;  // As in Facts.
  std::vector<Cohort> cohorts;

 private:
  void find_sources();
  void find_debts();
  Spans path(uint32_t client, uint32_t relay, bool hidden) const;
  // By client: when the network gives it a way to a live relay, whether or not it is owed anything.
  std::vector<Spans> open_ways(scenario::ServerLinks::Use use) const;
  Spans audible(uint32_t relay) const;
  // By client: when it runs, and can hear no relay at a moment that `by_relay` has for it.
  std::vector<Spans> deaf_to(const std::vector<Spans>& by_relay) const;
  void form_cohorts();

  std::vector<uint32_t> cohort_of_;  // By client.
};

// From each of the moments at which a relay came to hold a block, until it next lost its disk.
Spans on_disk(const std::vector<Duration>& held, const RelayConditions& relay);

}  // namespace tessera::check
