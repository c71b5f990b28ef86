#include "plan_cli/inputs.h"

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>

#include "base/error.h"
#include "routing/caida.h"
#include "routing/synthetic.h"

namespace tessera::plan {

using namespace routing;

AsGraph Inputs::load_graph() const {
  return topology == kSynthetic ? synthetic_internet(seed) : read_caida(topology);
}

Clients Inputs::load_clients(const AsGraph& graph, Weight preference) const {
  return read_clients(clients.value(), graph, weight, preference);
}

AsId as_named(const AsGraph& graph, std::string_view option, std::string_view name) {
  const auto asn = parse_asn(boost::trim_copy(std::string(name)));
  if (!asn) throw InputError("{}: {:?} is not an AS number", option, name);
  const auto as = graph.find(*asn);
  if (!as) throw InputError("{}: AS{} is not in the topology", option, *asn);
  return *as;
}

std::vector<AsId> ases_named(const AsGraph& graph, std::string_view option,
                             std::span<const std::string> names) {
  std::vector<AsId> ases;
  for (const std::string& name : names) ases.push_back(as_named(graph, option, name));
  return ases;
}

Placement hosts_named(const AsGraph& graph, std::span<const std::string> names) {
  Placement hosts = ases_named(graph, "--relays", names);
  for (const AsId host : hosts) {
    if (std::ranges::count(hosts, host) > 1) {
      throw InputError("--relays: AS{} is listed twice", graph.asn(host));
    }
  }
  return hosts;
}

void describe(const Clients& clients, Output& output) {
  std::vector<std::pair<Asn, double>> unknown(clients.unknown.begin(), clients.unknown.end());
  std::ranges::stable_sort(unknown, std::greater{}, &std::pair<Asn, double>::second);
  Json listed = Json::array();
  double weight = 0;
  std::string names;
  for (const auto& [asn, its_weight] : unknown) {
    constexpr size_t kNamedInText = 10;
    if (listed.size() < kNamedInText) names += fmt::format(" AS{} ({:g})", asn, its_weight);
    if (listed.size() == kNamedInText) names += " ...; --json lists all";
    listed.push_back({{"asn", asn}, {"weight", its_weight}});
    weight += its_weight;
  }
  output.json["weighted_by"] = clients.weighted_by;
  output.json["total_weight"] = clients.total_weight;
  output.json["unknown_weight"] = weight;
  output.json["unknown_ases"] = listed;
  output.text +=
      fmt::format("\nWeighted by {}: {:g} in all.\n", clients.weighted_by, clients.total_weight);
  if (unknown.empty()) return;
  output.text +=
      fmt::format("Left out, as not in the topology: {} ASes of weight {:g} ({}):\n {}\n",
                  unknown.size(), weight, percent(weight / clients.total_weight), names);
}

}  // namespace tessera::plan
