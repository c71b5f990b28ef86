#include "routing/server_gaps.h"

#include <tbb/parallel_for.h>

#include <algorithm>
#include <map>

#include "routing/targets.h"

namespace tessera::routing {
namespace {

// Of one attacker's candidates, those that leave most clients without a chain count.
std::vector<uint32_t> chains_at_worst(const World& world, const Diversions& diversions,
                                      const TargetSearch& search, const Adjacency& neighbours,
                                      Attacker attacker) {
  std::vector<uint32_t> worst;
  for (const Targets& targets : search.candidates(attacker)) {
    auto chains = chain_lengths(world, neighbours, attacker, targets.relays,
                                sites_under(targets, world, diversions));
    if (worst.empty() ||
        std::ranges::count(chains, kNoChain) > std::ranges::count(worst, kNoChain)) {
      worst = std::move(chains);
    }
  }
  return worst;
}

std::map<Asn, double> cut_off_by_as(const World& world, const Diversions& diversions,
                                    uint32_t prefixes) {
  const TargetSearch search(world, diversions, {.prefixes = prefixes, .aim = Aim::kNodes});
  const Adjacency neighbours = draw_neighbours(world);
  std::vector<std::map<Asn, uint32_t>> lost(diversions.attackers());
  tbb::parallel_for(size_t{0}, lost.size(), [&](size_t index) {
    const Attacker attacker(diversions, index);
    const auto chains = chains_at_worst(world, diversions, search, neighbours, attacker);
    for (uint32_t client = 0; client < chains.size(); ++client) {
      const Asn as = world.as_of(client);
      if (chains[client] == kNoChain && as != attacker.asn()) ++lost[index][as];
    }
  });
  std::map<Asn, double> shares;
  for (const auto& counts : lost) {
    for (const auto& [as, count] : counts) {
      shares[as] += count / static_cast<double>(lost.size() * world.clients.size());
    }
  }
  return shares;
}

}  // namespace

std::vector<ServerGap> server_gaps(World world, uint32_t prefixes, size_t networks) {
  const Diversions diversions(world);
  std::vector<ServerGap> gaps;
  for (const auto& [as, share] : cut_off_by_as(world, diversions, prefixes)) {
    gaps.push_back({.as = as, .cut_off = share});
  }
  std::ranges::stable_sort(gaps, std::greater{}, &ServerGap::cut_off);
  gaps.resize(std::min(gaps.size(), networks));
  for (ServerGap& gap : gaps) {
    for (const ClientPrefix& prefix : world.prefixes) {
      if (prefix.as == gap.as) gap.servers += prefix.servers;
    }
    for (uint32_t added = 0; added < kFewServers; ++added) world.add_server_in(gap.as);
  }
  std::map<Asn, double> after = cut_off_by_as(world, diversions, prefixes);
  for (ServerGap& gap : gaps) gap.regained = gap.cut_off - after[gap.as];
  std::erase_if(gaps, [](const ServerGap& gap) { return gap.regained <= 0; });
  std::ranges::stable_sort(gaps, std::greater{}, &ServerGap::regained);
  return gaps;
}

}  // namespace tessera::routing
