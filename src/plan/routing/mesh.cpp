#include "routing/mesh.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "base/error.h"

namespace tessera::routing {
namespace {

// Bounds the search's memory. Only the least connected are dropped, and on the 2025 graph only for
// a connectivity of 1 or less.
constexpr size_t kMostCandidates = 2048;

// Counts paths from `from` to `to` that share no other host: a maximum flow in which host i is an
// arc of capacity 1 from node 2i to node 2i+1.
uint32_t disjoint_paths(const AsGraph& graph, std::span<const AsId> hosts, size_t from, size_t to) {
  const size_t nodes = 2 * hosts.size();
  std::vector room(nodes, std::vector<int>(nodes));
  for (size_t i = 0; i < hosts.size(); ++i) {
    room[2 * i][2 * i + 1] = 1;
    for (size_t j = 0; j < hosts.size(); ++j) {
      if (graph.are_peers(hosts[i], hosts[j])) room[2 * i + 1][2 * j] = 1;
    }
  }
  std::vector<bool> seen;
  const auto augment = [&](const auto& self, size_t node) -> bool {
    if (node == 2 * to) return true;
    seen[node] = true;
    for (size_t next = 0; next < nodes; ++next) {
      if (seen[next] || room[node][next] == 0 || !self(self, next)) continue;
      --room[node][next];
      ++room[next][node];
      return true;
    }
    return false;
  };
  for (uint32_t paths = 0;; ++paths) {
    seen.assign(nodes, false);
    if (!augment(augment, 2 * from + 1)) return paths;
  }
}

bool has_unsafe_customers(const AsGraph& graph, const MeshRules& rules, AsId as) {
  return !rules.pinned && !graph.customers(as).empty();
}

void check_rules(const AsGraph& graph, const MeshRules& rules) {
  if (rules.connectivity.value_or(0) >= rules.relays) {
    throw InputError(
        "{} relays cannot be {}-connected: the connectivity must be below their number",
        rules.relays, rules.connectivity.value_or(0));
  }
  if (std::set(rules.required.begin(), rules.required.end()).size() > rules.relays) {
    throw InputError("more hosts are required than the {} relays need", rules.relays);
  }
  for (const AsId as : rules.required) {
    if (std::ranges::count(rules.excluded, as) > 0) {
      throw InputError("AS{} is both required and excluded", graph.asn(as));
    }
    if (has_unsafe_customers(graph, rules, as)) {
      throw InputError(
          "AS{} is required, but has customers, whose routes would outrank the mesh's "
          "unless that is --pinned",
          graph.asn(as));
    }
    for (const AsId other : rules.required) {
      const bool full = rules.connectivity.value_or(rules.relays - 1) == rules.relays - 1;
      if (full && other != as && !graph.are_peers(as, other)) {
        throw InputError("AS{} and AS{} are required but do not peer, so the mesh cannot be full",
                         graph.asn(as), graph.asn(other));
      }
    }
  }
}

// Drops the ASes with fewer than `peers` peers among the rest, until none is left to drop.
void keep_core(const AsGraph& graph, std::vector<AsId>& ases, uint32_t peers) {
  for (size_t dropped = 1; dropped > 0;) {
    std::vector<bool> inside(graph.size());
    for (const AsId as : ases) inside[as] = true;
    dropped = std::erase_if(ases, [&](AsId as) {
      return std::ranges::count_if(graph.peers(as), [&](AsId peer) { return inside[peer]; }) <
             peers;
    });
  }
}

std::vector<AsId> eligible(const AsGraph& graph, const MeshRules& rules, uint32_t connectivity) {
  std::vector<bool> allowed(graph.size(), !rules.allowed);
  for (const AsId as : rules.allowed.value_or(std::vector<AsId>{})) allowed[as] = true;
  for (const AsId as : rules.required) allowed[as] = true;
  for (const AsId as : rules.excluded) allowed[as] = false;
  std::vector<AsId> ases;
  for (AsId as = 0; as < graph.size(); ++as) {
    if (allowed[as] && !has_unsafe_customers(graph, rules, as)) ases.push_back(as);
  }
  keep_core(graph, ases, connectivity);
  std::ranges::stable_sort(ases, std::greater{}, [&](AsId as) {
    return std::pair(std::ranges::count(rules.required, as) > 0, graph.degree(as));
  });
  ases.resize(std::min(ases.size(), kMostCandidates));
  return ases;
}

// "does not peer with AS1, AS2", or nothing if it peers with all of `others`.
std::string missing_peerings(const AsGraph& graph, AsId as, std::vector<AsId> others) {
  constexpr size_t kNamed = 8;
  std::erase_if(others, [&](AsId other) { return other == as || graph.are_peers(as, other); });
  if (others.empty()) return "";
  const auto named = std::span(others).first(std::min(kNamed, others.size()));
  return fmt::format("does not peer with AS{}{}", fmt::join(graph.asns(named), ", AS"),
                     others.size() > kNamed ? " and more" : "");
}

}  // namespace

std::vector<std::pair<AsId, std::string>> unusable_hosts(const AsGraph& graph,
                                                         const MeshRules& rules) {
  std::vector<std::pair<AsId, std::string>> unusable;
  if (!rules.allowed) return unusable;
  const uint32_t needed = rules.connectivity.value_or(rules.relays - 1);
  const std::vector<AsId> stubs = eligible(graph, rules, 0);
  const std::vector<AsId> usable = eligible(graph, rules, needed);
  for (const AsId as : std::set(rules.allowed->begin(), rules.allowed->end())) {
    const auto peers =
        std::ranges::count_if(stubs, [&](AsId other) { return graph.are_peers(as, other); });
    if (std::ranges::count(usable, as) > 0) continue;
    std::string reason;
    if (std::ranges::count(rules.excluded, as) > 0) {
      reason = "is also excluded";
    } else if (has_unsafe_customers(graph, rules, as)) {
      reason = fmt::format(
          "has customers, such as AS{}, whose routes would outrank the mesh's "
          "unless that is --pinned",
          graph.asn(graph.customers(as)[0]));
    } else if (peers < needed) {
      const std::string missing = missing_peerings(graph, as, stubs);
      reason = fmt::format("peers with {} of the possible hosts and needs {}{}{}", peers, needed,
                           missing.empty() ? "" : "; it ", missing);
    } else {
      reason =
          fmt::format("is left with fewer than {} peers once those that fail are gone", needed);
    }
    unusable.emplace_back(as, reason);
  }
  return unusable;
}

std::string explain_allowed_hosts(const AsGraph& graph, const MeshRules& rules) {
  std::string text;
  if (!rules.allowed) return text;
  for (const auto& [as, reason] : unusable_hosts(graph, rules)) {
    text += fmt::format("\n  AS{} {}", graph.asn(as), reason);
  }
  const auto usable = eligible(graph, rules, rules.connectivity.value_or(rules.relays - 1));
  for (const AsId as : usable) {
    const std::string missing = missing_peerings(graph, as, usable);
    if (!missing.empty()) text += fmt::format("\n  AS{} {}", graph.asn(as), missing);
  }
  return text;
}

uint32_t peering_connectivity(const AsGraph& graph, std::span<const AsId> hosts) {
  auto least = static_cast<uint32_t>(hosts.size() - 1);
  for (size_t from = 0; from < hosts.size(); ++from) {
    for (size_t to = 0; to < from; ++to) {
      if (graph.are_peers(hosts[from], hosts[to])) continue;
      least = std::min(least, disjoint_paths(graph, hosts, from, to));
    }
  }
  return least;
}

Candidates::Candidates(const AsGraph& graph, const MeshRules& rules)
    : graph_(graph),
      relays_(rules.relays),
      connectivity_(rules.connectivity.value_or(rules.relays - 1)) {
  check_rules(graph, rules);
  ases_ = eligible(graph, rules, connectivity_);
  for (const AsId as : std::set(rules.required.begin(), rules.required.end())) {
    const auto place = std::ranges::find(ases_, as);
    if (place == ases_.end()) {
      throw InputError("AS{} is required, but peers with fewer than {} possible hosts{}",
                       graph.asn(as), connectivity_, explain_allowed_hosts(graph, rules));
    }
    required_.push_back(static_cast<uint32_t>(place - ases_.begin()));
  }
  peers_.assign(ases_.size(), Set(ases_.size()));
  for (size_t a = 0; a < ases_.size(); ++a) {
    for (size_t b = 0; b < a; ++b)
      peers_[a][b] = peers_[b][a] = graph.are_peers(ases_[a], ases_[b]);
  }
}

Candidates::Members Candidates::additions(const Members& members) const {
  // A member may lack this many peerings in all. For a full mesh that is none.
  const size_t spare = relays_ - 1 - connectivity_;
  const auto strangers = [&](uint32_t as) -> size_t {
    return std::ranges::count_if(members, [&](uint32_t m) { return m != as && !peers_[as][m]; });
  };
  Set open = ~Set(ases_.size());
  for (const uint32_t member : members) {
    open[member] = false;
    if (strangers(member) >= spare) open &= peers_[member];
  }
  Members result;
  const size_t peers_to_come = relays_ - members.size() - 1;
  for (size_t as = open.find_first(); as != Set::npos; as = open.find_next(as)) {
    const size_t lacking = strangers(as);
    if (lacking <= spare && (peers_[as] & open).count() + spare - lacking >= peers_to_come) {
      result.push_back(static_cast<uint32_t>(as));
    }
  }
  return result;
}

bool Candidates::last_is_anchored(const Members& members) const {
  const size_t peers =
      std::ranges::count_if(members, [&](uint32_t other) { return peers_[members.back()][other]; });
  return peers >= std::min<size_t>(connectivity_, members.size() - 1);
}

bool Candidates::is_mesh(const Members& members) const {
  return connectivity_ == 0 || peering_connectivity(graph_, hosts(members)) >= connectivity_;
}

std::vector<AsId> Candidates::hosts(const Members& members) const {
  std::vector<AsId> result;
  for (const uint32_t member : members) result.push_back(ases_[member]);
  return result;
}

}  // namespace tessera::routing
