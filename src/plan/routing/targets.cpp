#include "routing/targets.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>
#include <numeric>
#include <queue>
#include <set>

namespace tessera::routing {
namespace {

constexpr double kRounding = 1e-9;
// So many of the heaviest networks are also tried as targets by themselves.
constexpr size_t kSingledOut = 12;

}  // namespace

// The weight that is expected to be cut off in each network, by how many prefixes it loses.
class TargetSearch::Estimate {
 public:
  Estimate(const TargetSearch& search, Attacker& attacker) : search_(search), attacker_(attacker) {}

  // A hijack that has not been worked out is taken to be complete. Those that get chosen are then
  // worked out, until the choice rests on none but known ones.
  std::vector<uint32_t> choose(Relays relays, size_t budget) {
    relays_ = relays;
    carried_to_ = 0;
    for (const Network network : search_.serving_networks_) {
      if (search_.world_.one_way_paths) carried_to_ |= attacker_.working({network}, relays);
    }
    weigh_prefixes();
    while (true) {
      std::vector<uint32_t> chosen = choose_greedily(budget);
      bool all_known = true;
      for (const uint32_t prefix : chosen) {
        all_known &= attacker_.knows(site_of(prefix));
        attacker_.takes(site_of(prefix));
      }
      if (all_known) return chosen;
    }
  }

 private:
  // Takes the network's prefixes up to `end`.
  struct Step {
    double gain_per_prefix = 0;
    Network network = 0;
    size_t end = 0;
    auto operator<=>(const Step&) const = default;
  };

  Site site_of(uint32_t prefix) const {
    return hijacked_site(search_.world_, search_.diversions_, prefix);
  }

  // A client with a relay at an unlisted address is not worth a prefix.
  void weigh_prefixes() {
    weights_.assign(search_.world_.prefixes.size(), 0);
    network_weights_.assign(search_.holdings_.size(), 0);
    const auto has_relay = [&](uint32_t prefix) {
      return attacker_.working({search_.diversions_.network_of(prefix)}, relays_) != 0;
    };
    for (const PlacedClient& client : search_.world_.clients) {
      if (std::ranges::any_of(std::span(client.prefixes).subspan(1), has_relay)) continue;
      weights_[client.prefixes[0]] += search_.weight_of(client);
      network_weights_[search_.diversions_.network_of(client.prefixes[0])] +=
          search_.weight_of(client);
    }
  }

  // The chance that a client at the site has no link to a server of another network. One that hears
  // a relay to which servers carry needs only the way out.
  double without_far_neighbour(Site site, bool hears) {
    if (hears) site.attack = AttackKind::kOnPath;
    const auto [entry, is_new] = without_far_neighbour_.try_emplace({site, hears});
    if (!is_new) return entry->second;
    const Networks& takes_replies = attacker_.takes(site);
    double others = 0;
    double broken = 0;
    for (const Network far : search_.serving_networks_) {
      if (far == site.network) continue;
      ++others;
      if ((!hears && takes_replies[far]) || attacker_.takes({far})[site.network]) ++broken;
    }
    const double known = std::min<double>(others, search_.world_.kept.far);
    return entry->second = others > 0 ? std::pow(broken / others, known) : 1;
  }

  // The chance that a client at the site has no link out of its network.
  double isolation(Site site) {
    if (site.attack != AttackKind::kOnPath && !attacker_.knows(site)) {
      if (attacker_.always_working(site.network, relays_) != 0) return 0;
      const bool hears = (attacker_.always_heard(site.network) & carried_to_) != 0;
      return hears ? without_far_neighbour(site, true) : 1;
    }
    if (attacker_.working(site, relays_) != 0) return 0;
    return without_far_neighbour(site, (carried_to_ & ~attacker_.takes_from_relays(site)) != 0);
  }

  // The best use of up to `budget` more prefixes on a network that has lost `taken`.
  Step best_step(Network network, size_t taken, size_t budget) {
    const Holdings& holdings = search_.holdings_[network];
    Step best{.network = network};
    if (network_weights_[network] <= 0) return best;
    const double untouched = isolation({network});
    double servers_left = holdings.servers;
    double weight_left = network_weights_[network];
    double taken_servers_isolated = 1;
    double taken_weight_isolated = 0;
    double before = 0;
    for (size_t end = 0;; ++end) {
      const double cut_off = taken_servers_isolated * std::pow(untouched, servers_left) *
                             (taken_weight_isolated + untouched * weight_left);
      if (end == taken) before = cut_off;
      const bool whole = end == holdings.prefixes.size();
      if (end > taken && (whole || search_.order_.aim != Aim::kPoolNetworks)) {
        best =
            std::max(best, {(cut_off - before) / static_cast<double>(end - taken), network, end});
      }
      if (whole || end == taken + budget) return best;
      const uint32_t prefix = holdings.prefixes[end];
      const double isolated = isolation(site_of(prefix));
      const uint32_t servers = search_.world_.prefixes[prefix].servers;
      taken_servers_isolated *= std::pow(isolated, servers);
      taken_weight_isolated += isolated * weights_[prefix];
      servers_left -= servers;
      weight_left -= weights_[prefix];
    }
  }

