#include "routing/attack.h"

#include <algorithm>
#include <cassert>
#include <numeric>
#include <tuple>
#include <utility>

#include "base/error.h"

namespace tessera::routing {
namespace {

bool exported_to_all(const Route& route) { return route.source <= Source::kCustomer; }

// The spread of one prefix: say who announces and who filters, then run() once.
class Propagation {
 public:
  Propagation(const AsGraph& graph, AsId victim, Ties ties, const Defences& defences)
      : graph_(graph), victim_(victim), ties_(ties), routes_(graph.size()), roles_(graph.size()) {
    for (const AsId as : defences.pinning) {
      if (graph.are_neighbours(as, victim)) roles_[as] |= kHearsOnlyVictim;
    }
  }

  void announce_true() { routes_[victim_] = {victim_, 0, Source::kOwn}; }
  // `claimed` is the AS path behind the attacker.
  void announce_forged(AsId attacker, std::span<const AsId> claimed) {
    routes_[attacker] = {attacker, static_cast<uint32_t>(claimed.size()), Source::kOwn, true, true};
    reject_forged_at(claimed);
  }
  void reject_forged_at(std::span<const AsId> ases) {
    for (const AsId as : ases) roles_[as] |= kRejectsForged;
  }
  // Packets that reach this AS go to the attacker, whatever its route for this prefix.
  void capture_at(AsId as) { roles_[as] |= kCaptures; }

  std::vector<Route> run() {
    for (AsId as = graph_.size(); as-- > 0;) {
      if (!routes_[as].exists()) continue;
      for (const AsId provider : graph_.providers(as)) offer(as, provider, Source::kCustomer);
    }
    for (AsId as = 0; as < graph_.size(); ++as) {
      if (!exported_to_all(routes_[as])) continue;
      for (const AsId peer : graph_.peers(as)) offer(as, peer, Source::kPeer);
    }
    for (AsId as = 0; as < graph_.size(); ++as) {
      if (routes_[as].exists()) continue;
      for (const AsId provider : graph_.providers(as)) {
        if (routes_[provider].exists()) offer(provider, as, Source::kProvider);
      }
    }
    return std::move(routes_);
  }

 private:
  static constexpr uint8_t kRejectsForged = 1;
  static constexpr uint8_t kHearsOnlyVictim = 2;
  static constexpr uint8_t kCaptures = 4;

  auto rank(const Route& route) const {
    return std::tuple(route.source, route.length, route.captured != (ties_ == Ties::kToAttacker),
                      graph_.asn(route.next_hop));
  }

  void offer(AsId from, AsId to, Source source) {
    const Route& heard = routes_[from];
    const uint8_t roles = roles_[to];
    if ((roles & kRejectsForged) != 0 && heard.forged) return;
    if ((roles & kHearsOnlyVictim) != 0 && from != victim_) return;
    const Route route{from, heard.length + 1, source, heard.forged,
                      heard.captured || (roles & kCaptures) != 0};
    if (rank(route) < rank(routes_[to])) routes_[to] = route;
  }

