// Same-prefix hijacks in bulk: many victims, 64 attackers at a time, seen from chosen ASes.
//
// The answers are those of Forwarding without defences, thousands of times faster, because
//  - an AS's route depends only on its upstream, so the rest of the graph is skipped;
//  - the best customer or peer route to either of two origins is the better of the best to each,
//    so those are worked out once per origin and not once per pair;
//  - what remains is one pass from providers to customers, on a byte for each attacker.
// Paths of more than 62 hops count as equally long.
#pragma once

#include <array>
#include <functional>
#include <vector>

#include "routing/attack.h"

namespace tessera::routing {

// One bit for each attacker of a batch.
using Lanes = uint64_t;
inline constexpr size_t kLanes = 64;

// A route for each of 16 attackers: one register on any 64-bit processor.
using KeyVector = uint8_t __attribute__((vector_size(16)));

class Sweep {
 public:
  Sweep(const AsGraph& graph, std::span<const AsId> victims, std::span<const AsId> viewers,
        Ties ties);

  // Up to kLanes attackers. For use by one thread.
  class Batch {
   public:
    Batch(const Sweep& sweep, std::span<const AsId> attackers);
    // Saves time: from now on, kept() is right only for these viewers.
    void watch_only(std::span<const uint32_t> viewers);
    // Victims and viewers are given by their place in the sweep's lists.
    void attack(size_t victim);
    // The attackers in spite of which the viewer still routes to the victim last attacked.
    Lanes kept(size_t viewer) const;

   private:
    using Keys = std::array<KeyVector, kLanes / sizeof(KeyVector)>;
    const Sweep& sweep_;
    Lanes used_;
    std::vector<uint32_t> watched_;
    std::vector<Keys> to_attackers_;
    std::vector<Keys> chosen_;
  };

 private:
  // Writes the key of each place's best own, customer or peer route to `origin`.
  template <class KeyAt>
  void spread(AsId origin, uint8_t side, KeyAt key_at) const;

  const AsGraph& graph_;
  uint8_t victim_side_;
  // The viewers' upstream is numbered densely, providers first. These numbers are "places".
  std::vector<AsId> region_;
  std::vector<uint32_t> place_of_;
  std::vector<uint32_t> viewer_places_;
  Adjacency provider_places_;  // By place.
  Adjacency peer_places_;      // By AS.
  std::vector<std::vector<uint8_t>> to_victims_;
};

// Told, from one thread at a time, how much of a named step is done, from 0 to 1. May be empty.
using Progress = std::function<void(std::string_view step, double done)>;

// Calls `work` on all cores for each run of kLanes attackers, with that run's number.
void for_each_batch(std::span<const AsId> attackers, std::string_view step,
                    const Progress& progress,
                    const std::function<void(size_t, std::span<const AsId>)>& work);
inline size_t batch_count(size_t attackers) { return (attackers + kLanes - 1) / kLanes; }

// The lanes of those attackers that are not among `trusted`.
Lanes lanes_except(std::span<const AsId> attackers, std::span<const AsId> trusted);

std::vector<AsId> every_as(const AsGraph& graph);

}  // namespace tessera::routing
