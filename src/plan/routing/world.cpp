#include "routing/world.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <random>

#include "base/error.h"
#include "routing/advice.h"
#include "routing/caida.h"
#include "routing/placement.h"
#include "routing/synthetic.h"

namespace tessera::routing {
namespace {

// Fitted to Bitcoin's 8,228 reachable nodes of January 2024: they were in 1,190 ASes, the largest
// held 14% and the largest 13 held 43%, and 300 prefixes held 40%.
constexpr size_t kHostingAses = 1400;
constexpr double kHostingSkew = 1.02;  // The r-th AS holds clients as r^-skew.
constexpr double kPrefixesPerShare =
    5500;  // An AS with 1% of the clients has 55 prefixes for them.

// The networks that clients are in: a random few, most of them well connected.
class Hosting {
 public:
  Hosting(const AsGraph& graph, std::mt19937_64& random) : random_(random) {
    std::vector<std::pair<double, AsId>> drawn;
    for (AsId as = 0; as < graph.size(); ++as) {
      const auto degree = static_cast<double>(graph.degree(as));
      drawn.emplace_back(std::exponential_distribution(degree)(random), as);
    }
    std::ranges::sort(drawn);
    for (const auto& [order, as] : std::span(drawn).first(std::min(drawn.size(), kHostingAses))) {
      ases_.push_back(graph.asn(as));
      weights_.push_back(std::pow(static_cast<double>(ases_.size()), -kHostingSkew));
    }
    rank_ = {weights_.begin(), weights_.end()};
    sum_ = std::accumulate(weights_.begin(), weights_.end(), 0.0);
  }

  const std::vector<Asn>& largest_first() const { return ases_; }

  // An AS, and the number of one of its prefixes. Low numbers are fuller.
  std::pair<Asn, uint32_t> draw_prefix() {
    const size_t rank = rank_(random_);
    const double prefixes = std::ceil(weights_[rank] / sum_ * kPrefixesPerShare);
    const double position = std::pow(std::uniform_real_distribution()(random_), 4);
    return {ases_[rank], static_cast<uint32_t>(position * prefixes)};
  }

  Asn draw_other_than(std::span<const Asn> taken) {
    if (taken.size() >= ases_.size()) {
      throw InputError("the topology has too few ASes for a client with over {} addresses",
                       taken.size());
    }
    while (true) {
      const Asn as = ases_[rank_(random_)];
      if (std::ranges::count(taken, as) == 0) return as;
    }
  }

