#include "routing/own_servers.h"

#include <tbb/parallel_for.h>

#include <algorithm>
#include <map>
#include <queue>
#include <set>

#include "routing/score.h"
#include "routing/targets.h"

namespace tessera::routing {
namespace {

// journal/one-way-model.md has what other numbers gave.
constexpr uint32_t kServersPerGateway = 6;
// A network's next server is taken to add this many times less than its last.
constexpr double kDiminishing = 8;

// Of one attacker's candidates, those that leave most clients outside its AS without a way count.
std::vector<uint32_t> cut_off_at_worst(const World& world, const Diversions& diversions,
                                       const TargetSearch& search, const Adjacency& neighbours,
                                       Attacker attacker) {
  std::vector<uint32_t> worst;
  for (const Targets& targets : search.candidates(attacker)) {
    const Ways ways(world, diversions, neighbours, attacker, targets);
    std::vector<uint32_t> cut_off;
    for (uint32_t client = 0; client < world.clients.size(); ++client) {
      if (!ways.has_way(client) && world.as_of(client) != attacker.asn()) cut_off.push_back(client);
    }
    if (cut_off.size() > worst.size()) worst = std::move(cut_off);
  }
  return worst;
}

std::map<Asn, double> cut_off_by_as(const World& world, const Diversions& diversions,
                                    uint32_t prefixes) {
  const TargetSearch search(world, diversions, {.prefixes = prefixes, .aim = Aim::kNodes});
  const Adjacency neighbours = draw_neighbours(world);
  std::vector<std::vector<uint32_t>> lost(diversions.attackers());
  tbb::parallel_for(size_t{0}, lost.size(), [&](size_t index) {
    lost[index] = cut_off_at_worst(world, diversions, search, neighbours, {diversions, index});
  });
  std::map<Asn, double> shares;
  for (const std::vector<uint32_t>& clients : lost) {
    for (const uint32_t client : clients)
      shares[world.as_of(client)] += 1 / static_cast<double>(lost.size() * world.clients.size());
  }
  return shares;
}

// A server passes on only what it has, so some must keep a relay. These networks have no server and
// neighbour most hosts. There are none if every host is next to a server already.
std::vector<Asn> unserved_gateways(const World& world) {
  std::map<Asn, uint32_t> servers;
  for (const ClientPrefix& prefix : world.prefixes) servers[prefix.as] += prefix.servers;
  std::set<Asn> served_hosts;
  std::map<Asn, uint32_t> hosts_next_to;
  for (const auto& [as, count] : servers) {
    for (const Asn host : world.hosts) {
      if (!is_direct(world.graph, world.graph.at(host), world.graph.at(as))) continue;
      if (count > 0) served_hosts.insert(host);
      if (count == 0) ++hosts_next_to[as];
    }
  }
  if (served_hosts.size() == world.hosts.size()) return {};
  std::vector<Asn> gateways;
  gateways.reserve(hosts_next_to.size());
  for (const auto& [as, hosts] : hosts_next_to) gateways.push_back(as);
  std::ranges::stable_sort(gateways, std::greater{}, [&](Asn as) { return hosts_next_to[as]; });
  return gateways;
}

}  // namespace

std::vector<ServerGap> add_own_servers(World& world, uint32_t prefixes, uint32_t count) {
  if (count == 0) return {};
  const Diversions diversions(world);
  std::map<Asn, double> before = cut_off_by_as(world, diversions, prefixes);
  std::map<Asn, uint32_t> added;
  const uint32_t after_gateways = count - count / kServersPerGateway;
  const auto add_to = [&](Asn as) {
    if (!world.add_server_in(as)) return false;
    ++added[as];
    --count;
    return true;
  };
  for (const Asn as : unserved_gateways(world)) {
    if (count > after_gateways) add_to(as);
  }
  std::priority_queue<std::pair<double, Asn>> needs;
  for (const auto& [as, share] : before) needs.emplace(share, as);
  while (count > 0 && !needs.empty()) {
    const auto [share, as] = needs.top();
    needs.pop();
    if (add_to(as)) needs.emplace(share / kDiminishing, as);
  }

  std::map<Asn, double> after = cut_off_by_as(world, diversions, prefixes);
  std::vector<ServerGap> gaps;
  for (const auto& [as, more] : added) {
    uint32_t servers = 0;
    for (const ClientPrefix& prefix : world.prefixes)
      servers += prefix.as == as ? prefix.servers : 0;
    gaps.push_back({as, servers - more, more, before[as], before[as] - after[as]});
  }
  std::ranges::stable_sort(gaps, std::greater{}, &ServerGap::regained);
  return gaps;
}

}  // namespace tessera::routing
