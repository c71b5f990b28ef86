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
      lone_share_(share_of_lone_addresses()),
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

// The share of addresses that lose every way with their own prefix: no host neighbours their
// network, and no other prefix of it has a server.
double Campaign::share_of_lone_addresses() const {
  const Attacker any(diversions_, 0);
  std::vector<uint32_t> servers(diversions_.networks());
  for (uint32_t i = 0; i < world_.prefixes.size(); ++i)
    servers[diversions_.network_of(i)] += world_.prefixes[i].servers;
  const auto is_lone = [&](const PlacedClient& client) {
    const Network network = diversions_.network_of(client.prefixes[0]);
    return any.always_heard(network) == 0 &&
           servers[network] == world_.prefixes[client.prefixes[0]].servers;
  };
  return static_cast<double>(std::ranges::count_if(world_.clients, is_lone)) /
         std::max(1.0, static_cast<double>(world_.clients.size()));
}

Campaign::Harm Campaign::harm(Attacker& attacker, const Targets& targets) const {
  const Ways ways(world_, diversions_, neighbours_, attacker, targets);
  double without_relay = 0;
  double mining_without_relay = 0;
  double without_way = 0;
  double nodes = 0;
  std::vector<uint32_t> pools;
  for (uint32_t client = 0; client < world_.clients.size(); ++client) {
    if (ways.has_relay(client)) continue;
    ++without_relay;
    mining_without_relay += world_.clients[client].mining_share;
    if (ways.has_way(client)) continue;
    ++without_way;
    if (world_.as_of(client) == attacker.asn()) continue;
    if (world_.clients[client].pool) pools.push_back(client);
    nodes += world_.clients[client].pool ? 0 : 1;
  }
  // A hidden address fares like any other, until it is exposed.
  double mining = 0;
  for (const uint32_t pool : pools) {
    double lost = without_way / static_cast<double>(world_.clients.size());
    if (!ways.can_send(pool)) lost = std::max(lost, lone_share_);
    const PlacedClient& placed = world_.clients[pool];
    mining += placed.mining_share * std::pow(lost, static_cast<double>(placed.hidden.size()));
  }
  // Equal shares, added in another order, must tie.
  const auto rounded = [](double share) { return std::round(share * 1e9); };
  if (order_.aim == Aim::kNodes) return {nodes, rounded(mining)};
  if (order_.aim == Aim::kPoolNetworks) return {rounded(mining), nodes};
  const bool relays_are_all =
      world_.hidden_prefixes.empty() && std::ranges::none_of(world_.clients, &PlacedClient::serves);
  return {rounded(std::min(mining_without_relay, order_.cut_mining_percent / 100)),
          rounded(relays_are_all ? mining_without_relay : mining), rounded(mining_without_relay),
          without_relay};
}

ReachReport Campaign::summarise(const Ways& ways) const {
  ReachReport report;
  double counted = 0;
  double reached = 0;
  for (uint32_t client = 0; client < world_.clients.size(); ++client) {
    const PlacedClient& placed = world_.clients[client];
    const bool cut_off = ways.standing(client) == Standing::kCutOff;
    const double percent = 100 * placed.mining_share;
    if (cut_off) report.cut_off_mining_percent += percent;
    if (!ways.has_way(client)) {
      report.publicly_cut_off_mining_percent += percent;
      if (!placed.hidden.empty() && !ways.can_send(client))
        report.exposed_mining_percent += percent;
    }
    if (world_.as_of(client) == attacker_.asn()) continue;
    ++counted;
    reached += cut_off ? 0 : 1;
    if (cut_off && !placed.pool) ++report.cut_off_nodes;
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
    const auto add = [&](Site site) { fates.addresses.push_back({site.network, row_of(site)}); };
    for (const uint32_t prefix : client.prefixes) add(sites_[prefix]);
    for (const uint32_t hidden : client.hidden) add(sites_[world_.hidden_prefixes[hidden]]);
    for (const uint32_t hidden : client.hidden)
      add(hijacked_site(world_, diversions_, world_.hidden_prefixes[hidden]));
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
  const Ways left = ways();
  std::map<Site, CutOffClient> explained;
  for (uint32_t client = 0; client < world_.clients.size(); ++client) {
    const PlacedClient& placed = world_.clients[client];
    if (world_.as_of(client) == report.attacker) ++report.attacker_clients;
    if (left.has_relay(client)) continue;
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
  report.reach = summarise(left);
  return report;
}

}  // namespace tessera::routing
