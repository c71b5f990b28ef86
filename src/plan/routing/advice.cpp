#include "routing/advice.h"

#include <algorithm>
#include <atomic>
#include <bit>
#include <map>
#include <numeric>
#include <utility>

#include "base/error.h"
#include "routing/reach.h"

namespace tessera::routing {
namespace {

size_t relays_needed(const Placement& hosts) { return std::min<size_t>(2, hosts.size()); }

// Counts working paths for each attacker, up to two.
struct WorkingPaths {
  void add(Lanes working) {
    two |= one & working;
    one |= working;
  }
  Lanes enough(const Placement& hosts) const { return relays_needed(hosts) == 1 ? one : two; }

  Lanes one = 0;
  Lanes two = 0;
};

struct Tally {
  std::atomic<uint32_t> attackers;
  std::atomic<uint32_t> by_more_specific;
  std::atomic<uint32_t> by_same_prefix;
  std::atomic<uint32_t> despite_server;
};

// The links from a serving node in each pool's AS to servers elsewhere, while its /24 is hijacked.
class FarLinks {
 public:
  FarLinks(const AsGraph& graph, std::span<const AsId> pools, std::span<const AsId> servers)
      : pools_(pools), servers_(servers), replies_(graph, pools, servers, Ties::kToAttacker) {
    std::vector<std::optional<size_t>> every(graph.size());
    std::iota(every.begin(), every.end(), size_t{0});
    for (const AsId server : servers) {
      const auto crossed = UsualRoutes(graph, server).crossed(every);
      for (const AsId pool : pools) crossed_.push_back(crossed[pool]);
    }
  }

  // By pool. `attackers` are consecutive.
  std::vector<WorkingPaths> against(std::span<const AsId> attackers) const {
    std::vector<WorkingPaths> working(pools_.size());
    Sweep::Batch replies(replies_, attackers);
    for (size_t pool = 0; pool < pools_.size(); ++pool) {
      replies.attack(pool);
      for (size_t server = 0; server < servers_.size(); ++server) {
        Lanes kept = servers_[server] == pools_[pool] ? 0 : replies.kept(server);
        for (const size_t as : crossed_[server * pools_.size() + pool]) {
          if (as - attackers[0] < attackers.size()) kept &= ~(Lanes{1} << (as - attackers[0]));
        }
        working[pool].add(kept);
      }
    }
    return working;
  }

