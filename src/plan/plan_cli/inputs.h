// The options that several commands share.
#pragma once

#include "plan_cli/clients.h"
#include "plan_cli/output.h"

namespace tessera::plan {

// A value of --topology that is not a file.
inline constexpr std::string_view kSynthetic = "synthetic";

struct Inputs {
  std::string topology;
  uint64_t seed = 1;
  std::optional<std::string> clients;
  std::optional<std::string> weight;

  routing::AsGraph load_graph() const;
  Clients load_clients(const routing::AsGraph& graph,
                       Weight preference = Weight::kNodesFirst) const;
};

// Each name is "13335" or "AS13335". Errors name `option`.
routing::AsId as_named(const routing::AsGraph& graph, std::string_view option,
                       std::string_view name);
std::vector<routing::AsId> ases_named(const routing::AsGraph& graph, std::string_view option,
                                      std::span<const std::string> names);
// The same, for a list without repeats.
routing::Placement hosts_named(const routing::AsGraph& graph, std::span<const std::string> names);

// Adds what the weights are, and the ASes that were left out with their weights.
void describe(const Clients& clients, Output& output);

}  // namespace tessera::plan