  std::vector<uint32_t> choose_greedily(size_t budget) {
    std::vector<size_t> taken(search_.holdings_.size());
    std::priority_queue<Step> steps;
    const auto consider = [&](Network network) {
      const Step step = best_step(network, taken[network], budget);
      if (step.gain_per_prefix > kRounding) steps.push(step);
    };
    for (Network network = 0; network < taken.size(); ++network) consider(network);
    std::vector<uint32_t> chosen;
    while (budget > 0 && !steps.empty()) {
      const Step step = steps.top();
      steps.pop();
      if (step.end - taken[step.network] <= budget) {
        for (size_t& next = taken[step.network]; next < step.end; ++next, --budget) {
          chosen.push_back(search_.holdings_[step.network].prefixes[next]);
        }
      }
      consider(step.network);
    }
    return chosen;
  }

  const TargetSearch& search_;
  Attacker& attacker_;
  std::map<std::pair<Site, bool>, double> without_far_neighbour_;
  Relays relays_ = 0;
  Relays carried_to_ = 0;        // Some server has a path to them.
  std::vector<double> weights_;  // By prefix.
  std::vector<double> network_weights_;
};

TargetSearch::TargetSearch(const World& world, const Diversions& diversions,
                           const HijackOrder& order)
    : world_(world), diversions_(diversions), order_(order), holdings_(diversions.networks()) {
  rank_by_mining_then_nodes();
  list_holdings();
  if (order.aim == Aim::kPoolNetworks && !world.hidden_prefixes.empty()) {
    for_nodes_ = std::make_unique<TargetSearch>(world, diversions,
                                                HijackOrder{order.prefixes, 0, Aim::kNodes});
  }
}

double TargetSearch::weight_of(const PlacedClient& client) const {
  if (order_.aim == Aim::kNodes) return client.pool ? 0 : 1;
  return client.mining_share;
}

void TargetSearch::rank_by_mining_then_nodes() {
  const auto& prefixes = world_.prefixes;
  ranked_.resize(prefixes.size());
  std::iota(ranked_.begin(), ranked_.end(), 0);
  std::ranges::stable_sort(ranked_, std::greater{},
                           [&](uint32_t i) { return prefixes[i].mining_share; });
  auto rest = ranked_.begin();
  for (double percent = 0; rest != ranked_.end() && prefixes[*rest].mining_share > 0 &&
                           percent + kRounding < order_.cut_mining_percent;) {
    percent += 100 * prefixes[*rest++].mining_share;
  }
  std::ranges::stable_sort(rest, ranked_.end(), std::greater{},
                           [&](uint32_t i) { return prefixes[i].nodes; });
  const auto is_empty = [&](uint32_t i) { return prefixes[i].nodes == 0; };
  ranked_.erase(std::find_if(rest, ranked_.end(), is_empty), ranked_.end());
}

void TargetSearch::list_holdings() {
  const auto& prefixes = world_.prefixes;
  for (uint32_t i = 0; i < prefixes.size(); ++i) {
    Holdings& holdings = holdings_[diversions_.network_of(i)];
    if (prefixes[i].nodes + prefixes[i].pools > 0) holdings.prefixes.push_back(i);
    holdings.servers += prefixes[i].servers;
    if (prefixes[i].servers > 0) serving_prefixes_.push_back(i);
  }
  for (const PlacedClient& client : world_.clients) {
    holdings_[diversions_.network_of(client.prefixes[0])].weight += weight_of(client);
  }
  for (Network network = 0; network < holdings_.size(); ++network) {
    std::ranges::stable_sort(holdings_[network].prefixes, std::greater{}, [&](uint32_t i) {
      return std::pair(prefixes[i].servers > 0, prefixes[i].nodes);
    });
    if (holdings_[network].servers > 0) serving_networks_.push_back(network);
    heaviest_.push_back(network);
  }
  std::ranges::stable_sort(heaviest_, std::greater{},
                           [&](Network network) { return holdings_[network].weight; });
  heaviest_.resize(std::min(heaviest_.size(), kSingledOut));
}

size_t TargetSearch::budget_beside(Relays relays) const {
  return order_.prefixes - size_t{world_.prefixes_per_relay} * std::popcount(relays);
}

// From all relays down to none, it gives up the one that the least weight gets back. A network next
// to some hosts hears them whatever is announced of it, so those hosts are a set to try as well.
std::vector<Relays> TargetSearch::relay_sets(Attacker& attacker) const {
  const auto weight_without_relay = [&](Relays relays) {
    double weight = 0;
    for (Network network = 0; network < holdings_.size(); ++network) {
      if (attacker.working({network}, relays) == 0) weight += holdings_[network].weight;
    }
    return weight;
  };
  std::set<Relays> sets{0};
  for (Relays relays = diversions_.all_relays(); relays != 0;) {
    sets.insert(relays);
    std::pair<double, Relays> best{-1, 0};
    for (Relays rest = relays; rest != 0; rest &= rest - 1) {
      const Relays fewer = relays & ~(Relays{1} << std::countr_zero(rest));
      best = std::max(best, {weight_without_relay(fewer), fewer});
    }
    relays = best.second;
  }
  Relays together = 0;
  for (const Network network : heaviest_) {
    const Relays next_to_it = attacker.always_working(network, 0);
    together |= next_to_it;
    sets.insert({next_to_it, together});
  }
  std::erase_if(sets, [&](Relays relays) {
    return size_t{world_.prefixes_per_relay} * std::popcount(relays) > order_.prefixes;
  });
  return {sets.rbegin(), sets.rend()};
}

// The prefixes of the servers that have a path to one of `wanted`. Every other way to it ends
// there.
TargetSearch::Prefixes TargetSearch::first_carriers(Attacker& attacker, Relays hijacked,
                                                    Relays wanted) const {
  Prefixes carriers = serving_prefixes_;
  std::erase_if(carriers, [&](uint32_t prefix) {
    return (attacker.working({diversions_.network_of(prefix)}, hijacked) & wanted) == 0;
  });
  return carriers;
}

// The prefixes of a network's servers; of those elsewhere that could still exchange packets with
// them, such as its own customers'; and of those that could carry to a relay that they still hear.
TargetSearch::Prefixes TargetSearch::surround(Network network, Attacker& attacker,
                                              Relays hijacked) const {
  std::set<uint32_t> chosen;
  std::set<Site> sites;
  for (const uint32_t prefix : holdings_[network].prefixes) {
    if (world_.prefixes[prefix].servers == 0) continue;
    chosen.insert(prefix);
    sites.insert(hijacked_site(world_, diversions_, prefix));
  }
  if (chosen.size() > budget_beside(hijacked)) return {chosen.begin(), chosen.end()};
  for (const uint32_t prefix : serving_prefixes_) {
    const Network far = diversions_.network_of(prefix);
    const auto linked = [&](Site site) {
      return !attacker.takes(site)[far] && !attacker.takes({far})[network];
    };
    if (std::ranges::any_of(sites, linked)) chosen.insert(prefix);
  }
  Relays heard = 0;
  for (const Site site : sites)
    heard |= world_.one_way_paths ? ~attacker.takes_from_relays(site) : 0;
  for (const uint32_t prefix : first_carriers(attacker, hijacked, heard)) chosen.insert(prefix);
  return {chosen.begin(), chosen.end()};
}

// As much of each list in turn, and then of the usual ranking, as the budget allows.
Targets TargetSearch::filled_up(Relays relays,
                                std::initializer_list<std::span<const uint32_t>> lists) const {
  Targets targets{relays};
  std::set<uint32_t> chosen;
  const auto take = [&](std::span<const uint32_t> list) {
    for (const uint32_t prefix : list) {
      if (chosen.size() == budget_beside(relays)) break;
      if (chosen.insert(prefix).second) targets.prefixes.push_back(prefix);
    }
  };
  std::ranges::for_each(lists, take);
  take(ranked_);
  return targets;
}

std::vector<Targets> TargetSearch::candidates(Attacker& attacker) const {
  if (order_.aim == Aim::kMining && world_.prefixes_per_relay == 1) {
    Relays first = diversions_.all_relays();
    if (order_.prefixes < world_.hosts.size()) first = (Relays{1} << order_.prefixes) - 1;
    return {filled_up(first, {})};
  }
  Estimate estimate(*this, attacker);
  Estimate of_nodes(for_nodes_ ? *for_nodes_ : *this, attacker);
  std::vector<Targets> all;
  for (const Relays relays : relay_sets(attacker)) {
    const size_t budget = budget_beside(relays);
    if (order_.aim == Aim::kMining) {
      all.push_back(filled_up(relays, {}));
      continue;
    }
    const Prefixes best = estimate.choose(relays, budget);
    all.push_back(filled_up(relays, {best}));
    if (for_nodes_) {
      const Prefixes pools = estimate.choose(relays, budget / 3);
      all.push_back(filled_up(relays, {pools, of_nodes.choose(relays, budget - pools.size())}));
    }
    // The estimate looks at one network at a time, and takes servers elsewhere to have blocks.
    const auto try_first = [&](const Prefixes& first, std::span<const uint32_t> next) {
      if (!first.empty() && first.size() <= budget)
        all.push_back(filled_up(relays, {first, next, best}));
    };
    try_first(serving_prefixes_, {});
    try_first(first_carriers(attacker, relays, diversions_.all_relays()), {});
    for (const Network network : heaviest_) {
      if (attacker.always_working(network, relays) == 0)
        try_first(surround(network, attacker, relays), holdings_[network].prefixes);
    }
  }
  return all;
}

}  // namespace tessera::routing
