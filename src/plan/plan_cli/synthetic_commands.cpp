// The commands that work on made-up networks and clients.
#include "base/error.h"
#include "base/save_file.h"
#include "plan_cli/commands.h"
#include "routing/caida.h"

namespace tessera::plan {

using namespace routing;

Output CompareCommand::run() const {
  RehearsalSetup setup{
      .seed = inputs.seed, .relays = relays, .clients = std::vector<RehearsalClient>(nodes)};
  if (inputs.topology != kSynthetic) setup.topology = inputs.topology;
  for (uint32_t rank = 1; rank <= pools; ++rank) setup.clients.push_back({true, 1.0 / rank});
  const Comparison comparison = compare_placements(setup, order);

  Output output;
  Table table{{"Placement", "Attacker", "Mining cut off without relays", "With relays",
               "Nodes cut off", "Mesh"}};
  const auto add = [&](const char* key, const char* label, const HijackReport& report) {
    output.json[key] = {
        {"attacker", report.attacker},
        {"cut_off_mining_percent_without_relays", report.cut_off_mining_percent_without_relays},
        {"cut_off_mining_percent", report.cut_off_mining_percent},
        {"cut_off_nodes", report.cut_off_nodes},
        {"mesh_parts", report.mesh_parts}};
    table.push_back(
        {label, fmt::format("AS{}", report.attacker),
         percent(report.cut_off_mining_percent_without_relays / 100),
         percent(report.cut_off_mining_percent / 100), std::to_string(report.cut_off_nodes),
         report.mesh_parts == 1 ? "whole" : fmt::format("in {} parts", report.mesh_parts)});
  };
  add("naive", "Naive", comparison.naive);
  add("safe", "Safe", comparison.safe);
  add("advised", "Safe, advice followed", comparison.advised);
  output.text = fmt::format(
      "{}\n{} nodes and {} pools in made-up places; the r-th pool mines as 1/r.\n"
      "Each row faces its own worst attacker of {}, who hijacks {} prefixes and wins every tie.\n",
      render(table), nodes, pools, comparison.safe.attackers_tried,
      comparison.safe.prefixes.size());
  return output;
}

Output TopologyCommand::run() const {
  const AsGraph synthetic = synthetic_internet(inputs.seed, ases);
  Output output;
  Table table{{""}};
  const auto add_column = [&](const char* key, const char* label, const AsGraph& graph) {
    table[0].emplace_back(label);
    size_t row = 0;
    for (const Statistic& statistic : statistics(graph)) {
      if (++row == table.size()) table.push_back({std::string(statistic.label)});
      table[row].push_back(fmt::format("{:g}", std::round(statistic.value * 100) / 100));
      output.json[key][statistic.key] = statistic.value;
    }
  };
  add_column("synthetic", "Synthetic", synthetic);
  if (!inputs.topology.empty()) add_column("given", "Given", inputs.load_graph());
  if (write) save_file(*write, bytes_of_text(to_caida(synthetic)));
  output.text = render(table);
  return output;
}

}  // namespace tessera::plan
