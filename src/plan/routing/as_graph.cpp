#include "routing/as_graph.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <charconv>
#include <numeric>

#include "base/error.h"

namespace tessera::routing {
namespace {

// Every AS that still waits for a provider has a provider that waits too, so climbing must loop.
[[noreturn]] void throw_cycle(const Adjacency& providers, std::span<const uint32_t> waiting,
                              std::span<const Asn> asns) {
  const auto waits = [&](uint32_t as) { return waiting[as] > 0; };
  const auto climb = [&](uint32_t as) { return *std::ranges::find_if(providers[as], waits); };
  uint32_t start = 0;
  while (!waits(start)) ++start;
  for (std::vector<bool> seen(asns.size()); !seen[start]; start = climb(start)) seen[start] = true;
  std::vector<Asn> cycle{asns[start]};
  for (uint32_t as = climb(start); as != start; as = climb(as)) cycle.push_back(asns[as]);
  throw InputError("provider cycle: AS{} is a customer of AS{}; remove one of these links",
                   fmt::join(cycle, " is a customer of AS"), asns[start]);
}

}  // namespace

std::optional<Asn> parse_asn(std::string_view text) {
  if (boost::istarts_with(text, "AS")) text.remove_prefix(text.substr(2).starts_with(' ') ? 3 : 2);
  Asn asn = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), asn);
  if (error != std::errc{} || end != text.end()) return std::nullopt;
  return asn;
}

Adjacency::Adjacency(size_t size, const Pairs& pairs) : starts_(size + 1) {
  std::vector<std::vector<uint32_t>> lists(size);
  for (const auto& [from, to] : pairs) lists[from].push_back(to);
  targets_.reserve(pairs.size());
  for (size_t from = 0; from < size; ++from) {
    std::ranges::sort(lists[from]);
    std::ranges::unique_copy(lists[from], std::back_inserter(targets_));
    starts_[from + 1] = static_cast<uint32_t>(targets_.size());
  }
}

bool Adjacency::contains(uint32_t from, uint32_t to) const {
  return std::ranges::binary_search((*this)[from], to);
}

AsGraph::AsGraph(std::span<const Link> links, std::span<const Asn> unlinked) {
  const auto add = [&](Asn asn) {
    if (ids_.try_emplace(asn).second) asns_.push_back(asn);
  };
  std::ranges::for_each(unlinked, add);
  for (const Link& link : links) {
    if (link.first == link.second) throw InputError("AS{} is linked to itself", link.first);
    add(link.first);
    add(link.second);
  }
  number_providers_first(links);
  connect(links);
}

void AsGraph::number_providers_first(std::span<const Link> links) {
  std::ranges::sort(asns_);
  for (AsId as = 0; as < size(); ++as) ids_[asns_[as]] = as;
  std::vector<Link> transit;
  std::ranges::copy_if(links, std::back_inserter(transit),
                       [](const Link& link) { return link.relation == Relation::kProviderOf; });
  connect(transit);

  std::vector<uint32_t> waiting(size());
  std::vector<AsId> order;
  for (AsId as = 0; as < size(); ++as) {
    waiting[as] = static_cast<uint32_t>(providers(as).size());
    if (waiting[as] == 0) order.push_back(as);
  }
  for (size_t next = 0; next < order.size(); ++next) {
    for (const AsId customer : customers(order[next])) {
      if (--waiting[customer] == 0) order.push_back(customer);
    }
  }
  if (order.size() < size()) throw_cycle(providers_, waiting, asns_);
  asns_ = asns(order);
  for (AsId as = 0; as < size(); ++as) ids_[asns_[as]] = as;
}

void AsGraph::connect(std::span<const Link> links) {
  Adjacency::Pairs up;
  Adjacency::Pairs down;
  Adjacency::Pairs across;
  for (const Link& link : links) {
    const AsId first = at(link.first);
    const AsId second = at(link.second);
    const bool peering = link.relation == Relation::kPeer;
    (peering ? across : down).emplace_back(first, second);
    (peering ? across : up).emplace_back(second, first);
  }
  providers_ = Adjacency(size(), up);
  customers_ = Adjacency(size(), down);
  peers_ = Adjacency(size(), across);
  for (const auto& [customer, provider] : up) {
    if (are_peers(customer, provider)) {
      throw InputError("AS{} is both a provider and a peer of AS{}", asn(provider), asn(customer));
    }
  }
}

std::vector<Asn> AsGraph::asns(std::span<const AsId> ases) const {
  std::vector<Asn> result;
  for (const AsId as : ases) result.push_back(asn(as));
  return result;
}

std::optional<AsId> AsGraph::find(Asn asn) const {
  const auto found = ids_.find(asn);
  if (found == ids_.end()) return std::nullopt;
  return found->second;
}

AsId AsGraph::at(Asn asn) const {
  if (const auto as = find(asn)) return *as;
  throw InputError("AS{} is not in the topology", asn);
}

std::vector<AsId> AsGraph::at(std::span<const Asn> asns) const {
  std::vector<AsId> result;
  for (const Asn asn : asns) result.push_back(at(asn));
  return result;
}

std::vector<Link> AsGraph::links() const {
  std::vector<Link> result;
  for (AsId as = 0; as < size(); ++as) {
    for (const AsId to : customers(as)) result.push_back({asn(as), asn(to), Relation::kProviderOf});
    for (const AsId to : peers(as)) {
      if (as < to) result.push_back({asn(as), asn(to), Relation::kPeer});
    }
  }
  return result;
}

std::vector<AsId> AsGraph::upstream(std::span<const AsId> ases) const {
  std::vector<bool> seen(size());
  std::vector<AsId> result;
  const auto add = [&](AsId as) {
    if (!seen[as]) result.push_back(as);
    seen[as] = true;
  };
  std::ranges::for_each(ases, add);
  for (size_t next = 0; next < result.size();)
    std::ranges::for_each(providers(result[next++]), add);
  std::ranges::sort(result);
  return result;
}

AsGraph AsGraph::upstream_graph(std::span<const Asn> asns) const {
  std::vector<bool> inside(size());
  for (const AsId as : upstream(at(asns))) inside[as] = true;
  std::vector<Link> kept = links();
  std::erase_if(
      kept, [&](const Link& link) { return !inside[at(link.first)] || !inside[at(link.second)]; });
  return AsGraph(kept, asns);
}

}  // namespace tessera::routing
