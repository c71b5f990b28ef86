#include "routing/ways.h"

#include <algorithm>
#include <map>
#include <utility>

namespace tessera::routing {
namespace {

// Up to `count` different numbers below `size`, none of them `except` (Floyd's algorithm).
std::vector<size_t> sample(size_t count, size_t size, std::optional<size_t> except,
                           std::mt19937_64& random) {
  if (except) --size;
  std::vector<size_t> drawn;
  for (size_t last = size - std::min(count, size); last < size; ++last) {
    const size_t number = std::uniform_int_distribution<size_t>(0, last)(random);
    drawn.push_back(std::ranges::count(drawn, number) == 0 ? number : last);
  }
  for (size_t& number : drawn) number += except && number >= *except ? 1 : 0;
  return drawn;
}

}  // namespace

Adjacency draw_neighbours(const World& world) {
  std::map<Asn, size_t> list_of;
  std::vector<std::vector<uint32_t>> lists;  // For each AS that has servers.
  std::vector<std::optional<size_t>> place_in_list(world.clients.size());
  for (uint32_t client = 0; client < world.clients.size(); ++client) {
    if (!world.clients[client].serves) continue;
    const auto [entry, is_new] = list_of.try_emplace(world.as_of(client), lists.size());
    if (is_new) lists.emplace_back();
    place_in_list[client] = lists[entry->second].size();
    lists[entry->second].push_back(client);
  }

  std::mt19937_64 random(world.seed);
  Adjacency::Pairs known;
  const auto draw = [&](size_t row, Asn as, std::optional<size_t> itself) {
    std::optional<size_t> own;
    if (const auto found = list_of.find(as); found != list_of.end()) {
      own = found->second;
      const auto& near = lists[*own];
      for (const size_t i : sample(world.kept.near, near.size(), itself, random)) {
        known.emplace_back(row, near[i]);
      }
    }
    for (const size_t far : sample(world.kept.far, lists.size(), own, random)) {
      known.emplace_back(row, lists[far][random() % lists[far].size()]);
    }
  };
  size_t row = 0;
  for (; row < world.clients.size(); ++row) draw(row, world.as_of(row), place_in_list[row]);
  for (const uint32_t prefix : world.hidden_prefixes) draw(row++, world.prefixes[prefix].as, {});
  return {row, known};
}

Site hijacked_site(const World& world, const Diversions& diversions, uint32_t prefix) {
  return {diversions.network_of(prefix),
          world.prefixes[prefix].longest ? AttackKind::kSamePrefix : AttackKind::kMoreSpecific};
}

std::vector<Site> sites_under(const Targets& targets, const World& world,
                              const Diversions& diversions) {
  std::vector<Site> sites(world.prefixes.size());
  for (uint32_t i = 0; i < sites.size(); ++i) sites[i].network = diversions.network_of(i);
  for (const uint32_t i : targets.prefixes) sites[i] = hijacked_site(world, diversions, i);
  return sites;
}

Ways::Ways(const World& world, const Diversions& diversions, const Adjacency& neighbours,
           Attacker& attacker, const Targets& targets)
    : world_(world),
      diversions_(diversions),
      neighbours_(neighbours),
      attacker_(attacker),
      hijacked_(targets.relays),
      sites_(sites_under(targets, world, diversions)),
      direct_(world.clients.size()) {
  for (uint32_t client = 0; client < direct_.size(); ++client) {
    for (const uint32_t prefix : world.clients[client].prefixes)
      direct_[client] |= attacker.working(sites_[prefix], hijacked_);
  }
  relays_ = direct_;
  join_servers();
  for (uint32_t client = 0; client < direct_.size(); ++client) {
    for (const uint32_t server : neighbours[client]) {
      if (has_way(client)) break;
      relays_[client] = through(site_of(client), server, relays_[server]);
    }
  }
}

// Those of `wanted` to which the server gives this site a way.
Relays Ways::through(Site here, uint32_t server, Relays wanted) const {
  wanted &= relays_[server];
  if (wanted == 0) return 0;
  const Site there = site_of(server);
  if (attacker_.takes(there)[here.network]) return 0;
  if (!attacker_.takes(here)[there.network]) return wanted;
  return world_.one_way_paths ? wanted & ~attacker_.takes_from_relays(here) : 0;
}

void Ways::join_servers() {
  std::vector<uint32_t> waiting;
  Relays reached = 0;
  for (uint32_t client = 0; client < relays_.size(); ++client) {
    if (!world_.clients[client].serves) continue;
    waiting.push_back(client);
    reached |= relays_[client];
  }
  for (bool changed = true; std::exchange(changed, false);) {
    std::erase_if(waiting, [&](uint32_t client) {
      for (const uint32_t server : neighbours_[client]) {
        if (relays_[client] == reached) break;
        const Relays more = through(site_of(client), server, ~relays_[client]);
        relays_[client] |= more;
        changed |= more != 0;
      }
      return relays_[client] == reached;
    });
  }
}

bool Ways::can_send(uint32_t client) const {
  const auto reaches_relay = [&](uint32_t prefix) {
    return attacker_.takes_to_relays(sites_[prefix].network, hijacked_) != diversions_.all_relays();
  };
  const auto carries = [&](uint32_t server) {
    return has_way(server) && !attacker_.takes(site_of(server))[site_of(client).network];
  };
  return std::ranges::any_of(world_.clients[client].prefixes, reaches_relay) ||
         (world_.one_way_paths && std::ranges::any_of(neighbours_[client], carries));
}

Standing Ways::standing(uint32_t client) const {
  if (has_way(client)) return has_relay(client) ? Standing::kRelay : Standing::kNeighbours;
  const std::vector<uint32_t>& hidden = world_.clients[client].hidden;
  const bool exposed = !hidden.empty() && !can_send(client);
  const auto works = [&](uint32_t address) {
    const uint32_t prefix = world_.hidden_prefixes[address];
    const Site here = exposed ? hijacked_site(world_, diversions_, prefix) : sites_[prefix];
    const auto helps = [&](uint32_t server) { return through(here, server, relays_[server]) != 0; };
    return attacker_.working(here, hijacked_) != 0 ||
           std::ranges::any_of(neighbours_[world_.clients.size() + address], helps);
  };
  if (std::ranges::none_of(hidden, works)) return Standing::kCutOff;
  return exposed ? Standing::kExposed : Standing::kHidden;
}

}  // namespace tessera::routing
