#include "routing/score.h"

#include <algorithm>
#include <bit>
#include <cassert>

#include "routing/reach.h"

namespace tessera::routing {
namespace {

// The attackers against which every relay is joined to the first by links that work both ways.
Lanes mesh_holds(const Reach::Batch& reach, std::span<const uint32_t> relays) {
  std::vector<Lanes> joined(relays.size());
  joined[0] = ~Lanes{0};
  for (std::vector<Lanes> before; before != joined;) {
    before = joined;
    for (size_t from = 0; from < relays.size(); ++from) {
      for (size_t to = 0; to < relays.size(); ++to) {
        joined[to] |= joined[from] & reach.mesh(relays[from], relays[to]) &
                      reach.mesh(relays[to], relays[from]);
      }
    }
  }
  Lanes all = ~Lanes{0};
  for (const Lanes lanes : joined) all &= lanes;
  return all;
}

// `one_way` and `two_way` are left as sums over the attackers.
Score score_batch(const Reach::Batch& reach, const Demand& demand, std::span<const uint32_t> relays,
                  Lanes attackers) {
  Score sum{.attackers = static_cast<uint32_t>(std::popcount(attackers))};
  std::array<double, kLanes> cut{};
  for (size_t client = 0; client < demand.ases.size(); ++client) {
    Lanes one_way = 0;
    Lanes two_way = 0;
    for (const uint32_t relay : relays) {
      one_way |= reach.to_relay(client, relay);
      two_way |= reach.to_relay(client, relay) & reach.to_client(client, relay);
    }
    const double share = demand.shares[client];
    sum.one_way += share * std::popcount(one_way & attackers);
    sum.two_way += share * std::popcount(two_way & attackers);
    for (Lanes lost = attackers & ~one_way; lost != 0; lost &= lost - 1) {
      cut[std::countr_zero(lost)] += share;
    }
  }
  constexpr double kRounding = 1e-12;
  for (const double share : cut) sum.heavy_attackers += share >= kHeavyCut - kRounding ? 1 : 0;
  sum.splitters = std::popcount(attackers & ~mesh_holds(reach, relays));
  return sum;
}

Score total(std::span<const Score> batches) {
  Score sum;
  for (const Score& batch : batches) {
    sum.one_way += batch.one_way;
    sum.two_way += batch.two_way;
    sum.attackers += batch.attackers;
    sum.heavy_attackers += batch.heavy_attackers;
    sum.splitters += batch.splitters;
  }
  // Where every AS hosts a relay, nobody attacks.
  sum.one_way = sum.attackers > 0 ? sum.one_way / sum.attackers : 1;
  sum.two_way = sum.attackers > 0 ? sum.two_way / sum.attackers : 1;
  return sum;
}

double direct_share(const AsGraph& graph, const Demand& demand, const Placement& hosts) {
  double share = 0;
  for (size_t client = 0; client < demand.ases.size(); ++client) {
    const auto reaches = [&](AsId host) { return is_direct(graph, host, demand.ases[client]); };
    if (std::ranges::any_of(hosts, reaches)) share += demand.shares[client];
  }
  return share;
}

}  // namespace

Demand::Demand(const std::map<AsId, double>& weights) {
  double sum = 0;
  for (const auto& [as, weight] : weights) sum += weight;
  assert(sum > 0);
  for (const auto& [as, weight] : weights) {
    if (weight <= 0) continue;
    ases.push_back(as);
    shares.push_back(weight / sum);
  }
}

std::vector<Score> score(const AsGraph& graph, const Demand& demand,
                         std::span<const Placement> placements, Ties ties,
                         const Progress& progress) {
  std::vector<AsId> hosts;
  std::vector<std::vector<uint32_t>> members;  // Each placement, by place in `hosts`.
  for (const Placement& placement : placements) {
    members.emplace_back();
    for (const AsId host : placement) {
      const auto place = static_cast<size_t>(std::ranges::find(hosts, host) - hosts.begin());
      if (place == hosts.size()) hosts.push_back(host);
      members.back().push_back(static_cast<uint32_t>(place));
    }
  }

  const Reach reach(graph, hosts, demand.ases, ties);
  // Summed in a fixed order, so that the result does not depend on the threads.
  std::vector sums(placements.size(), std::vector<Score>(batch_count(graph.size())));
  for_each_batch(every_as(graph), "Scoring against every AS", progress,
                 [&](size_t batch, std::span<const AsId> attackers) {
                   const Reach::Batch paths(reach, attackers);
                   for (size_t i = 0; i < placements.size(); ++i) {
                     sums[i][batch] = score_batch(paths, demand, members[i],
                                                  lanes_except(attackers, placements[i]));
                   }
                 });

  std::vector<Score> scores;
  for (size_t i = 0; i < placements.size(); ++i) {
    scores.push_back(total(sums[i]));
    scores.back().direct = direct_share(graph, demand, placements[i]);
  }
  return scores;
}

}  // namespace tessera::routing