  const AsGraph& graph_;
  AsId victim_;
  Ties ties_;
  std::vector<Route> routes_;
  std::vector<uint8_t> roles_;
};

std::vector<Route> usual_routes(const AsGraph& graph, AsId origin, const Defences& defences) {
  Propagation propagation(graph, origin, Ties::kToVictim, defences);
  propagation.announce_true();
  return propagation.run();
}

// The AS path of the route that `as` holds, without itself.
std::vector<AsId> path_behind(std::span<const Route> routes, AsId as) {
  std::vector<AsId> path;
  for (; routes[as].exists() && routes[as].source != Source::kOwn; as = routes[as].next_hop) {
    path.push_back(routes[as].next_hop);
  }
  return path;
}

std::vector<Route> more_specific_routes(const AsGraph& graph, const Attack& attack,
                                        const Defences& defences) {
  Propagation propagation(graph, attack.victim, Ties::kToAttacker, defences);
  propagation.announce_forged(attack.attacker, {});
  propagation.reject_forged_at(defences.validating);
  propagation.reject_forged_at(std::array{attack.victim});
  return propagation.run();
}

}  // namespace

Forwarding::Forwarding(const AsGraph& graph, const Attack& attack, Ties ties,
                       const Defences& defences, std::vector<AsId> leaked)
    : attacker_(attack.attacker) {
  assert(attack.victim != attack.attacker);
  Propagation covering(graph, attack.victim, ties, defences);
  covering.announce_true();
  switch (attack.kind) {
    case AttackKind::kSamePrefix:
      covering.announce_forged(attacker_, {});
      covering.reject_forged_at(defences.validating);
      break;
    case AttackKind::kMoreSpecific:
      specific_ = more_specific_routes(graph, attack, defences);
      for (AsId as = 0; as < graph.size(); ++as) {
        if (specific_[as].exists()) covering.capture_at(as);
      }
      break;
    case AttackKind::kForgedOrigin:
      covering.announce_forged(attacker_, std::array{attack.victim});
      break;
    case AttackKind::kRouteLeak:
      if (leaked.empty())
        leaked = path_behind(usual_routes(graph, attack.victim, defences), attacker_);
      if (!leaked.empty()) covering.announce_forged(attacker_, leaked);
      break;
    case AttackKind::kOnPath:
      covering.capture_at(attacker_);
      break;
  }
  covering_ = covering.run();
}

Outcome Forwarding::outcome(AsId as) const {
  if (!route(as).exists()) return Outcome::kNone;
  return route(as).captured ? Outcome::kAttacker : Outcome::kVictim;
}

std::vector<AsId> Forwarding::path(AsId as) const {
  if (!route(as).exists()) return {};
  std::vector<AsId> path{as};
  while (as != attacker_ && route(as).source != Source::kOwn) {
    as = route(as).next_hop;
    path.push_back(as);
  }
  return path;
}

std::vector<Outcome> outcomes(const AsGraph& graph, const Attack& attack,
                              const Defences& defences) {
  std::vector<std::vector<AsId>> leaks(1);
  if (attack.kind == AttackKind::kRouteLeak) {
    leaks = UsualRoutes(graph, attack.victim, defences).paths_from(attack.attacker);
  }
  std::vector<Outcome> result;
  for (const std::vector<AsId>& leaked : leaks) {
    for (const Ties ties : {Ties::kToAttacker, Ties::kToVictim}) {
      const Forwarding forwarding(graph, attack, ties, defences, leaked);
      for (AsId as = 0; as < graph.size(); ++as) {
        if (as == result.size()) result.push_back(forwarding.outcome(as));
        if (result[as] != forwarding.outcome(as)) result[as] = Outcome::kTie;
      }
    }
  }
  return result;
}

UsualRoutes::UsualRoutes(const AsGraph& graph, AsId origin, const Defences& defences)
    : graph_(graph), routes_(usual_routes(graph, origin, defences)) {}

std::vector<AsId> UsualRoutes::next_hops(AsId as) const {
  const Route& route = routes_[as];
  std::vector<AsId> hops;
  if (!route.exists() || route.source == Source::kOwn) return hops;
  const bool upwards = route.source == Source::kProvider;
  const auto others = route.source == Source::kPeer ? graph_.peers(as) : graph_.customers(as);
  for (const AsId neighbour : upwards ? graph_.providers(as) : others) {
    const Route& offered = routes_[neighbour];
    const bool exported = upwards ? offered.exists() : exported_to_all(offered);
    if (exported && offered.length + 1 == route.length) hops.push_back(neighbour);
  }
  return hops;
}

std::vector<std::vector<size_t>> UsualRoutes::crossed(
    std::span<const std::optional<size_t>> marks) const {
  std::vector<AsId> nearest_first(graph_.size());
  std::iota(nearest_first.begin(), nearest_first.end(), 0);
  std::ranges::sort(nearest_first, {}, [&](AsId as) { return routes_[as].length; });
  std::vector<std::vector<size_t>> crossed(graph_.size());
  for (const AsId as : nearest_first) {
    std::vector<size_t>& own = crossed[as];
    if (const auto mark = marks[as]) own.push_back(*mark);
    for (const AsId hop : next_hops(as))
      own.insert(own.end(), crossed[hop].begin(), crossed[hop].end());
    std::ranges::sort(own);
    own.erase(std::unique(own.begin(), own.end()), own.end());
  }
  return crossed;
}

std::vector<std::vector<AsId>> UsualRoutes::paths_from(AsId as) const {
  constexpr size_t kMostPaths = 10'000;  // A made-up graph can have exponentially many.
  std::vector<std::vector<AsId>> paths(1);
  for (uint32_t hops = 0; hops < routes_[as].length; ++hops) {
    for (const std::vector<AsId>& path : std::exchange(paths, {})) {
      for (const AsId hop : next_hops(path.empty() ? as : path.back())) {
        paths.emplace_back(path).push_back(hop);
      }
    }
    if (paths.size() > kMostPaths) {
      throw InputError("AS{} has over {} equally good paths to leak", graph_.asn(as), kMostPaths);
    }
  }
  return paths;
}

}  // namespace tessera::routing
