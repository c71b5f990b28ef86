#include "routing/campaign.h"

#include <fmt/format.h>
#include <tbb/parallel_for.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>
#include <numeric>
#include <set>

namespace tessera::routing {
namespace {

bool has(Relays relays, size_t relay) { return (relays >> relay & 1) != 0; }

// `takes_from` is by receiving relay.
uint32_t count_parts(std::span<const Relays> takes_from) {
  std::vector<size_t> part(takes_from.size());
  std::iota(part.begin(), part.end(), 0);
  for (size_t a = 0; a < part.size(); ++a) {
    for (size_t b = 0; b < a; ++b) {
      if (has(takes_from[a], b) || has(takes_from[b], a)) continue;
      std::ranges::replace(part, size_t{part[a]}, size_t{part[b]});
    }
  }
  return static_cast<uint32_t>(std::set(part.begin(), part.end()).size());
}

}  // namespace

Campaign::Campaign(const World& world, const HijackOrder& order)
    : world_(world),
      order_(order),
      diversions_(world),
      neighbours_(draw_neighbours(world)),
      no_neighbours_(world.clients.size(), {}),
      choice_(choose_worst()),
      attacker_(diversions_, choice_.attacker),
      sites_(sites_under(choice_.targets, world, diversions_)),
      relay_prefixes_(announced_by_relay()) {}

Campaign::Choice Campaign::choose_worst() const {
  const TargetSearch search(world_, diversions_, order_);
  std::vector<Choice> worst(diversions_.attackers());
  tbb::parallel_for(size_t{0}, worst.size(), [&](size_t index) {
    Attacker attacker(diversions_, index);
    for (const Targets& targets : search.candidates(attacker)) {
      const auto done = harm(attacker, targets);
      if (done > worst[index].harm) worst[index] = {index, targets, done};
    }
  });
  return *std::ranges::max_element(worst, {}, &Choice::harm);
}

std::pair<double, double> Campaign::harm(Attacker& attacker, const Targets& targets) const {
  if (order_.aim != Aim::kMining) {
    const ChainReport left =
        summarise(chains_under(attacker, targets, neighbours_), attacker.asn());
    if (order_.aim == Aim::kNodes) return {left.cut_off_nodes, left.cut_off_mining_percent};
    return {left.cut_off_mining_percent, left.cut_off_nodes};
  }
  const std::vector<uint32_t> chains = chains_under(attacker, targets, no_neighbours_);
  std::pair<double, double> without_relay;
  for (size_t client = 0; client < chains.size(); ++client) {
    if (chains[client] != kNoChain) continue;
    without_relay.first += world_.clients[client].mining_share;
    ++without_relay.second;
  }
  // Equal shares, added in another order, must tie.
  without_relay.first = std::round(without_relay.first * 1e9);
  return without_relay;
}

std::vector<uint32_t> Campaign::chains_under(Attacker& attacker, const Targets& targets,
                                             const Adjacency& neighbours) const {
  return chain_lengths(world_, neighbours, attacker, targets.relays,
                       sites_under(targets, world_, diversions_));
}

ChainReport Campaign::summarise(std::span<const uint32_t> chains, Asn attacker) const {
  ChainReport report;
  double counted = 0;
  double reached = 0;
  for (uint32_t client = 0; client < chains.size(); ++client) {
    if (world_.as_of(client) == attacker) continue;
    ++counted;
    if (chains[client] != kNoChain) {
      ++reached;
      report.longest_chain = std::max(report.longest_chain, chains[client]);
    } else {
      report.cut_off_nodes += world_.clients[client].pool ? 0 : 1;
      report.cut_off_mining_percent += 100 * world_.clients[client].mining_share;
    }
  }
  if (counted > 0) report.reach_percent = 100 * reached / counted;
  return report;
}

// What is left of the budget goes to parts of other relays, which costs their clients only time.
std::vector<uint32_t> Campaign::announced_by_relay() const {
  const Targets& targets = choice_.targets;
  const size_t each = world_.prefixes_per_relay;
  size_t left = order_.prefixes - each * std::popcount(targets.relays) - targets.prefixes.size();
  std::vector<uint32_t> counts;
  for (size_t relay = 0; relay < world_.hosts.size(); ++relay) {
    const bool whole = has(targets.relays, relay);
    counts.push_back(static_cast<uint32_t>(whole ? each : std::min(left, each - 1)));
    if (!whole) left -= counts.back();
  }
  return counts;
}

Site Campaign::first_site_of(uint32_t relay) const {
  return {relay, relay_prefixes_[relay] > 0 ? AttackKind::kSamePrefix : AttackKind::kOnPath};
}

Hijack::Fates Campaign::fates() {
  Hijack::Fates fates{.networks = static_cast<uint32_t>(diversions_.networks())};
  std::map<Site, uint32_t> rows;
  const auto row_of = [&](Site site) {
    const auto [entry, is_new] = rows.try_emplace(site, rows.size());
    for (Network from = 0; is_new && from < fates.networks; ++from) {
      fates.taken.push_back(attacker_.takes(site)[from]);
    }
    return entry->second;
  };
  for (uint32_t relay = 0; relay < world_.hosts.size(); ++relay) {
    fates.relays.push_back({relay_prefixes_[relay], row_of(first_site_of(relay)), row_of({relay})});
  }
  for (const PlacedClient& client : world_.clients) {
    fates.first_address.push_back(static_cast<uint32_t>(fates.addresses.size()));
    for (const uint32_t prefix : client.prefixes) {
      fates.addresses.push_back({sites_[prefix].network, row_of(sites_[prefix])});
    }
  }
  return fates;
}

CutOffClient Campaign::explain(uint32_t client) {
  const Site site = sites_[world_.clients[client].prefixes[0]];
  const Relays in_reach =
      diversions_.all_relays() & ~attacker_.takes_to_relays(site.network, choice_.targets.relays);
  CutOffClient cut{.as = world_.as_of(client), .replies_diverted = in_reach != 0};
  if (cut.replies_diverted) {
    cut.relay = std::countr_zero(in_reach);
    cut.path = attacker_.path(cut.relay, site);
  } else {
    cut.path = attacker_.path(site.network, first_site_of(0));
  }
  return cut;
}

std::vector<HijackedPrefix> Campaign::announced() const {
  std::vector<HijackedPrefix> list;
  for (size_t relay = 0; relay < world_.hosts.size(); ++relay) {
    for (uint32_t prefix = 0; prefix < relay_prefixes_[relay]; ++prefix) {
      const std::string which =
          world_.prefixes_per_relay > 1 ? fmt::format(" prefix {}", prefix) : "";
      list.push_back({fmt::format("relay {}{}", relay, which), world_.hosts[relay]});
    }
  }
  for (const uint32_t index : choice_.targets.prefixes) {
    const ClientPrefix& prefix = world_.prefixes[index];
    list.push_back({fmt::format("AS{} prefix {}", prefix.as, prefix.number), prefix.as,
                    !prefix.longest, prefix.nodes, prefix.pools, 100 * prefix.mining_share});
  }
  return list;
}

// The peer-to-peer network gossips every address that joins it, so an unlisted one does not stay
// so, and nobody pins. A pool is cut off when the attacker gets what most networks send to it. Its
// own /24 is part of the advice, which a pool without relays has not had.
double Campaign::mining_cut_off_without_relays() const {
  double share = 0;
  for (size_t index = 0; index < world_.prefixes.size(); ++index) {
    const ClientPrefix& prefix = world_.prefixes[index];
    const auto [network, attack] = sites_[index];
    if (prefix.as == attacker_.asn() ||
        (prefix.pools > 0 && attack != AttackKind::kOnPath && attacker_.draws_most_from(network))) {
      share += prefix.mining_share;
    }
  }
  return 100 * share;
}

HijackReport Campaign::report() {
  HijackReport report{.attacker = attacker_.asn(),
                      .attackers_tried = static_cast<uint32_t>(diversions_.attackers()),
                      .prefixes = announced()};
  const std::vector<uint32_t> lengths = chains();
  std::map<Site, CutOffClient> explained;
  for (uint32_t client = 0; client < world_.clients.size(); ++client) {
    const PlacedClient& placed = world_.clients[client];
    if (world_.as_of(client) == report.attacker) ++report.attacker_clients;
    if (lengths[client] == 0) continue;
    const auto [entry, is_new] = explained.try_emplace(sites_[placed.prefixes[0]]);
    if (is_new) entry->second = explain(client);
    report.cut_off.push_back(entry->second);
    report.cut_off.back().client = client;
    report.cut_off_mining_percent += 100 * placed.mining_share;
    ++(placed.pool ? report.cut_off_pools : report.cut_off_nodes);
  }
  std::vector<Relays> mesh;
  for (uint32_t relay = 0; relay < world_.hosts.size(); ++relay) {
    mesh.push_back(attacker_.takes_from_relays(first_site_of(relay)));
    report.diverted_mesh_paths += std::popcount(mesh.back());
  }
  report.mesh_parts = count_parts(mesh);
  report.cut_off_mining_percent_without_relays = mining_cut_off_without_relays();
  report.chains = summarise(lengths, report.attacker);
  return report;
}

}  // namespace tessera::routing
