#include "routing/chains.h"

#include <algorithm>
#include <map>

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
  for (uint32_t client = 0; client < world.clients.size(); ++client) {
    std::optional<size_t> own;
    if (const auto found = list_of.find(world.as_of(client)); found != list_of.end()) {
      own = found->second;
      const auto& near = lists[*own];
      for (const size_t i : sample(world.kept.near, near.size(), place_in_list[client], random)) {
        known.emplace_back(client, near[i]);
      }
    }
    for (const size_t far : sample(world.kept.far, lists.size(), own, random)) {
      known.emplace_back(client, lists[far][random() % lists[far].size()]);
    }
  }
  return {world.clients.size(), known};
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

std::vector<uint32_t> chain_lengths(const World& world, const Adjacency& neighbours,
                                    Attacker& attacker, Relays hijacked,
                                    std::span<const Site> sites) {
  std::vector<uint32_t> lengths(world.clients.size(), kNoChain);
  std::vector<uint32_t> waiting;
  const auto has_relay = [&](uint32_t prefix) {
    return attacker.working(sites[prefix], hijacked) != 0;
  };
  for (uint32_t client = 0; client < lengths.size(); ++client) {
    if (std::ranges::any_of(world.clients[client].prefixes, has_relay)) {
      lengths[client] = 0;
    } else {
      waiting.push_back(client);
    }
  }

  const auto linked = [&](uint32_t client, uint32_t server) {
    const Site here = sites[world.clients[client].prefixes[0]];
    const Site there = sites[world.clients[server].prefixes[0]];
    return !attacker.takes(here)[there.network] && !attacker.takes(there)[here.network];
  };
  for (uint32_t length = 1;; ++length) {
    const auto joins = [&](uint32_t client) {
      const auto feeds = [&](uint32_t server) {
        return lengths[server] == length - 1 && linked(client, server);
      };
      if (std::ranges::any_of(neighbours[client], feeds)) lengths[client] = length;
      return lengths[client] == length;
    };
    if (std::erase_if(waiting, joins) == 0) return lengths;
  }
}

}  // namespace tessera::routing
