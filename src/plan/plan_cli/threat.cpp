#include "plan_cli/threat.h"

#include <set>

#include "routing/campaign.h"
#include "routing/own_servers.h"

namespace tessera::plan {
namespace {

using namespace routing;

// A census counts only the nodes that take connections, so it gives proportions, not a number.
constexpr uint32_t kNodes = 14000;
// No public data says where pools are, so they are drawn like nodes.
constexpr uint32_t kLargePools = 5;
constexpr uint32_t kSmallPools = 345;
constexpr double kLargePoolsPercent = 75;
constexpr double kOrderedMiningPercent = 40;

// Every pool has a hidden address, and none rents at a host.
World world_of(Ground ground, uint64_t seed, const Threat& threat) {
  RehearsalSetup setup{.seed = seed,
                       .clients = std::vector<RehearsalClient>(kNodes),
                       .prefixes_per_relay = threat.prefixes_per_relay};
  // Each node's place is drawn at random, so the first ones are a fair sample.
  for (uint32_t node = 0; node < kNodes * threat.serving_percent / 100; ++node) {
    setup.clients[node].serves = true;
  }
  std::set<Asn> networks;
  for (const PrefixCount& prefix : ground.census) networks.insert(prefix.as);
  for (const Asn host : ground.hosts) networks.erase(host);
  // A tiny census may leave a pool no second network, or none outside the hosts.
  setup.pools_may_rent = networks.empty();
  RehearsalClient pool{.pool = true, .hidden_addresses = networks.size() > 1 ? 1U : 0U};
  pool.hash_share = kLargePoolsPercent / kLargePools;
  setup.clients.insert(setup.clients.end(), kLargePools, pool);
  pool.hash_share = (100 - kLargePoolsPercent) / kSmallPools;
  setup.clients.insert(setup.clients.end(), kSmallPools, pool);
  return {setup, std::move(ground)};
}

// One row of a table of reach. Each of the two reports may have had its own attacker.
void describe(const HijackReport& plain, const HijackReport& hiding, Json& json,
              std::vector<std::string>& row) {
  const ReachReport& left = plain.reach;
  json.update({{"reach_percent", left.reach_percent},
               {"cut_off_nodes", left.cut_off_nodes},
               {"cut_off_mining_percent", left.publicly_cut_off_mining_percent},
               {"attacker", plain.attacker},
               {"with_hidden_addresses",
                {{"cut_off_mining_percent", hiding.reach.cut_off_mining_percent},
                 {"exposed_mining_percent", hiding.reach.exposed_mining_percent},
                 {"attacker", hiding.attacker}}}});
  row.insert(
      row.end(),
      {percent(left.reach_percent / 100), percent(left.publicly_cut_off_mining_percent / 100),
       percent(hiding.reach.cut_off_mining_percent / 100),
       percent(hiding.reach.exposed_mining_percent / 100), fmt::format("AS{}", plain.attacker)});
}

Table table_of_reach(std::vector<std::string> headings) {
  headings.insert(headings.end(), {"Reach", "Mining cut off", "With hidden addresses", "Exposed",
                                   "Worst attacker"});
  return {headings};
}

std::string explanation(uint32_t prefixes) {
  return fmt::format(
      "Reach is the share of clients that can still learn and spread blocks, against an attacker\n"
      "that announces {} prefixes, knows who serves and wins every tie. The pools are made up: {}\n"
      "of them mine {:g}%. Exposed is the mining power that has to send from its hidden address.\n",
      prefixes, kLargePools, kLargePoolsPercent);
}

void describe_aims(const World& hiding, uint32_t prefixes, Output& output) {
  World plain = hiding;
  plain.forget_hidden_addresses();
  Table table = table_of_reach({"Aimed at"});
  for (const auto& [name, aim] : {std::pair{"mining", Aim::kMining},
                                  {"nodes", Aim::kNodes},
                                  {"pool-networks", Aim::kPoolNetworks}}) {
    const HijackOrder order{prefixes, kOrderedMiningPercent, aim};
    Json json{{"aim", name}};
    describe(Campaign(plain, order).report(), Campaign(hiding, order).report(), json,
             table.emplace_back(1, name));
    output.json["reach_by_aim"].push_back(json);
  }
  output.text += fmt::format("\n{}\n{}", render(table), explanation(prefixes));
}

}  // namespace

void Threat::describe_reach(const Ground& ground, uint64_t seed, Output& output) const {
  Table table = table_of_reach({"Prefixes per relay", "Nodes serving"});
  for (const uint32_t each : std::set{1U, prefixes_per_relay}) {
    for (const double serving : std::set{0.0, serving_percent}) {
      const World world = world_of(ground, seed, {prefixes, each, serving});
      // Aimed at nodes, one attacker is the worst with hidden addresses and without.
      const HijackReport report = Campaign(world, {prefixes, 0, Aim::kNodes}).report();
      Json json{{"prefixes_per_relay", each}, {"serving_percent", serving}};
      table.push_back({std::to_string(each), fmt::format("{:g}%", serving)});
      describe(report, report, json, table.back());
      output.json["reach"].push_back(json);
      // The last row is what was asked.
      for (const char* key : {"reach_percent", "cut_off_mining_percent"})
        output.json[key] = json[key];
    }
  }
  output.text += fmt::format("\nAimed at nodes:\n\n{}\n{}", render(table), explanation(prefixes));
}

void Threat::describe_own_servers(Ground ground, uint64_t seed, uint32_t servers,
                                  Output& output) const {
  World world = world_of(std::move(ground), seed, *this);
  output.json["serving_networks"] = Json::array();
  Table table{{"Network", "Serving now", "Add", "Cut off", "Regained"}};
  uint32_t added = 0;
  for (const ServerGap& gap : add_own_servers(world, prefixes, servers)) {
    output.json["serving_networks"].push_back({{"asn", gap.as},
                                               {"servers", gap.servers},
                                               {"added_servers", gap.added},
                                               {"cut_off_percent", 100 * gap.cut_off},
                                               {"regained_percent", 100 * gap.regained}});
    table.push_back({fmt::format("AS{}", gap.as), std::to_string(gap.servers),
                     std::to_string(gap.added), percent(gap.cut_off), percent(gap.regained)});
    added += gap.added;
  }
  if (added > 0) {
    output.text += fmt::format(
        "Where {} serving nodes of your own add most:\n\n{}\nShares are of all clients, for the "
        "average attacker. Put each server in a prefix of its own,\na /24 if you can.\n\n",
        added, render(table));
  }
  output.text += fmt::format(
      "With {} servers of your own, a random {:g}% of {} nodes serving, and {} prefixes per "
      "relay:\n",
      added, serving_percent, kNodes, prefixes_per_relay);
  describe_aims(world, prefixes, output);
  const size_t price = world.hosts.size() * prefixes_per_relay;
  if (price < prefixes) {
    output.text += fmt::format(
        "The attacker can take every relay, and has {} prefixes left for the servers that keep "
        "one.\n"
        "Spare prefixes deny it that.\n",
        prefixes - price);
  }
}

}  // namespace tessera::plan
