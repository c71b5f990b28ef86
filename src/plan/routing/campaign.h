// One hijack order carried out in a rehearsal's world: by whom, with which announcements, and to
// what effect.
#pragma once

#include "routing/targets.h"

namespace tessera::routing {

class Campaign {
 public:
  // Tries every sampled attacker, on all cores, and keeps the one that does most harm.
  Campaign(const World& world, const HijackOrder& order);

  Hijack::Fates fates();
  HijackReport report();
  // By client: the fewest neighbours between it and a relay, or kNoChain.
  std::vector<uint32_t> chains() { return chains_under(attacker_, choice_.targets, neighbours_); }

 private:
  struct Choice {
    size_t attacker = 0;
    Targets targets;
    std::pair<double, double> harm{-1, -1};  // What the order aims at, then the other.
  };

  Choice choose_worst() const;
  std::pair<double, double> harm(Attacker& attacker, const Targets& targets) const;
  std::vector<uint32_t> chains_under(Attacker& attacker, const Targets& targets,
                                     const Adjacency& neighbours) const;
  ChainReport summarise(std::span<const uint32_t> chains, Asn attacker) const;

  std::vector<uint32_t> announced_by_relay() const;
  Site first_site_of(uint32_t relay) const;
  std::vector<HijackedPrefix> announced() const;
  CutOffClient explain(uint32_t client);
  double mining_cut_off_without_relays() const;

  const World& world_;
  HijackOrder order_;
  Diversions diversions_;
  Adjacency neighbours_;
  Adjacency no_neighbours_;
  Choice choice_;
  Attacker attacker_;
  std::vector<Site> sites_;               // By prefix.
  std::vector<uint32_t> relay_prefixes_;  // By relay: so many of its first ones are announced.
};

}  // namespace tessera::routing
