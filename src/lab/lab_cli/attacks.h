// The `flood`, `greedy` and `poison` events. They can be aimed only at the sandbox's own relays,
// so each host of a run plays the part of an attack that strikes the relays `here`.
#pragma once

#include <list>

#include "adversary/adversary.h"
#include "lab_cli/clients.h"

namespace tessera::lab {

// Returns once the scenario's silent servers are listed by every relay; null if it has none. Throws
// InputError if they are not, since the run would then not show what it claims to.
std::unique_ptr<adversary::Attack> list_silent_servers(const scenario::Scenario& scenario,
                                                       wire::RosterPtr roster,
                                                       scenario::RelaySet here,
                                                       swarm::Venue& venue);

class Attacks {
 public:
  // Poisoners seek admission at once. The references must outlive it.
  Attacks(const scenario::Plan& plan, Blocks& blocks, const RunClock& clock, wire::RosterPtr roster,
          scenario::RelaySet here);

  // Call it before the blocks are scheduled, so that a mutant starts ahead of the true block.
  void schedule(Timeline& timeline, Clients& clients);
  // Adds each attack's counts, and returns the number of flood packets sent.
  uint64_t stop(check::Measurements& measured);

 private:
  struct Running {
    const scenario::Event* event = nullptr;
    std::unique_ptr<adversary::Poisoner> poisoner;
    std::unique_ptr<adversary::Attack> load;  // a flood or a crowd, while it lasts
    adversary::Tally tally;                   // of that, once it has ended
    uint64_t blocks = 0;
    std::unique_ptr<swarm::Errand> errand;
  };

  adversary::Scope scope(const scenario::Event* event) const;
  void launch(Running& attack, Clients& clients);
  void race_blocks(Running& attack, Timeline& timeline);
  // These two are steps of an errand.
  Instant start_or_end_load(Running& attack, const std::vector<wire::Endpoint>& spoof);
  Instant send_flawed_block(Running& attack);

  const scenario::Plan& plan_;
  Blocks& blocks_;
  const RunClock& clock_;
  wire::RosterPtr roster_;
  scenario::RelaySet here_;
  std::unique_ptr<adversary::Poisoner> forger_;  // For [[block]]s whose bodies do not match.
  std::list<Running> attacks_;
};

}  // namespace tessera::lab
