// A quick estimate of a placement's score, for the search to compare millions of them.
//
// It samples (attacker, client) pairs, 64 attackers to a word. A client gets words in proportion to
// its share, and different clients meet different attackers, so the sample is large where the
// weight is. Each candidate has a bit for each pair that it would keep one way, and one for both.
#pragma once

#include <random>

#include "routing/score.h"

namespace tessera::routing {

struct SampleSize {
  size_t attackers = 0;
  size_t words = 0;  // About; every client gets at least one.
};

// What the search maximises: the chance of keeping a relay, averaged over the two attacks.
inline double merit(double one_way, double two_way) { return (one_way + two_way) / 2; }

class Coverage {
 public:
  struct Word {
    Lanes one_way = 0;
    Lanes two_way = 0;
  };
  using Bits = std::vector<Word>;

  Coverage(const AsGraph& graph, const Demand& demand, std::span<const AsId> candidates,
           SampleSize size, std::mt19937_64& random, const Progress& progress);

  // The pairs that any of these candidates keeps.
  Bits together(std::span<const uint32_t> members) const;
  // The merit once `candidate` has joined those that keep `base`.
  double merit_with(const Bits& base, uint32_t candidate) const;

 private:
  std::vector<double> pair_weights_;  // By word.
  std::vector<Bits> kept_;            // By candidate.
};

}  // namespace tessera::routing
