// The ASes that may host a relay, and which sets of them make a mesh.
#pragma once

#include <boost/dynamic_bitset.hpp>
#include <optional>
#include <string>
#include <vector>

#include "routing/as_graph.h"

namespace tessera::routing {

struct MeshRules {
  uint32_t relays = 1;
  // The peering graph stays connected when fewer hosts than this fail. Default: a full mesh.
  std::optional<uint32_t> connectivity;
  std::vector<AsId> required;
  std::vector<AsId> excluded;
  std::optional<std::vector<AsId>> allowed;  // Beside the required ones. Default: any.
  // Hosts pin their routes to each other above any customer's, so they may have customers.
  bool pinned = false;
};

// The fewest hosts whose loss disconnects the others' peering; for a full mesh, all but one.
uint32_t peering_connectivity(const AsGraph& graph, std::span<const AsId> hosts);

// Those of `rules.allowed` that can be in no mesh, each with the reason as the rest of a sentence.
std::vector<std::pair<AsId, std::string>> unusable_hosts(const AsGraph& graph,
                                                         const MeshRules& rules);
// For an error: a line for each of them, and for each of the others that lacks a peering.
std::string explain_allowed_hosts(const AsGraph& graph, const MeshRules& rules);

// ASes that the rules allow, and that have enough peers of that kind. Sets of them are given by
// place.
class Candidates {
 public:
  using Members = std::vector<uint32_t>;

  // Throws InputError for rules that contradict themselves or the graph.
  Candidates(const AsGraph& graph, const MeshRules& rules);

  const std::vector<AsId>& ases() const { return ases_; }
  const Members& required() const { return required_; }
  uint32_t relays() const { return relays_; }
  uint32_t connectivity() const { return connectivity_; }

  // Those that can join `members`: every one that leads to a mesh, and maybe some that do not.
  Members additions(const Members& members) const;
  // Whether the last member peers with as many of the others as the connectivity asks, or with all.
  // A set that is grown this way from nothing is always a mesh.
  bool last_is_anchored(const Members& members) const;
  bool is_mesh(const Members& members) const;
  std::vector<AsId> hosts(const Members& members) const;

 private:
  using Set = boost::dynamic_bitset<>;

  const AsGraph& graph_;
  uint32_t relays_;
  uint32_t connectivity_;
  std::vector<AsId> ases_;
  std::vector<Set> peers_;
  Members required_;
};

}  // namespace tessera::routing
