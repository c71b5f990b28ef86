#include <algorithm>

#include "base/error.h"
#include "plan_cli/commands.h"

namespace tessera::plan {
namespace {

using namespace routing;

// By Outcome.
constexpr std::array<std::string_view, 4> kKeys{"victim", "attacker", "tie", "none"};
constexpr std::array<std::string_view, 4> kLabels{"The victim", "The attacker", "Either (a tie)",
                                                  "Nobody (no route)"};

// Follows the packets of `sender`, with ties to the attacker.
Json trace(const AsGraph& graph, const Attack& attack, const Defences& defences, AsId sender,
           std::string& text) {
  const auto outcome = static_cast<size_t>(outcomes(graph, attack, defences)[sender]);
  const auto path = graph.asns(Forwarding(graph, attack, Ties::kToAttacker, defences).path(sender));
  text += fmt::format("AS{} to AS{}: {}. {}\n", graph.asn(sender), graph.asn(attack.victim),
                      kLabels[outcome], as_list(path, " > "));
  return {{"outcome", kKeys[outcome]}, {"path", path}};
}

}  // namespace

Output HijackCommand::run() const {
  const AsGraph graph = inputs.load_graph();
  const Attack attack{kind, as_named(graph, "--victim", victim),
                      as_named(graph, "--attacker", attacker)};
  if (attack.victim == attack.attacker)
    throw InputError("the victim and the attacker are the same AS");
  const Defences defences{ases_named(graph, "--rov", validating),
                          ases_named(graph, "--pinned", pinning)};
  const std::vector<Outcome> all = outcomes(graph, attack, defences);

  Output output;
  Table table{{"Packets go to", "ASes", "Share"}};
  for (size_t i = 0; i < kKeys.size(); ++i) {
    const auto count = std::ranges::count(all, static_cast<Outcome>(i));
    output.json[kKeys[i]] = count;
    table.push_back({std::string(kLabels[i]), std::to_string(count),
                     percent(static_cast<double>(count) / graph.size())});
  }
  const auto clients = inputs.clients ? std::optional(inputs.load_clients(graph)) : std::nullopt;
  if (clients) {
    const Demand demand = clients->demand();
    std::array<double, kKeys.size()> shares{};
    for (size_t i = 0; i < demand.ases.size(); ++i) {
      shares.at(static_cast<size_t>(all[demand.ases[i]])) += demand.shares[i];
    }
    table[0].emplace_back("Clients");
    for (size_t i = 0; i < kKeys.size(); ++i) {
      output.json["clients_percent"][kKeys[i]] = 100 * shares[i];
      table[i + 1].push_back(percent(shares[i]));
    }
  }
  output.text = render(table);
  if (clients) describe(*clients, output);

  if (from) {
    const AsId sender = as_named(graph, "--from", *from);
    if (sender == attack.attacker) throw InputError("--from names the attacker");
    output.text += "\nWith both ends attacked this way, and ties to the attacker:\n";
    output.json["out"] = trace(graph, attack, defences, sender, output.text);
    output.json["back"] =
        trace(graph, {kind, sender, attack.attacker}, defences, attack.victim, output.text);
  }
  return output;
}

}  // namespace tessera::plan
