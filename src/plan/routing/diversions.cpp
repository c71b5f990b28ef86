#include "routing/diversions.h"

#include <tbb/parallel_for.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/error.h"
#include "routing/sweep.h"

namespace tessera::routing {
namespace {

// Of each kind: those with most customers, those with most links, and any.
constexpr size_t kAttackersOfEachKind = 64;
constexpr size_t kMostNetworks = 8000;  // 1.5 GB.

std::vector<Asn> sample_attackers(const World& world) {
  const AsGraph& graph = world.graph;
  std::vector<AsId> ases = every_as(graph);
  const std::set trusted(world.trusted.begin(), world.trusted.end());
  std::erase_if(ases, [&](AsId as) { return trusted.contains(graph.asn(as)); });
  if (ases.empty()) throw InputError("the topology has no AS left to be the attacker");

  std::vector<Asn> sample;
  const auto take_first = [&] {
    const auto taken = std::span(ases).first(std::min(ases.size(), kAttackersOfEachKind));
    std::ranges::copy(graph.asns(taken), std::back_inserter(sample));
    ases.erase(ases.begin(), ases.begin() + std::ssize(taken));
  };
  std::ranges::stable_sort(ases, std::greater{},
                           [&](AsId as) { return graph.customers(as).size(); });
  take_first();
  std::ranges::stable_sort(ases, std::greater{}, [&](AsId as) { return graph.degree(as); });
  take_first();
  std::ranges::shuffle(ases, std::mt19937_64(world.seed));
  take_first();
  return sample;
}

AsGraph relevant_graph(const World& world, std::span<const Asn> attackers) {
  std::set<Asn> ends(attackers.begin(), attackers.end());
  ends.insert(world.hosts.begin(), world.hosts.end());
  for (const ClientPrefix& prefix : world.prefixes) ends.insert(prefix.as);
  return world.graph.upstream_graph(std::vector(ends.begin(), ends.end()));
}

}  // namespace

Diversions::Diversions(const World& world)
    : world_(world),
      attackers_(sample_attackers(world)),
      graph_(relevant_graph(world, attackers_)),
      defences_{.pinning = graph_.at(world.pinning)} {
  std::map<Asn, Network> numbers;
  const auto number = [&](Asn as) {
    const auto [entry, is_new] = numbers.try_emplace(as, networks_.size());
    if (is_new) networks_.push_back(graph_.at(as));
    return entry->second;
  };
  for (const Asn host : world.hosts) number(host);
  for (const ClientPrefix& prefix : world.prefixes) network_of_.push_back(number(prefix.as));
  if (networks() > kMostNetworks) {
    throw InputError("the clients are in {} ASes, and the limit is {}", networks(), kMostNetworks);
  }

  pinned_hosts_.resize(networks());
  for (Network relay = 0; relay < world.hosts.size(); ++relay) {
    const bool pins = std::ranges::count(defences_.pinning, networks_[relay]) > 0;
    for (Network to = 0; to < networks(); ++to) {
      if (to == relay || (pins && graph_.are_neighbours(networks_[relay], networks_[to]))) {
        pinned_hosts_[to] |= Relays{1} << relay;
      }
    }
  }
  trace_usual_routes();
}

// Ties go to the attacker, so it gets whatever any equally good path would bring it.
void Diversions::trace_usual_routes() {
  std::vector<std::optional<size_t>> attacker_at(graph_.size());
  for (size_t i = 0; i < attackers(); ++i) attacker_at[graph_.at(attackers_[i])] = i;
  on_path_.assign(attackers(), std::vector(networks(), Networks(networks())));
  tbb::parallel_for(size_t{0}, networks(), [&](size_t to) {
    const auto crossed = UsualRoutes(graph_, networks_[to], defences_).crossed(attacker_at);
    for (Network from = 0; from < networks(); ++from) {
      for (const size_t attacker : crossed[networks_[from]]) on_path_[attacker][to].set(from);
    }
    if (const auto owner = attacker_at[networks_[to]]) on_path_[*owner][to].set();
  });
}

Attacker::Attacker(const Diversions& diversions, size_t index)
    : diversions_(diversions),
      index_(index),
      as_(diversions.graph_.at(diversions.attackers_[index])),
      taken_(slot({static_cast<Network>(diversions.networks()), AttackKind::kOnPath})),
      to_usual_relays_(diversions.networks()),
      to_hijacked_relays_(diversions.networks()) {
  for (Network relay = 0; relay < diversions.world_.hosts.size(); ++relay) {
    const Networks& usual = takes({relay, AttackKind::kOnPath});
    const Networks& hijacked = takes({relay, AttackKind::kSamePrefix});
    for (Network from = 0; from < diversions.networks(); ++from) {
      if (usual[from]) to_usual_relays_[from] |= Relays{1} << relay;
      if (hijacked[from]) to_hijacked_relays_[from] |= Relays{1} << relay;
    }
  }
}

size_t Attacker::slot(Site site) {
  if (site.attack == AttackKind::kOnPath) return size_t{site.network} * 3;
  return size_t{site.network} * 3 + (site.attack == AttackKind::kSamePrefix ? 1 : 2);
}

Forwarding Attacker::forwarding(Site to) const {
  return {diversions_.graph_,
          {to.attack, diversions_.networks_[to.network], as_},
          Ties::kToAttacker,
          diversions_.defences_};
}

const Attacker::Taken& Attacker::taken(Site to) {
  std::optional<Taken>& known = taken_[slot(to)];
  if (known) return *known;
  const std::vector<AsId>& networks = diversions_.networks_;
  Taken result{diversions_.on_path_[index_][to.network]};
  if (to.attack != AttackKind::kOnPath && networks[to.network] != as_) {
    const Forwarding routes = forwarding(to);
    for (Network from = 0; from < networks.size(); ++from) {
      result.senders[from] = networks[from] == as_ || routes.route(networks[from]).captured;
    }
  }
  for (Network relay = 0; relay < diversions_.world_.hosts.size(); ++relay) {
    if (result.senders[relay]) result.relays |= Relays{1} << relay;
  }
  return known.emplace(std::move(result));
}

const Networks& Attacker::takes(Site to) { return taken(to).senders; }

bool Attacker::knows(Site site) const { return taken_[slot(site)].has_value(); }

Relays Attacker::takes_to_relays(Network from, Relays hijacked) const {
  return (to_hijacked_relays_[from] & hijacked) | (to_usual_relays_[from] & ~hijacked);
}

Relays Attacker::takes_from_relays(Site to) { return taken(to).relays; }

Relays Attacker::working(Site site, Relays hijacked) {
  return diversions_.all_relays() &
         ~(takes_to_relays(site.network, hijacked) | takes_from_relays(site));
}

Relays Attacker::always_working(Network network, Relays hijacked) const {
  return always_heard(network) & ~takes_to_relays(network, hijacked);
}

std::vector<Asn> Attacker::path(Network from, Site to) const {
  return diversions_.graph_.asns(forwarding(to).path(diversions_.networks_[from]));
}

bool Attacker::draws_most_from(Network network) const {
  const AsGraph& graph = diversions_.graph_;
  const AsId victim = diversions_.networks_[network];
  const Forwarding in(graph, {AttackKind::kMoreSpecific, victim, as_}, Ties::kToAttacker);
  const auto captured = [&](AsId sender) { return in.route(sender).captured; };
  return 2 * std::ranges::count_if(every_as(graph), captured) > graph.size();
}

}  // namespace tessera::routing
