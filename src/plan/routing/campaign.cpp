#include "routing/campaign.h"

#include <tbb/parallel_for.h>

#include <algorithm>
#include <numeric>
#include <random>
#include <set>

#include "base/error.h"
#include "routing/sweep.h"

namespace tessera::routing {
namespace {

// Of each kind: those with most customers, those with most links, and any.
constexpr size_t kAttackersOfEachKind = 64;
constexpr double kRounding = 1e-9;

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
  for (const PlacedClient& client : world.clients)
    ends.insert(client.ases.begin(), client.ases.end());
  return world.graph.upstream_graph(std::vector(ends.begin(), ends.end()));
}

uint32_t count_parts(const std::vector<bool>& mesh_taken, size_t relays) {
  std::vector<size_t> part(relays);
  std::iota(part.begin(), part.end(), 0);
  for (size_t a = 0; a < relays; ++a) {
    for (size_t b = 0; b < a; ++b) {
      if (mesh_taken[a * relays + b] || mesh_taken[b * relays + a]) continue;
      std::ranges::replace(part, size_t{part[a]}, size_t{part[b]});
    }
  }
  return static_cast<uint32_t>(std::set(part.begin(), part.end()).size());
}

}  // namespace

Campaign::Campaign(const World& world, const HijackOrder& order)
    : world_(world),
      sample_(sample_attackers(world)),
      graph_(relevant_graph(world, sample_)),
      hosts_(graph_.at(world.hosts)),
      defences_{.pinning = graph_.at(world.pinning)} {
  choose_prefixes(order);
  group_clients();
  trace_usual_replies();
}

void Campaign::choose_prefixes(const HijackOrder& order) {
  const auto& prefixes = world_.prefixes;
  relays_hijacked_ = std::min<size_t>(order.prefixes, hosts_.size());
  std::vector<uint32_t> ranked(prefixes.size());
  std::iota(ranked.begin(), ranked.end(), 0);
  std::ranges::stable_sort(ranked, std::greater{},
                           [&](uint32_t i) { return prefixes[i].mining_share; });
  auto rest = ranked.begin();
  for (double percent = 0; rest != ranked.end() && prefixes[*rest].mining_share > 0 &&
                           percent + kRounding < order.cut_mining_percent;) {
    percent += 100 * prefixes[*rest++].mining_share;
  }
  std::ranges::stable_sort(rest, ranked.end(), std::greater{},
                           [&](uint32_t i) { return prefixes[i].nodes; });
  ranked.erase(std::find_if(rest, ranked.end(), [&](uint32_t i) { return prefixes[i].nodes == 0; }),
               ranked.end());
  ranked.resize(std::min<size_t>(ranked.size(), order.prefixes - relays_hijacked_));

  prefixes_hijacked_ = std::move(ranked);
  attack_on_prefix_.assign(prefixes.size(), AttackKind::kOnPath);
  for (const uint32_t i : prefixes_hijacked_) {
    attack_on_prefix_[i] =
        prefixes[i].longest ? AttackKind::kSamePrefix : AttackKind::kMoreSpecific;
  }
}

void Campaign::group_clients() {
  std::map<Site, uint32_t> site_index;
  std::map<std::vector<uint32_t>, uint32_t> group_index;
  for (const PlacedClient& client : world_.clients) {
    std::vector<uint32_t> sites;
    for (const Asn as : client.ases) {
      const Site site{graph_.at(as),
                      sites.empty() ? attack_on_prefix_[client.prefix] : AttackKind::kOnPath};
      const auto [entry, is_new] = site_index.try_emplace(site, sites_.size());
      if (is_new) sites_.push_back(site);
      sites.push_back(entry->second);
    }
    const auto [entry, is_new] = group_index.try_emplace(sites, groups_.size());
    if (is_new) groups_.push_back({sites});
    group_of_.push_back(entry->second);
    ++groups_[entry->second].clients;
    groups_[entry->second].mining_share += client.mining_share;
  }
}

void Campaign::trace_usual_replies() {
  crossed_.resize(sites_.size() * hosts_.size());
  tbb::parallel_for(size_t{0}, sites_.size(), [&](size_t site) {
    if (sites_[site].attack != AttackKind::kOnPath) return;
    const UsualRoutes routes(graph_, sites_[site].as, defences_);
    for (size_t relay = 0; relay < hosts_.size(); ++relay) {
      crossed_[site * hosts_.size() + relay] = routes.crossed_from(hosts_[relay]);
    }
  });
}

AttackKind Campaign::attack_on_relay(size_t relay) const {
  return relay < relays_hijacked_ ? AttackKind::kSamePrefix : AttackKind::kOnPath;
}

Forwarding Campaign::forwarding(AttackKind kind, AsId victim, AsId attacker) const {
  return {graph_, {kind, victim, attacker}, Ties::kToAttacker, defences_};
}

