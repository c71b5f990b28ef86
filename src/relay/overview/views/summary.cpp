#include "overview/views/summary.h"

#include "overview/views/paths_view.h"

namespace tessera::overview {
namespace {

Json percent_of(uint8_t percent) {
  return percent != wire::Count::kUnknown ? Json(percent) : Json();
}

using ByRoute = std::array<uint64_t, kRouteNames.size()>;

template <class Unit = uint64_t>
Json json_of(const ByRoute& counts, Route from, Unit unit = 1) {
  Json json;
  for (auto route = static_cast<size_t>(from); route < counts.size(); ++route)
    json[std::string(kRouteNames.at(route))] = static_cast<Unit>(counts.at(route)) / unit;
  return json;
}

// Empty for a relay of one machine.
Json fronts_of(const Witnesses::Relay& relay, Instant now) {
  using State = FrontsNews::Front::State;
  Json fronts = Json::array();
  if (now >= relay.site_heard + Witnesses::kBreak) return fronts;
  for (const FrontsNews::Front& front : relay.site.fronts) {
    std::string name(front.name.begin(), front.name.end());
    std::ranges::replace_if(name, [](uint8_t c) { return std::isgraph(c) == 0; }, '?');
    fronts.push_back({{"name", name},
                      {"heard", front.state != State::lost},
                      {"draining", front.state == State::draining},
                      {"nodes", front.nodes},
                      {"pools", front.pools},
                      {"port_load", front.load_ppm / 1e6}});
  }
  return fronts;
}

Json relays_of(const Witnesses& witnesses, Instant now) {
  Json relays = Json::array();
  for (const auto& [id, relay] : witnesses.relays()) {
    const Vitals& vitals = relay.vitals;
    const bool heard = now < relay.heard + Witnesses::kBreak;
    relays.push_back({{"id", id}, {"heard", heard}});
    if (!heard) continue;
    relays.back().update({{"advertising", vitals.advertising},
                          {"behind", vitals.behind},
                          {"height", vitals.height},
                          {"peers_heard", vitals.peers_heard},
                          {"nodes", vitals.nodes},
                          {"pools", vitals.pools},
                          {"port_mbit", vitals.port_mbit},
                          {"port_load", vitals.load_ppm / 1e6},
                          {"uptime_s", vitals.uptime_s},
                          {"fronts", fronts_of(relay, now)}});
  }
  return relays;
}

Json sites_of(const Census& census, Instant now) {
  std::multimap<std::pair<std::string, std::string>, const Client*> clients;
  for (const Client& client : census.clients()) {
    if (!client.is_pool || client.has_left) continue;
    const Site& site = census.sites().at(client.tag);
    clients.insert({{site.pool, site.name}, &client});
  }
  Json sites = Json::array();
  for (const auto& [names, client] : clients) {
    sites.push_back({{"pool", names.first},
                     {"name", names.second},
                     {"prefix", to_string(client->prefix)},
                     {"route", to_string(route_of(*client, now))},
                     {"silent_s", to_seconds(now - client->heard)},
                     {"cut_off_s", to_seconds(now - client->direct)}});
  }
  return sites;
}

Json json_of(const BlockLog::Totals::Waits& waits) {
  return {{"counts", waits.counts}, {"sum_s", waits.seconds}};
}

}  // namespace

Json summary_of(const Overview& overview, Instant now) {
  const Census& census = overview.census();
  ByRoute nodes{};
  ByRoute pools{};
  size_t overdue = 0;
  ByRoute struck_nodes{};
  ByRoute struck_ppm{};
  boost::unordered_flat_map<uint32_t, uint32_t> by_as;
  for (const Client& client : census.clients()) {
    if (client.has_left) continue;
    const auto route = static_cast<size_t>(route_of(client, now));
    ++(client.is_pool ? pools : nodes).at(route);
    overdue += overview.blocks().is_overdue(client) ? 1 : 0;
    if (client.incident == 0) continue;
    ++by_as[client.prefix.as];
    if (client.is_pool) struck_ppm.at(route) += census.mining_of(client).ppm;
    if (!client.is_pool) ++struck_nodes.at(route);
  }
  std::vector<std::pair<uint32_t, uint32_t>> worst(std::min(by_as.size(), kAsesShown));
  std::partial_sort_copy(by_as.begin(), by_as.end(), worst.begin(), worst.end(),
                         [](const auto& a, const auto& b) {
                           return std::tie(b.second, a.first) < std::tie(a.second, b.first);
                         });
  Json ases = Json::object();
  for (const auto& [as, clients] : worst) ases[std::to_string(as)] = clients;
  Json bounds = Json::array();
  for (const Duration bound : BlockLog::Totals::kBounds) bounds.push_back(to_seconds(bound));
  return {
      {"clients", {{"node", json_of(nodes, Route::relay)}, {"pool", json_of(pools, Route::relay)}}},
      {"overdue_clients", overdue},
      {"uncounted_reports", overview.uncounted()},
      {"incidents", std::ranges::count_if(overview.incidents().all(), &Incident::lasts)},
      {"incident_nodes", json_of(struck_nodes, Route::neighbours)},
      {"incident_mining", json_of(struck_ppm, Route::neighbours, 1e6)},
      {"incident_ases", ases},
      {"dark_mining_percent", percent_of(overview.mining().count().dark)},
      {"unlisted_mining_percent", percent_of(overview.mining().count().unlisted)},
      {"dark_pools", overview.mining().dark_pools()},
      {"waits",
       {{"bounds_s", bounds},
        {"relay", json_of(overview.blocks().totals().relays)},
        {"client", json_of(overview.blocks().totals().clients)}}},
      {"relays", relays_of(overview.witnesses(), now)},
      {"lost_prefixes", lost_prefixes_of(overview, now)},
      {"sites", sites_of(census, now)}};
}

}  // namespace tessera::overview
