// The faults that were in force in a run, whoever staged it. The lab works them out from its plan,
// and the simulator reads them off its machines. They say nothing of who succeeded.
#pragma once

#include <map>
#include <string>

#include "scenario/liveness.h"
#include "scenario/server_links.h"

namespace tessera::check {

using scenario::Connection;
using scenario::kAlways;
using scenario::kForever;
using scenario::RelayConditions;
using scenario::Span;
using scenario::Spans;

struct ClientConditions {
  std::string name;  // For people: its class, or its machine.
  Spans running;
  Spans unfit;    // It is owed no block: it is rogue, or its clock is too slow to take one.
  Spans garbles;  // its own messages, so it is not owed the delivery of what it submits
  // It is owed the blocks that are new after this. Nothing: it was there before the run.
  std::optional<Duration> joined;
  // It has a tip, and has not stopped since. A server passes on the blocks that are new meanwhile.
  Spans following = kAlways;
  std::vector<Connection> relays;
  std::vector<Connection> hidden;  // The same from its hidden addresses. Empty if it has none.
  size_t hidden_addresses = 0;
  double uplink_seconds_per_byte = 0;
};

// Where a run is given more than the strictest reading of a rule. journal/checker.md has the reason
// for each.
struct Leeway {
  Duration disorder{};  // How far records of different processes or hosts may be out of order.
  Duration timer{};     // A client's timer fires at its deadline, and its process needs a turn.
  Duration backlog{};   // Added to each deadline but staleness, if a long chain must move at once.
  Duration resync = scenario::kHealGrace;  // From when a restarted relay's peers can answer.
  Duration submit_by_chain{};              // Added to a submitter's deadline, if it has no path.
  bool any_first_relay = false;            // A block is delivered even to a relay that is not live.
  // A client whose path returns may for a moment believe a relay that has just lost its peers.
  bool isolation_by_relay = false;
  // "Not confirmed" stands for `saved` where only receipts, which expose an address, could tell.
  bool unknowable_saves = false;
};

struct Conditions {
  Span run;
  std::vector<RelayConditions> relays;
  std::vector<ClientConditions> clients;
  scenario::ServerLinks links;
  Spans attacked;                      // by a flood or a crowd
  Spans relay_lies;                    // to its clients
  std::map<uint32_t, Duration> liars;  // those relays, and since when
  Spans tip_withheld;     // A relay announces a block with real work that it gives to nobody.
  bool poisoned = false;  // Invalid blocks were on offer that the history does not name.
  // The history has what only a look inside the machines shows: the records from `mined` on.
  bool sees_inside = false;
  Leeway leeway;
};

}  // namespace tessera::check