 private:
  std::mt19937_64& random_;
  std::vector<Asn> ases_;
  std::vector<double> weights_;
  double sum_ = 0;
  std::discrete_distribution<size_t> rank_;
};

void place_public_addresses(World& world, const RehearsalSetup& setup, Hosting& hosting) {
  double hash_power = 0;
  for (const RehearsalClient& client : setup.clients) hash_power += client.hash_share;
  std::map<std::pair<Asn, uint32_t>, uint32_t> prefix_index;
  std::map<uint32_t, std::pair<Asn, uint32_t>> prefix_of_group;
  for (const RehearsalClient& client : setup.clients) {
    auto drawn = hosting.draw_prefix();
    if (client.nat_group)
      drawn = prefix_of_group.try_emplace(*client.nat_group, drawn).first->second;
    const auto [entry, is_new] = prefix_index.try_emplace(drawn, world.prefixes.size());
    if (is_new) world.prefixes.push_back({.as = drawn.first, .number = drawn.second});
    const double share = hash_power > 0 ? client.hash_share / hash_power : 0;
    world.clients.push_back({client.pool, share, entry->second, {drawn.first}});
    ClientPrefix& prefix = world.prefixes[entry->second];
    ++(client.pool ? prefix.pools : prefix.nodes);
    prefix.mining_share += share;
  }
}

std::map<Asn, uint32_t> clients_by_as(const World& world) {
  std::map<Asn, uint32_t> counts;
  for (const PlacedClient& client : world.clients) ++counts[client.ases[0]];
  return counts;
}

std::vector<Asn> naive_hosts(const World& world, const Hosting& hosting, uint32_t relays) {
  std::vector<Asn> hosts = hosting.largest_first();
  if (hosts.size() < relays)
    throw InputError("the topology has too few ASes for {} relays", relays);
  std::map<Asn, uint32_t> counts = clients_by_as(world);
  std::ranges::stable_sort(hosts, std::greater{}, [&](Asn as) { return counts[as]; });
  hosts.resize(relays);
  return hosts;
}

// Clients by number and pools by hash power count alike.
std::vector<Asn> safe_hosts(const World& world, const Hosting& hosting, uint32_t relays) {
  std::map<AsId, double> weights;
  for (const PlacedClient& client : world.clients) {
    weights[world.graph.at(client.ases[0])] +=
        client.mining_share + 1 / static_cast<double>(world.clients.size());
  }
  if (weights.empty()) weights[world.graph.at(hosting.largest_first()[0])] = 1;
  return world.graph.asns(
      place(world.graph, Demand(weights), {.relays = relays}, kQuick, world.seed));
}

// A pool runs its own network if it is alone in an AS without customers.
std::vector<PoolSite> pool_sites(const World& world) {
  const std::map<Asn, uint32_t> counts = clients_by_as(world);
  std::vector<PoolSite> sites;
  for (const PlacedClient& client : world.clients) {
    if (!client.pool) continue;
    const AsId as = world.graph.at(client.ases[0]);
    sites.push_back({as, counts.at(client.ases[0]) == 1 && world.graph.customers(as).empty()});
  }
  return sites;
}

void shelter_second_addresses(World& world, const RehearsalSetup& setup) {
  const Placement hosts = world.graph.at(world.hosts);
  for (size_t i = 0; i < world.clients.size(); ++i) {
    PlacedClient& client = world.clients[i];
    if (!client.pool || setup.clients[i].addresses < 2) continue;
    const auto relays = shelters(world.graph, hosts, world.graph.at(client.ases[0]));
    if (!relays.empty()) client.ases.push_back(world.hosts[relays[0]]);
  }
}

void follow_advice(World& world, std::span<const PoolSite> sites) {
  const std::vector<Advice> all = advise(world.graph, world.graph.at(world.hosts), sites, 0);
  std::vector<Link> links = world.graph.links();
  auto advice = all.begin();
  for (PlacedClient& client : world.clients) {
    if (!client.pool) continue;
    const Asn as = client.ases[0];
    if (advice->remedy == Remedy::kOwnPrefix) world.prefixes[client.prefix].longest = true;
    if (advice->remedy == Remedy::kSecondAddress && client.ases.size() == 1) {
      client.ases.push_back(world.hosts[advice->relays[0]]);
    }
    if (advice->remedy == Remedy::kPeering) {
      world.pinning.push_back(as);
      for (const uint32_t relay : advice->relays) {
        if (as != world.hosts[relay]) links.push_back({as, world.hosts[relay], Relation::kPeer});
      }
    }
    ++advice;
  }
  world.graph = AsGraph(links);
}

}  // namespace

World::World(const RehearsalSetup& setup)
    : seed(setup.seed),
      graph(setup.topology ? read_caida(*setup.topology) : synthetic_internet(setup.seed)) {
  std::mt19937_64 random(~seed);
  Hosting hosting(graph, random);
  place_public_addresses(*this, setup, hosting);

  const bool safe = setup.placement == PlacementMode::kSafe;
  hosts = (safe ? safe_hosts : naive_hosts)(*this, hosting, setup.relays);
  if (safe) pinning = hosts;
  trusted = hosts;
  const std::vector<PoolSite> sites = pool_sites(*this);
  for (const PoolSite& site : sites) {
    if (site.own_network) trusted.push_back(graph.asn(site.as));
  }

  if (safe && setup.advised_second_network) shelter_second_addresses(*this, setup);
  if (safe && setup.follow_advice) follow_advice(*this, sites);
  for (size_t i = 0; i < clients.size(); ++i) {
    std::vector<Asn>& ases = clients[i].ases;
    while (ases.size() < setup.clients[i].addresses) ases.push_back(hosting.draw_other_than(ases));
  }
}

}  // namespace tessera::routing
