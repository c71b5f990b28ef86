// Draws from a scenario's seed.
#pragma once

#include <cmath>
#include <random>

#include "scenario/scenario.h"

namespace tessera::scenario {

// Each purpose has a stream of its own, so adding an event to a scenario changes no link or miner.
// The standard distributions are avoided because they differ between libraries, and separate hosts
// must draw the same plan.
class Dice {
 public:
  enum class Purpose : uint8_t {
    links,
    mesh,
    arrivals,
    miners,
    flaws,
    rebinds,
    mixture,
    mesh_fate,
    places,
    servers,
    rogues,
    rivals,
  };

  Dice(uint64_t seed, Purpose purpose, uint32_t index = 0) {
    std::seed_seq words{static_cast<uint32_t>(seed), static_cast<uint32_t>(seed >> 32),
                        static_cast<uint32_t>(purpose), index};
    engine_.seed(words);
  }

  // In [0, 1).
  double unit() { return static_cast<double>(engine_() >> 11) * 0x1p-53; }
  double within(Range range) { return range.low + unit() * (range.high - range.low); }
  uint32_t below(size_t count) { return engine_() % count; }
  bool chance(double probability) { return unit() < probability; }
  double exponential() { return -std::log1p(-unit()); }
  template <class List>
  auto one_of(const List& list) {
    return list[below(list.size())];
  }

  void shuffle(std::vector<uint32_t>& list) {
    for (size_t left = list.size(); left > 1; --left) std::swap(list[left - 1], list[below(left)]);
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace tessera::scenario
