#include "routing/sweep.h"

#include <tbb/parallel_for.h>

#include <algorithm>
#include <bit>
#include <mutex>
#include <numeric>

namespace tessera::routing {
namespace {

// A route is one byte, and the lower byte wins: bit 7 for a peer's route, six bits of length, and
// bit 0 for the side that loses ties.
constexpr uint8_t kFromPeer = 0x80;
constexpr uint8_t kOneHop = 2;
constexpr uint8_t kLongest = 62 * kOneHop;
constexpr uint8_t kNoRoute = 0xFF;
constexpr uint32_t kOutside = UINT32_MAX;

// For one key, or a vector of them.
template <class Key>
Key one_hop_longer(Key key) {
  return key < kLongest ? static_cast<Key>(key + kOneHop) : key;
}

KeyVector lower(KeyVector a, KeyVector b) { return a < b ? a : b; }

}  // namespace

template <class KeyAt>
void Sweep::spread(AsId origin, uint8_t side, KeyAt key_at) const {
  const auto offer = [&](uint32_t place, uint8_t key) {
    key_at(place) = std::min(key_at(place), key);
  };
  std::vector<bool> seen(graph_.size());
  std::vector<std::pair<AsId, uint8_t>> climbed{{origin, side}};
  for (size_t next = 0; next < climbed.size(); ++next) {
    const auto [as, key] = climbed[next];
    const uint8_t passed_on = one_hop_longer(key);
    if (place_of_[as] != kOutside) offer(place_of_[as], key);
    for (const uint32_t place : peer_places_[as]) offer(place, passed_on | kFromPeer);
    for (const AsId provider : graph_.providers(as)) {
      if (!seen[provider]) climbed.emplace_back(provider, passed_on);
      seen[provider] = true;
    }
  }
}

Sweep::Sweep(const AsGraph& graph, std::span<const AsId> victims, std::span<const AsId> viewers,
             Ties ties)
    : graph_(graph),
      victim_side_(ties == Ties::kToAttacker ? 1 : 0),
      region_(graph.upstream(viewers)),
      place_of_(graph.size(), kOutside),
      to_victims_(victims.size()) {
  Adjacency::Pairs providers;
  Adjacency::Pairs peers;
  for (uint32_t place = 0; place < region_.size(); ++place) {
    const AsId as = region_[place];
    place_of_[as] = place;
    for (const AsId to : graph.providers(as)) providers.emplace_back(place, place_of_[to]);
    for (const AsId from : graph.peers(as)) peers.emplace_back(from, place);
  }
  provider_places_ = Adjacency(region_.size(), providers);
  peer_places_ = Adjacency(graph.size(), peers);
  for (const AsId viewer : viewers) viewer_places_.push_back(place_of_[viewer]);
  tbb::parallel_for(size_t{0}, victims.size(), [&](size_t victim) {
    auto& keys = to_victims_[victim];
    keys.assign(region_.size(), kNoRoute);
    spread(victims[victim], victim_side_, [&](uint32_t place) -> uint8_t& { return keys[place]; });
  });
}

Sweep::Batch::Batch(const Sweep& sweep, std::span<const AsId> attackers)
    : sweep_(sweep),
      used_(lanes_except(attackers, {})),
      watched_(sweep.region_.size()),
      to_attackers_(sweep.region_.size()),
      chosen_(sweep.region_.size()) {
  std::iota(watched_.begin(), watched_.end(), 0);
  for (Keys& keys : to_attackers_) keys.fill(KeyVector{} + kNoRoute);
  for (size_t lane = 0; lane < attackers.size(); ++lane) {
    sweep.spread(attackers[lane], sweep.victim_side_ ^ 1, [&](uint32_t place) -> uint8_t& {
      return reinterpret_cast<uint8_t*>(&to_attackers_[place])[lane];
    });
  }
}

void Sweep::Batch::watch_only(std::span<const uint32_t> viewers) {
  std::vector<AsId> ases;
  for (const uint32_t viewer : viewers)
    ases.push_back(sweep_.region_[sweep_.viewer_places_[viewer]]);
  watched_.clear();
  for (const AsId as : sweep_.graph_.upstream(ases)) watched_.push_back(sweep_.place_of_[as]);
}

void Sweep::Batch::attack(size_t victim) {
  const std::span<const uint8_t> to_victim = sweep_.to_victims_[victim];
  for (const uint32_t place : watched_) {
    const KeyVector of_victim = KeyVector{} + to_victim[place];
    Keys from_above;
    from_above.fill(KeyVector{} + kNoRoute);
    if (to_victim[place] == kNoRoute) {
      for (const uint32_t provider : sweep_.provider_places_[place]) {
        for (size_t i = 0; i < from_above.size(); ++i) {
          from_above[i] = lower(from_above[i], chosen_[provider][i]);
        }
      }
    }
    for (size_t i = 0; i < from_above.size(); ++i) {
      const KeyVector best = lower(of_victim, to_attackers_[place][i]);
      // A customer does not learn where its provider's route came from.
      chosen_[place][i] = best == kNoRoute ? one_hop_longer(from_above[i]) : best & (kFromPeer - 1);
    }
  }
}

Lanes Sweep::Batch::kept(size_t viewer) const {
  constexpr uint64_t kLowBits = 0x0101010101010101;
  constexpr uint64_t kGatherLowBitsInTopByte = 0x0102040810204080;
  const auto words =
      std::bit_cast<std::array<uint64_t, kLanes / 8>>(chosen_[sweep_.viewer_places_[viewer]]);
  const uint64_t attacker_side = (sweep_.victim_side_ ^ 1) * kLowBits;
  Lanes lanes = 0;
  for (size_t word = 0; word < words.size(); ++word) {
    // Among chosen routes, only kNoRoute has bit 7.
    const uint64_t to_victim = (words[word] ^ attacker_side) & ~(words[word] >> 7) & kLowBits;
    lanes |= (to_victim * kGatherLowBitsInTopByte >> 56) << (8 * word);
  }
  return lanes & used_;
}

void for_each_batch(std::span<const AsId> attackers, std::string_view step,
                    const Progress& progress,
                    const std::function<void(size_t, std::span<const AsId>)>& work) {
  const size_t batches = batch_count(attackers.size());
  std::mutex mutex;
  size_t done = 0;
  tbb::parallel_for(size_t{0}, batches, [&](size_t batch) {
    const auto rest = attackers.subspan(batch * kLanes);
    work(batch, rest.first(std::min(kLanes, rest.size())));
    const std::scoped_lock lock(mutex);
    if (progress) progress(step, static_cast<double>(++done) / static_cast<double>(batches));
  });
}

Lanes lanes_except(std::span<const AsId> attackers, std::span<const AsId> trusted) {
  Lanes lanes = 0;
  for (size_t lane = 0; lane < attackers.size(); ++lane) {
    if (std::ranges::find(trusted, attackers[lane]) == trusted.end()) lanes |= Lanes{1} << lane;
  }
  return lanes;
}

std::vector<AsId> every_as(const AsGraph& graph) {
  std::vector<AsId> ases(graph.size());
  std::iota(ases.begin(), ases.end(), 0);
  return ases;
}

}  // namespace tessera::routing
