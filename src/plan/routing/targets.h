// The ways worth trying for one attacker to spend its prefixes.
//
// A relay is taken whole or not at all, since one prefix that is left keeps it in reach. The rest
// of the budget goes to clients' prefixes. The choice among those rests on an estimate, in which
// the attacker knows who serves, but not who knows whom or where a hidden address is; the caller
// scores each way exactly.
#pragma once

#include "routing/ways.h"

namespace tessera::routing {

// What is the same for every attacker.
class TargetSearch {
 public:
  TargetSearch(const World& world, const Diversions& diversions, const HijackOrder& order);

  std::vector<Targets> candidates(Attacker& attacker) const;

 private:
  class Estimate;
  using Prefixes = std::vector<uint32_t>;

  // The prefixes of one network that hold public addresses, in the order in which to take them.
  // Those with servers come first: while one of them gets blocks, the whole network does.
  struct Holdings {
    std::vector<uint32_t> prefixes;
    uint32_t servers = 0;
    double weight = 0;
  };

  double weight_of(const PlacedClient& client) const;
  void rank_by_mining_then_nodes();
  void list_holdings();
  std::vector<Relays> relay_sets(Attacker& attacker) const;
  Prefixes first_carriers(Attacker& attacker, Relays hijacked, Relays wanted) const;
  Prefixes surround(Network network, Attacker& attacker, Relays hijacked) const;
  Targets filled_up(Relays relays, std::initializer_list<std::span<const uint32_t>> lists) const;
  size_t budget_beside(Relays relays) const;

  const World& world_;
  const Diversions& diversions_;
  HijackOrder order_;
  std::vector<uint32_t> ranked_;
  std::vector<Holdings> holdings_;  // By network.
  std::vector<Network> heaviest_;
  std::vector<Network> serving_networks_;
  std::vector<uint32_t> serving_prefixes_;
  // Against pools with hidden addresses, which only harm to nodes at large can hit.
  std::unique_ptr<const TargetSearch> for_nodes_;
};

}  // namespace tessera::routing
