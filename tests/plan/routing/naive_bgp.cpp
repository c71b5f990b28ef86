#include "routing/naive_bgp.h"

#include <algorithm>
#include <set>
#include <utility>

namespace tessera::routing {
namespace {

bool has(std::span<const AsId> ases, AsId as) { return std::ranges::count(ases, as) > 0; }

}  // namespace

NaiveBgp::NaiveBgp(const AsGraph& graph, const Attack& attack, Ties ties, Defences defences,
                   std::mt19937_64& random)
    : graph_(graph), attack_(attack), ties_(ties), defences_(std::move(defences)), random_(random) {
  const auto [kind, victim, attacker] = attack;
  Table origins{{victim, {victim}}};
  if (kind == AttackKind::kSamePrefix) origins[attacker] = {attacker};
  if (kind == AttackKind::kForgedOrigin) origins[attacker] = {attacker, victim};
  if (kind == AttackKind::kMoreSpecific) specific_ = converge({{attacker, {attacker}}}, true);
  if (kind == AttackKind::kRouteLeak) {
    attacking_ = false;
    const Table usual = converge(origins, false);
    attacking_ = true;
    if (usual.contains(attacker)) origins[attacker] = usual.at(attacker);
  }
  covering_ = converge(origins, false);
}

NaiveBgp::Table NaiveBgp::converge(const Table& origins, bool more_specific) {
  Table best = origins;
  std::map<AsId, Table> heard;  // By listener, then speaker.
  std::set<std::pair<AsId, AsId>> updates_due;
  const auto tell_neighbours = [&](AsId as) {
    for (AsId to = 0; to < graph_.size(); ++to) {
      if (graph_.are_neighbours(as, to) && !origins.contains(to)) updates_due.emplace(as, to);
    }
  };
  for (const auto& [as, path] : origins) tell_neighbours(as);

  while (!updates_due.empty()) {
    const auto pick = static_cast<ptrdiff_t>(random_() % updates_due.size());
    const auto [from, to] = updates_due.extract(std::next(updates_due.begin(), pick)).value();
    heard[to].erase(from);
    if (best.contains(from) && imports(to, best[from], more_specific) &&
        (origins.contains(from) || has(graph_.customers(from), best[from][1]) ||
         has(graph_.customers(from), to))) {
      Path& path = heard[to][from] = best[from];
      path.insert(path.begin(), to);
    }
    Path chosen;
    for (const auto& [speaker, path] : heard[to]) {
      if (chosen.empty() || is_better(path, chosen)) chosen = path;
    }
    if (std::exchange(best[to], chosen) != chosen) tell_neighbours(to);
    if (chosen.empty()) best.erase(to);
  }
  return best;
}

bool NaiveBgp::imports(AsId as, const Path& path, bool more_specific) const {
  if (has(path, as) || (more_specific && as == attack_.victim)) return false;
  if (has(defences_.validating, as) && path.back() != attack_.victim) return false;
  const bool pinned = has(defences_.pinning, as) && graph_.are_neighbours(as, attack_.victim);
  return !pinned || path.front() == attack_.victim;
}

int NaiveBgp::local_preference(const Path& path) const {
  if (has(graph_.customers(path[0]), path[1])) return 300;
  return has(graph_.peers(path[0]), path[1]) ? 200 : 100;
}

bool NaiveBgp::is_better(const Path& a, const Path& b) const {
  if (local_preference(a) != local_preference(b)) return local_preference(a) > local_preference(b);
  if (a.size() != b.size()) return a.size() < b.size();
  const auto lost = [&](const Path& path) {
    return attacking_ && std::ranges::any_of(path, [&](AsId hop) {
             return hop == attack_.attacker || specific_.contains(hop);
           });
  };
  if (lost(a) != lost(b)) return lost(a) == (ties_ == Ties::kToAttacker);
  return graph_.asn(a[1]) < graph_.asn(b[1]);
}

std::pair<std::vector<AsId>, Outcome> NaiveBgp::send_from(AsId as) const {
  std::vector<AsId> visited;
  while (specific_.contains(as) || covering_.contains(as)) {
    visited.push_back(as);
    if (as == attack_.attacker) return {visited, Outcome::kAttacker};
    if (as == attack_.victim) return {visited, Outcome::kVictim};
    as = (specific_.contains(as) ? specific_ : covering_).at(as)[1];
  }
  return {visited, Outcome::kNone};
}

}  // namespace tessera::routing
