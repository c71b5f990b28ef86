// The clients file: which ASes the nodes or pools are in, and how much each counts.
#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "routing/advice.h"
#include "routing/hosting.h"

namespace tessera::plan {

struct Client {
  std::string name;
  routing::PoolSite site;
  double weight = 0;
};

struct Clients {
  std::string weighted_by;  // A column's heading, or "rows".
  std::vector<Client> known;
  std::map<routing::Asn, double> unknown;  // Not in the topology, with their weights.
  double total_weight = 0;                 // Of both.
  routing::Census census;                  // Empty unless the file has a row for each prefix.

  routing::Demand demand() const;
};

enum class Weight { kNodesFirst, kHashPowerFirst };

// The weight is in `column`; by default in the nodes or the hash power column, or else the only
// other one. Throws InputError unless some weight lies in ASes of the graph.
Clients read_clients(const std::filesystem::path& path, const routing::AsGraph& graph,
                     const std::optional<std::string>& column, Weight preference);

}  // namespace tessera::plan
