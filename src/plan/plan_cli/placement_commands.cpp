// The commands that choose, rate and build on a placement.
#include <algorithm>

#include "plan_cli/commands.h"
#include "routing/placement.h"

namespace tessera::plan {
namespace {

using namespace routing;

Json to_json(const Score& score) {
  return {{"one_way_percent", 100 * score.one_way},
          {"two_way_percent", 100 * score.two_way},
          {"heavy_attackers", score.heavy_attackers},
          {"splitters", score.splitters}};
}

std::string describe_hosts(const AsGraph& graph, const Placement& hosts) {
  Table table{{"Relay", "Host", "Customers", "Providers", "Peers", "Peers among hosts"}};
  for (const AsId host : hosts) {
    const auto meshed =
        std::ranges::count_if(hosts, [&](AsId as) { return graph.are_peers(host, as); });
    table.push_back({std::to_string(table.size() - 1), fmt::format("AS{}", graph.asn(host)),
                     std::to_string(graph.customers(host).size()),
                     std::to_string(graph.providers(host).size()),
                     std::to_string(graph.peers(host).size()), std::to_string(meshed)});
  }
  return render(table);
}

Output rate(const AsGraph& graph, const Clients& clients, const Placement& hosts,
            const Progress& progress) {
  const Demand demand = clients.demand();
  const Score worst = score(graph, demand, std::array{hosts}, Ties::kToAttacker, progress)[0];
  const Score best = score(graph, demand, std::array{hosts}, Ties::kToVictim, progress)[0];
  const uint32_t connectivity = peering_connectivity(graph, hosts);
  const bool full = connectivity + 1 == hosts.size();
  Placement transit = hosts;
  std::erase_if(transit, [&](AsId as) { return graph.customers(as).empty(); });

  Output output;
  output.json["relays"] = graph.asns(hosts);
  output.json.update(to_json(worst));
  output.json.update({{"ties_to_relay", to_json(best)},
                      {"direct_percent", 100 * worst.direct},
                      {"attackers", worst.attackers},
                      {"connectivity", connectivity},
                      {"full_mesh", full},
                      {"hosts_with_customers", graph.asns(transit)}});
  const Table scores{
      {fmt::format("Against each of {} ASes", worst.attackers), "Ties to attacker",
       "Ties to relay"},
      {"Clients kept, relays hijacked", percent(worst.one_way), percent(best.one_way)},
      {"Clients kept, both ends hijacked", percent(worst.two_way), percent(best.two_way)},
      {fmt::format("Attackers that cut off {:g}% or more", 100 * kHeavyCut),
       std::to_string(worst.heavy_attackers), std::to_string(best.heavy_attackers)},
      {"Attackers that split an unpinned mesh", std::to_string(worst.splitters),
       std::to_string(best.splitters)}};
  output.text = fmt::format(
      "{}\nThe hosts' peering is {}-connected{}.\n\n{}\n"
      "In or next to a host, so that replies survive a more-specific hijack: {} of clients.\n",
      describe_hosts(graph, hosts), connectivity, full ? ": a full mesh" : "", render(scores),
      percent(worst.direct));
  if (!transit.empty()) {
    output.text += fmt::format("Unsafe: a customer's route outranks the mesh's at {}.\n",
                               as_list(graph.asns(transit)));
  }
  describe(clients, output);
  return output;
}

// The remedy's name in JSON, and in words.
std::pair<std::string_view, std::string> word(Remedy remedy, std::span<const Asn> hosts) {
  switch (remedy) {
    case Remedy::kOwnPrefix:
      return {"own_prefix", "Announce your own /24 (IPv6: /48), with a ROA"};
    case Remedy::kPeering:
      return {"peering", fmt::format("Peer with {}, and pin the routes", as_list(hosts, " and "))};
    case Remedy::kSecondAddress:
      return {"second_address",
              fmt::format("Take an unlisted second address in {}", as_list(hosts))};
    case Remedy::kNone:
      break;
  }
  return {"none", "Protected already"};
}

}  // namespace

Output PlaceCommand::run() const {
  const Progress progress = progress_on_stderr();
  const AsGraph graph = inputs.load_graph();
  const Clients clients = inputs.load_clients(graph);
  MeshRules rules{relays, connectivity, ases_named(graph, "--require", required),
                  ases_named(graph, "--exclude", excluded)};
  if (!allowed.empty()) rules.allowed = ases_named(graph, "--only", allowed);
  const Placement hosts = place(graph, clients.demand(), rules, kThorough, inputs.seed, progress);
  return rate(graph, clients, hosts, progress);
}

Output ScoreCommand::run() const {
  const AsGraph graph = inputs.load_graph();
  return rate(graph, inputs.load_clients(graph), hosts_named(graph, relays), progress_on_stderr());
}

Output AdviseCommand::run() const {
  const AsGraph graph = inputs.load_graph();
  const Clients pools = inputs.load_clients(graph, Weight::kHashPowerFirst);
  const Placement hosts = hosts_named(graph, relays);
  std::vector<PoolSite> sites;
  sites.reserve(pools.known.size());
  for (const Client& pool : pools.known) sites.push_back(pool.site);
  const auto advice = advise(graph, hosts, sites, tolerated_percent / 100, progress_on_stderr());

  Output output{{{"relays", graph.asns(hosts)}, {"pools", Json::array()}}};
  Table table{{"Pool", "AS", "Share", "Exposed to", "With own /24", "Advice"}};
  double exposed = 0;
  for (size_t i = 0; i < advice.size(); ++i) {
    const Client& pool = pools.known[i];
    const double share = pool.weight / pools.total_weight;
    std::vector<Asn> named;
    for (const uint32_t relay : advice[i].relays) named.push_back(graph.asn(hosts[relay]));
    const auto [key, sentence] = word(advice[i].remedy, named);
    if (advice[i].remedy != Remedy::kNone) exposed += share;
    output.json["pools"].push_back(
        {{"name", pool.name},
         {"asn", graph.asn(pool.site.as)},
         {"share_percent", 100 * share},
         {"exposure_percent", 100 * advice[i].exposure},
         {"exposure_with_own_prefix_percent", 100 * advice[i].exposure_with_own_prefix},
         {"advice", key},
         {"hosts", named}});
    table.push_back({pool.name, fmt::format("AS{}", graph.asn(pool.site.as)), percent(share),
                     percent(advice[i].exposure), percent(advice[i].exposure_with_own_prefix),
                     sentence});
  }
  output.json["exposed_percent"] = 100 * exposed;
  output.text = fmt::format(
      "{}\nA pool is exposed to the share of ASes that can leave it without a spare relay.\n"
      "Pools that need to act hold {} of the weight.\n",
      render(table), percent(exposed));
  describe(pools, output);
  return output;
}

}  // namespace tessera::plan
