#include "slowpath/intake/places.h"

#include <boost/unordered/unordered_map.hpp>

namespace tessera::slowpath {
namespace {

enum Group : uint8_t { kNetwork, kUnproven, kHost, kTicket, kBlock, kGroups };

// The units that each group holds.
using Totals = boost::unordered_map<std::pair<uint8_t, uint64_t>, size_t>;

struct Holder {
  Holder(const Place& own, Totals& all) : place(&own) {
    const std::array<uint64_t, kGroups> names{own.party.network, own.party.network, own.party.host,
                                              own.party.ticket,
                                              Reader(own.block.bytes).get<uint64_t>()};
    for (uint8_t group = 0; group < kGroups; ++group) {
      if (group != kUnproven || !own.proven) totals[group] = &all[{group, names[group]}];
    }
  }
  void add(size_t units) const {
    for (size_t* total : totals) {
      if (total != nullptr) *total += units;
    }
  }
  auto weight_without(const Holder& gone) const {
    const auto besides = [&](Group group) -> size_t {
      if (totals[group] == nullptr) return 0;
      return *totals[group] - (totals[group] == gone.totals[group] ? gone.place->units : 0);
    };
    return std::tuple(place->stray && place->party.is_node(), besides(kNetwork), place->stray,
                      besides(kUnproven), besides(kHost), besides(kTicket), besides(kBlock));
  }
  bool yields_to(const Holder& newcomer) const {
    const auto order = weight_without(*this) <=> newcomer.weight_without(*this);
    return std::is_gt(order) || (std::is_eq(order) && !place->on_trial);
  }
  auto rank() const { return std::tuple(weight_without(*this), !place->on_trial, -place->speed); }

  const Place* place;
  std::array<size_t*, kGroups> totals{};
};

}  // namespace

std::optional<std::vector<size_t>> make_way(std::span<const Place> held, const Place& wanted,
                                            size_t most_units) {
  std::vector<size_t> gone;
  size_t units = 0;
  for (const Place& place : held) units += place.units;
  if (units < most_units) return gone;

  Totals totals;
  std::vector<Holder> holders;
  for (const Place& place : held) holders.emplace_back(place, totals).add(place.units);
  const Holder newcomer(wanted, totals);
  while (units >= most_units) {
    Holder* heaviest = nullptr;
    for (Holder& holder : holders) {
      if (holder.yields_to(newcomer) && (heaviest == nullptr || holder.rank() > heaviest->rank()))
        heaviest = &holder;
    }
    if (heaviest == nullptr) return std::nullopt;
    gone.push_back(static_cast<size_t>(heaviest->place - held.data()));
    units -= heaviest->place->units;
    heaviest->add(-heaviest->place->units);
    *heaviest = holders.back();
    holders.pop_back();
  }
  return gone;
}

}  // namespace tessera::slowpath