Captures Campaign::captures(AsId attacker) const {
  const size_t relays = hosts_.size();
  Captures taken{std::vector<bool>(sites_.size() * relays),
                 std::vector<bool>(sites_.size() * relays), std::vector<bool>(relays * relays),
                 std::vector<bool>(sites_.size())};
  for (size_t relay = 0; relay < relays; ++relay) {
    const Forwarding out = forwarding(attack_on_relay(relay), hosts_[relay], attacker);
    for (size_t site = 0; site < sites_.size(); ++site) {
      const AsId as = sites_[site].as;
      taken.to_relay[site * relays + relay] = as == attacker || out.route(as).captured;
    }
    for (size_t from = 0; from < relays; ++from) {
      taken.mesh[from * relays + relay] = out.route(hosts_[from]).captured;
    }
  }
  for (size_t site = 0; site < sites_.size(); ++site) {
    const auto [as, attack] = sites_[site];
    std::optional<Forwarding> back;
    if (attack != AttackKind::kOnPath && as != attacker) back = forwarding(attack, as, attacker);
    for (size_t relay = 0; relay < relays; ++relay) {
      const size_t path = site * relays + relay;
      taken.to_client[path] =
          back ? back->route(hosts_[relay]).captured
               : as == attacker || std::ranges::binary_search(crossed_[path], attacker);
      if (!taken.to_client[path] && !taken.to_relay[path]) taken.has_path[site] = true;
    }
  }
  return taken;
}

bool Campaign::is_cut_off(const Group& group, const Captures& captures) {
  return std::ranges::none_of(group.sites, [&](uint32_t site) { return captures.has_path[site]; });
}

AsId Campaign::worst_attacker() const {
  std::vector<std::pair<double, uint32_t>> damage(sample_.size());
  tbb::parallel_for(size_t{0}, sample_.size(), [&](size_t i) {
    const Captures taken = captures(graph_.at(sample_[i]));
    for (const Group& group : groups_) {
      if (!is_cut_off(group, taken)) continue;
      damage[i].first += group.mining_share;
      damage[i].second += group.clients;
    }
  });
  return graph_.at(sample_[std::ranges::max_element(damage) - damage.begin()]);
}

CutOffClient Campaign::explain(const Group& group, AsId attacker, const Captures& captures) const {
  const auto [as, attack] = sites_[group.sites[0]];
  CutOffClient cut{.as = graph_.asn(as)};
  for (uint32_t relay = 0; relay < hosts_.size(); ++relay) {
    if (captures.to_relay[group.sites[0] * hosts_.size() + relay]) continue;
    cut.replies_diverted = true;
    cut.relay = relay;
    cut.path = graph_.asns(forwarding(attack, as, attacker).path(hosts_[relay]));
    return cut;
  }
  cut.path = graph_.asns(forwarding(attack_on_relay(0), hosts_[0], attacker).path(as));
  return cut;
}

std::vector<HijackedPrefix> Campaign::announced() const {
  std::vector<HijackedPrefix> list;
  list.reserve(relays_hijacked_ + prefixes_hijacked_.size());
  for (size_t relay = 0; relay < relays_hijacked_; ++relay) {
    list.push_back({fmt::format("relay {}", relay), world_.hosts[relay]});
  }
  for (const uint32_t index : prefixes_hijacked_) {
    const ClientPrefix& prefix = world_.prefixes[index];
    list.push_back({fmt::format("AS{} prefix {}", prefix.as, prefix.number), prefix.as,
                    !prefix.longest, prefix.nodes, prefix.pools, 100 * prefix.mining_share});
  }
  return list;
}

// The peer-to-peer network gossips every address that joins it, so an unlisted one does not stay
// so, and nobody pins. A pool is cut off when the attacker gets what most networks send to it.
double Campaign::mining_cut_off_without_relays(AsId attacker) const {
  double share = 0;
  for (size_t index = 0; index < world_.prefixes.size(); ++index) {
    const ClientPrefix& prefix = world_.prefixes[index];
    const AsId as = graph_.at(prefix.as);
    if (as == attacker) {
      share += prefix.mining_share;
    } else if (prefix.pools > 0 && attack_on_prefix_[index] != AttackKind::kOnPath) {
      // Its own /24 is part of the advice, which a pool without relays has not had.
      const Forwarding in(graph_, {AttackKind::kMoreSpecific, as, attacker}, Ties::kToAttacker);
      const auto captured = [&](AsId sender) { return in.route(sender).captured; };
      if (2 * std::ranges::count_if(every_as(graph_), captured) > graph_.size()) {
        share += prefix.mining_share;
      }
    }
  }
  return 100 * share;
}

HijackReport Campaign::report(AsId attacker, const Captures& captures) const {
  HijackReport report{.attacker = graph_.asn(attacker),
                      .attackers_tried = static_cast<uint32_t>(sample_.size()),
                      .prefixes = announced()};
  std::map<uint32_t, CutOffClient> explained;  // By public site.
  for (uint32_t client = 0; client < world_.clients.size(); ++client) {
    const Group& group = groups_[group_of_[client]];
    if (!is_cut_off(group, captures)) continue;
    const auto [entry, is_new] = explained.try_emplace(group.sites[0]);
    if (is_new) entry->second = explain(group, attacker, captures);
    report.cut_off.push_back(entry->second);
    report.cut_off.back().client = client;
    report.cut_off_mining_percent += 100 * world_.clients[client].mining_share;
    ++(world_.clients[client].pool ? report.cut_off_pools : report.cut_off_nodes);
  }
  report.diverted_mesh_paths = std::count(captures.mesh.begin(), captures.mesh.end(), true);
  report.mesh_parts = count_parts(captures.mesh, hosts_.size());
  report.cut_off_mining_percent_without_relays = mining_cut_off_without_relays(attacker);
  return report;
}

}  // namespace tessera::routing
