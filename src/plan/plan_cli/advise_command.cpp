// What pools should do, and where an operator should seek serving nodes.
#include <algorithm>
#include <set>

#include "base/error.h"
#include "plan_cli/commands.h"

namespace tessera::plan {
namespace {

using namespace routing;

constexpr size_t kMostPools = 10'000;  // Each is attacked from every AS.
constexpr size_t kCoversNamed = 10;

// The remedy's name in JSON, and in words.
std::pair<std::string_view, std::string> word(Remedy remedy, std::span<const Asn> hosts) {
  switch (remedy) {
    case Remedy::kServingNode:
      return {"serving_node", "Run a serving node in your AS, in a /24 (IPv6: /48)"};
    case Remedy::kOwnPrefix:
      return {"own_prefix", "Announce your own /24 (IPv6: /48), with a ROA"};
    case Remedy::kPeering:
      return {"peering", fmt::format("Peer with {}, and pin the routes", as_list(hosts, " and "))};
    case Remedy::kSecondAddress:
      return {"second_address",
              fmt::format("Take an unlisted second address in {}", as_list(hosts))};
    case Remedy::kHiddenAddress:
      return {"hidden_address", "Take a hidden address, as above"};
    case Remedy::kNone:
      break;
  }
  return {"none", "Protected already"};
}

// Without a census, any hosting AS is taken to have a /24 in which to rent a server.
std::vector<PoolSite> sites_of(const Clients& pools, const Ground& ground) {
  std::set<Asn> with_longest;
  for (const PrefixCount& prefix : ground.census) {
    if (prefix.longest) with_longest.insert(prefix.as);
  }
  std::vector<PoolSite> sites;
  sites.reserve(pools.known.size());
  for (const Client& pool : pools.known) {
    PoolSite& site = sites.emplace_back(pool.site);
    site.longest_prefix_for_server = (ground.census.empty() && !site.own_network) ||
                                     site.longest_prefix ||
                                     with_longest.contains(ground.graph.asn(site.as));
  }
  return sites;
}

void describe_second_line(const Ground& ground, const Placement& hosts, Output& output) {
  output.text +=
      "Any second line protects a pool. Give its address, in any other network, to\n"
      "tessera-client bridge --hidden-bind. There the pool is one node among thousands, so a\n"
      "hijacker cannot aim at it. A tunnel over the first line does not count.\n\n";
  output.json["hidden_address_networks"] = Json::array();
  const std::vector<Cover> all = covers(ground.graph, hosts, ground.census);
  Table table{{"Network", "Hosts next to it", "Nodes"}};
  for (const Cover& cover : std::span(all).first(std::min(all.size(), kCoversNamed))) {
    const Asn as = ground.graph.asn(cover.as);
    const bool counted = !ground.census.empty();
    output.json["hidden_address_networks"].push_back(
        {{"asn", as},
         {"hosts", cover.hosts},
         {"nodes_percent", counted ? Json(100 * cover.node_share) : Json()}});
    table.push_back({fmt::format("AS{}", as), std::to_string(cover.hosts),
                     counted ? percent(cover.node_share) : "unknown"});
  }
  if (all.empty()) return;
  output.text += fmt::format(
      "These suit best. No hijack diverts the relays' packets to them, even once the address is "
      "known:\n\n{}\n",
      render(table));
}

void describe_advice(const AsGraph& graph, const Placement& hosts, const Clients& pools,
                     std::span<const Advice> all, Output& output) {
  Table table{{"Pool", "AS", "Share", "Exposed to", "With a server", "With own /24", "Advice"}};
  double exposed = 0;
  for (size_t i = 0; i < all.size(); ++i) {
    const Client& pool = pools.known[i];
    const Advice& advice = all[i];
    const double share = pool.weight / pools.total_weight;
    std::vector<Asn> named;
    named.reserve(advice.relays.size());
    for (const uint32_t relay : advice.relays) named.push_back(graph.asn(hosts[relay]));
    const auto [key, sentence] = word(advice.remedy, named);
    if (advice.remedy != Remedy::kNone) exposed += share;
    output.json["pools"].push_back(
        {{"name", pool.name},
         {"asn", graph.asn(pool.site.as)},
         {"share_percent", 100 * share},
         {"exposure_percent", 100 * advice.exposure},
         {"exposure_with_serving_node_percent", 100 * advice.exposure_with_server},
         {"exposure_with_own_prefix_percent", 100 * advice.exposure_with_own_prefix},
         {"advice", key},
         {"hosts", named}});
    table.push_back({pool.name, fmt::format("AS{}", graph.asn(pool.site.as)), percent(share),
                     percent(advice.exposure), percent(advice.exposure_with_server),
                     percent(advice.exposure_with_own_prefix), sentence});
  }
  output.json["exposed_percent"] = 100 * exposed;
  output.text += fmt::format(
      "Further remedies for each pool, counting only its own paths in both directions:\n\n"
      "{}\nA pool is exposed to the share of ASes that can leave it without a spare way to the "
      "relays.\n"
      "A serving node in a /24 of its own AS is the cheapest remedy, and is advised if --tolerate\n"
      "allows for what it leaves. Pools that need to act hold {} of the weight.\n",
      render(table), percent(exposed));
}

}  // namespace

Output AdviseCommand::run() const {
  if (!inputs.clients && !nodes) throw InputError("name a file with --pools, --nodes or both");
  Ground ground{inputs.load_graph()};
  const AsGraph& graph = ground.graph;
  const Placement hosts = hosts_named(graph, relays);
  ground.hosts = graph.asns(hosts);
  std::optional<Clients> pools;
  if (inputs.clients) pools = inputs.load_clients(graph, Weight::kHashPowerFirst);
  if (nodes) {
    ground.census = read_clients(*nodes, graph, std::nullopt, Weight::kNodesFirst).census;
    if (ground.census.empty()) {
      throw InputError("{}: --nodes needs a row for each prefix: asn,family,length,nodes", *nodes);
    }
  } else if (pools && !pools->census.empty() && pools->weighted_by == "nodes") {
    ground.census = pools->census;
    pools.reset();
  }

  Output output{{{"relays", ground.hosts}, {"pools", Json::array()}}};
  describe_second_line(ground, hosts, output);
  if (pools) {
    if (pools->known.size() > kMostPools) {
      throw InputError("{}: it lists {} pools, and the limit is {}", inputs.clients.value_or(""),
                       pools->known.size(), kMostPools);
    }
    std::mt19937_64 random(inputs.seed);
    const AdviceRules rules{
        tolerated_percent / 100, !no_renting,
        graph.at(Hosting(graph, ground.census, random).draw_networks(KeptNeighbours{}.far))};
    const auto advice = advise(graph, hosts, sites_of(*pools, ground), rules, progress_on_stderr());
    describe_advice(graph, hosts, *pools, advice, output);
    describe(*pools, output);
  }
  if (!ground.census.empty()) {
    if (pools) output.text += '\n';
    threat.describe_own_servers(std::move(ground), inputs.seed, servers, output);
  }
  return output;
}

}  // namespace tessera::plan
