// One hijack order carried out in a rehearsal's world: by whom, with which announcements, and to
// what effect.
#pragma once

#include <array>

#include "routing/targets.h"

namespace tessera::routing {

class Campaign {
 public:
  // Tries every sampled attacker, on all cores, and keeps the one that expects to do most harm.
  // Where the hidden addresses are plays no part in that.
  Campaign(const World& world, const HijackOrder& order);

  Hijack::Fates fates();
  HijackReport report();
  Ways ways() { return {world_, diversions_, neighbours_, attacker_, choice_.targets}; }

 private:
  using Harm = std::array<double, 4>;  // What the order aims at, then what breaks ties.
  struct Choice {
    size_t attacker = 0;
    Targets targets;
    Harm harm{-1};
  };

  Choice choose_worst() const;
  double share_of_lone_addresses() const;
  Harm harm(Attacker& attacker, const Targets& targets) const;
  ReachReport summarise(const Ways& ways) const;

  std::vector<uint32_t> announced_by_relay() const;
  Site first_site_of(uint32_t relay) const;
  std::vector<HijackedPrefix> announced() const;
  CutOffClient explain(uint32_t client);
  double mining_cut_off_without_relays() const;

  const World& world_;
  HijackOrder order_;
  Diversions diversions_;
  Adjacency neighbours_;
  double lone_share_;
  Choice choice_;
  Attacker attacker_;
  std::vector<Site> sites_;               // By prefix.
  std::vector<uint32_t> relay_prefixes_;  // By relay: so many of its first ones are announced.
};

}  // namespace tessera::routing
