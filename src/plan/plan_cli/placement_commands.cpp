// The commands that choose and rate a placement.
#include <algorithm>

#include "base/error.h"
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
            const Threat& threat, uint64_t seed, const Progress& progress) {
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
    output.text += fmt::format(
        "Unsafe until `routers` has pinned it: a customer's route outranks the mesh's at {}.\n",
        as_list(graph.asns(transit)));
  }
  if (clients.census.empty()) {
    output.text += "For reach, give a row for each prefix: asn,family,length,nodes.\n";
  } else {
    threat.describe_reach({graph, clients.census, graph.asns(hosts)}, seed, output);
  }
  describe(clients, output);
  return output;
}

// The highest at which the search finds any mesh, or else 1. For that, a tiny sample will do.
uint32_t best_connectivity(const AsGraph& graph, const Demand& demand, MeshRules rules) {
  for (rules.connectivity = rules.relays - 1; rules.connectivity > 1U; --*rules.connectivity) {
    try {
      place(graph, demand, rules, {{64, 1}, 1, 1}, 0);
      break;
    } catch (const InputError&) {
      continue;
    }
  }
  return *rules.connectivity;
}

}  // namespace

Output PlaceCommand::run() const {
  const Progress progress = progress_on_stderr();
  const AsGraph graph = inputs.load_graph();
  const Clients clients = inputs.load_clients(graph);
  MeshRules rules{relays, connectivity, ases_named(graph, "--require", required),
                  ases_named(graph, "--exclude", excluded)};
  rules.pinned = pinned;
  if (!allowed.empty()) rules.allowed = ases_named(graph, "--only", allowed);
  // Those who rent out servers seldom make a full mesh.
  if (pinned && !connectivity)
    rules.connectivity = best_connectivity(graph, clients.demand(), rules);
  const Placement hosts = place(graph, clients.demand(), rules, kThorough, inputs.seed, progress);
  Output output = rate(graph, clients, hosts, threat, inputs.seed, progress);
  for (const auto& [as, reason] : unusable_hosts(graph, rules)) {
    output.json["unusable_hosts"].push_back({{"asn", graph.asn(as)}, {"reason", reason}});
    output.text += fmt::format("Not usable: AS{} {}.\n", graph.asn(as), reason);
  }
  return output;
}

Output ScoreCommand::run() const {
  const AsGraph graph = inputs.load_graph();
  return rate(graph, inputs.load_clients(graph), hosts_named(graph, relays), threat, inputs.seed,
              progress_on_stderr());
}

}  // namespace tessera::plan