 private:
  std::span<const AsId> pools_;
  std::span<const AsId> servers_;
  Sweep replies_;
  std::vector<std::vector<size_t>> crossed_;  // By server, then pool: on the way to the server.
};

void tally_pool(const AsGraph& graph, const Placement& hosts, const Reach::Batch& paths,
                size_t index, AsId as, Lanes attackers, WorkingPaths with_server, Tally& tally) {
  const bool in_host = std::ranges::count(hosts, as) > 0;
  WorkingPaths more_specific;
  WorkingPaths same_prefix;
  for (size_t relay = 0; relay < hosts.size(); ++relay) {
    const bool direct = is_direct(graph, hosts[relay], as);
    const Lanes out = in_host && direct ? attackers : paths.to_relay(index, relay);
    more_specific.add(direct ? out : 0);
    const Lanes both_ways = direct ? out : out & paths.to_client(index, relay);
    same_prefix.add(both_ways);
    with_server.add(both_ways);
  }
  tally.attackers += std::popcount(attackers);
  tally.by_more_specific += std::popcount(attackers & ~more_specific.enough(hosts));
  tally.by_same_prefix += std::popcount(attackers & ~same_prefix.enough(hosts));
  tally.despite_server += std::popcount(attackers & ~with_server.enough(hosts));
}

// The data has no geography. A host is near if it neighbours the pool or much of its upstream.
std::vector<uint32_t> nearest_relays(const AsGraph& graph, const Placement& hosts, AsId pool) {
  const std::vector<AsId> above = graph.upstream(std::array{pool});
  std::vector<uint32_t> relays(hosts.size());
  std::iota(relays.begin(), relays.end(), 0);
  std::vector<std::pair<bool, ptrdiff_t>> closeness;
  for (const AsId host : hosts) {
    const auto next_to_host = [&](AsId as) { return graph.are_neighbours(host, as); };
    closeness.emplace_back(next_to_host(pool), std::ranges::count_if(above, next_to_host));
  }
  std::ranges::stable_sort(relays, std::greater{}, [&](uint32_t i) { return closeness[i]; });
  return relays;
}

void choose_remedy(const AsGraph& graph, const Placement& hosts, const PoolSite& pool,
                   const AdviceRules& rules, Advice& advice) {
  if (advice.exposure <= rules.tolerance) return;
  if (advice.exposure_with_server <= rules.tolerance) {
    advice.remedy = Remedy::kServingNode;
  } else if (advice.exposure_with_own_prefix <= rules.tolerance) {
    advice.remedy = Remedy::kOwnPrefix;
  } else if (pool.own_network) {
    advice.remedy = Remedy::kPeering;
    advice.relays = nearest_relays(graph, hosts, pool.as);
    advice.relays.resize(relays_needed(hosts));
  } else if (!rules.may_rent) {
    advice.remedy = Remedy::kHiddenAddress;
  } else {
    advice.remedy = Remedy::kSecondAddress;
    advice.relays = shelters(graph, hosts, pool.as);
    if (advice.relays.empty()) {
      throw InputError("no two of the relays' hosts are neighbours, so no pool can be protected");
    }
    advice.relays.resize(1);
  }
}

}  // namespace

std::vector<Cover> covers(const AsGraph& graph, const Placement& hosts, const Census& census) {
  std::map<Asn, double> nodes;
  double all_nodes = 0;
  for (const PrefixCount& prefix : census) {
    nodes[prefix.as] += prefix.nodes;
    all_nodes += prefix.nodes;
  }
  std::vector<Cover> found;
  for (AsId as = 0; as < graph.size(); ++as) {
    const bool sells =
        census.empty() ? !graph.customers(as).empty() : nodes.contains(graph.asn(as));
    const auto next_to = static_cast<uint32_t>(
        std::ranges::count_if(hosts, [&](AsId host) { return graph.are_neighbours(host, as); }));
    if (!sells || next_to < relays_needed(hosts) || std::ranges::count(hosts, as) > 0) continue;
    found.push_back({as, next_to, census.empty() ? 0 : nodes[graph.asn(as)] / all_nodes});
  }
  std::ranges::stable_sort(found, std::greater{}, [&](const Cover& cover) {
    return std::tuple(cover.node_share, cover.hosts, graph.degree(cover.as));
  });
  return found;
}

std::vector<uint32_t> shelters(const AsGraph& graph, const Placement& hosts, AsId pool) {
  std::vector<uint32_t> relays = nearest_relays(graph, hosts, pool);
  std::erase_if(relays, [&](uint32_t relay) {
    const auto direct = [&](AsId host) { return is_direct(graph, host, hosts[relay]); };
    return hosts[relay] == pool ||
           std::cmp_less(std::ranges::count_if(hosts, direct), relays_needed(hosts));
  });
  return relays;
}

std::vector<Advice> advise(const AsGraph& graph, const Placement& hosts,
                           std::span<const PoolSite> pools, const AdviceRules& rules,
                           const Progress& progress) {
  std::vector<AsId> ases;
  for (const PoolSite& pool : pools) ases.push_back(pool.as);
  const Reach reach(graph, hosts, ases, Ties::kToAttacker);
  const FarLinks far(graph, ases, rules.far_servers);
  std::vector<Tally> tallies(pools.size());
  for_each_batch(every_as(graph), "Attacking each pool from every AS", progress,
                 [&](size_t, std::span<const AsId> attackers) {
                   const Reach::Batch paths(reach, attackers);
                   const std::vector<WorkingPaths> links = far.against(attackers);
                   const Lanes outsiders = lanes_except(attackers, hosts);
                   for (size_t i = 0; i < pools.size(); ++i) {
                     const auto own = std::span(ases).subspan(i, pools[i].own_network ? 1 : 0);
                     tally_pool(graph, hosts, paths, i, ases[i],
                                outsiders & lanes_except(attackers, own), links[i], tallies[i]);
                   }
                 });

  std::vector<Advice> result(pools.size());
  for (size_t i = 0; i < pools.size(); ++i) {
    const double attackers = std::max(1U, tallies[i].attackers.load());
    result[i].exposure_with_own_prefix = tallies[i].by_same_prefix / attackers;
    result[i].exposure = pools[i].longest_prefix ? result[i].exposure_with_own_prefix
                                                 : tallies[i].by_more_specific / attackers;
    result[i].exposure_with_server = pools[i].longest_prefix_for_server
                                         ? tallies[i].despite_server / attackers
                                         : result[i].exposure;
    choose_remedy(graph, hosts, pools[i], rules, result[i]);
  }
  return result;
}

}  // namespace tessera::routing
