#include "plan_cli/threat.h"

#include <set>

#include "routing/campaign.h"
#include "routing/server_gaps.h"

namespace tessera::plan {
namespace {

using namespace routing;

// A census counts only the nodes that take connections, so it gives proportions, not a number.
constexpr uint32_t kNodes = 14000;
constexpr size_t kNetworksNamed = 10;

World world_of(Ground ground, uint64_t seed, uint32_t prefixes_per_relay, double serving_percent) {
  RehearsalSetup setup{.seed = seed,
                       .clients = std::vector<RehearsalClient>(kNodes),
                       .prefixes_per_relay = prefixes_per_relay};
  // Each node's place is drawn at random, so the first ones are a fair sample.
  for (uint32_t node = 0; node < kNodes * serving_percent / 100; ++node) {
    setup.clients[node].serves = true;
  }
  return {setup, std::move(ground)};
}

}  // namespace

void Threat::describe_reach(const Ground& ground, uint64_t seed, Output& output) const {
  Table table{{"Prefixes per relay", "Nodes serving", "Reach", "Worst attacker"}};
  for (const uint32_t each : std::set{1U, prefixes_per_relay}) {
    for (const double serving : std::set{0.0, serving_percent}) {
      const World world = world_of(ground, seed, each, serving);
      const HijackReport report = Campaign(world, {prefixes, 0, Aim::kNodes}).report();
      output.json["reach_percent"] =
          report.chains.reach_percent;  // The last row is what was asked.
      output.json["reach"].push_back({{"prefixes_per_relay", each},
                                      {"serving_percent", serving},
                                      {"reach_percent", report.chains.reach_percent},
                                      {"attacker", report.attacker}});
      table.push_back({std::to_string(each), fmt::format("{:g}%", serving),
                       percent(report.chains.reach_percent / 100),
                       fmt::format("AS{}", report.attacker)});
    }
  }
  output.text += fmt::format(
      "\n{}\nReach is the share of nodes that keep a relay, or a chain of neighbours to one, "
      "against\n"
      "an attacker that announces {} prefixes, knows who serves and wins every tie.\n",
      render(table), prefixes);
}

void Threat::describe_server_gaps(Ground ground, uint64_t seed, Output& output) const {
  const auto gaps =
      server_gaps(world_of(std::move(ground), seed, prefixes_per_relay, serving_percent), prefixes,
                  kNetworksNamed);
  output.json["serving_networks"] = Json::array();
  Table table{
      {"Network", "Serving now", "Cut off", fmt::format("Regained by {} more", kFewServers)}};
  for (const ServerGap& gap : gaps) {
    output.json["serving_networks"].push_back({{"asn", gap.as},
                                               {"servers", gap.servers},
                                               {"cut_off_percent", 100 * gap.cut_off},
                                               {"regained_percent", 100 * gap.regained}});
    table.push_back({fmt::format("AS{}", gap.as), std::to_string(gap.servers), percent(gap.cut_off),
                     percent(gap.regained)});
  }
  output.text += gaps.empty() ? "No network would gain from a few more serving nodes.\n"
                              : "Where a few serving nodes would add most:\n\n" + render(table);
  output.text += fmt::format(
      "\nShares are of all nodes, for the average attacker, with --prefixes-per-relay {} and a "
      "random\n"
      "{:g}% of {} nodes serving. Put each new server in a prefix of its own, a /24 if you can.\n",
      prefixes_per_relay, serving_percent, kNodes);
}

}  // namespace tessera::plan
