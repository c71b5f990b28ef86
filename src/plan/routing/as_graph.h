// The autonomous systems (ASes) of an internet and their business relationships.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <unordered_map>
#include <vector>

namespace tessera::routing {

using Asn = uint32_t;
// An AS's position in one graph. Providers come before their customers, so one pass in either
// order carries routes all the way down or up.
using AsId = uint32_t;

// Accepts "13335", "AS13335" and "as 13335".
std::optional<Asn> parse_asn(std::string_view text);

enum class Relation : uint8_t { kProviderOf, kPeer };

struct Link {
  Asn first = 0;
  Asn second = 0;
  Relation relation = Relation::kPeer;  // Of the first to the second.
};

// For each AS, a sorted list without repeats.
class Adjacency {
 public:
  using Pairs = std::vector<std::pair<uint32_t, uint32_t>>;
  Adjacency() = default;
  Adjacency(size_t size, const Pairs& pairs);

  std::span<const uint32_t> operator[](uint32_t from) const {
    return std::span(targets_).subspan(starts_[from], starts_[from + 1] - starts_[from]);
  }
  bool contains(uint32_t from, uint32_t to) const;

 private:
  std::vector<uint32_t> starts_;
  std::vector<uint32_t> targets_;
};

class AsGraph {
 public:
  // Repeated links count once. Throws InputError for a provider cycle, a link from an AS to itself,
  // or a pair with two different relations. The order of the links makes no difference.
  explicit AsGraph(std::span<const Link> links, std::span<const Asn> unlinked = {});

  AsId size() const { return static_cast<AsId>(asns_.size()); }
  Asn asn(AsId as) const { return asns_[as]; }
  std::vector<Asn> asns(std::span<const AsId> ases) const;
  std::optional<AsId> find(Asn asn) const;
  // These two throw InputError for an AS that is not in the graph.
  AsId at(Asn asn) const;
  std::vector<AsId> at(std::span<const Asn> asns) const;

  std::span<const AsId> providers(AsId as) const { return providers_[as]; }
  std::span<const AsId> customers(AsId as) const { return customers_[as]; }
  std::span<const AsId> peers(AsId as) const { return peers_[as]; }
  size_t degree(AsId as) const {
    return providers(as).size() + customers(as).size() + peers(as).size();
  }
  bool are_peers(AsId a, AsId b) const { return peers_.contains(a, b); }
  bool are_neighbours(AsId a, AsId b) const {
    return are_peers(a, b) || providers_.contains(a, b) || providers_.contains(b, a);
  }

  std::vector<Link> links() const;

  // These ASes and their providers, direct or not, in ascending order. A route between two ASes
  // never leaves the upstream of the two.
  std::vector<AsId> upstream(std::span<const AsId> ases) const;
  // The upstream as a graph of its own, in which routes among these ASes are as in the whole.
  AsGraph upstream_graph(std::span<const Asn> asns) const;

 private:
  void number_providers_first(std::span<const Link> links);
  void connect(std::span<const Link> links);

  std::vector<Asn> asns_;
  std::unordered_map<Asn, AsId> ids_;
  Adjacency providers_;
  Adjacency customers_;
  Adjacency peers_;
};

}  // namespace tessera::routing
