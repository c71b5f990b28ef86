// The networks and prefixes that a rehearsal's clients are drawn from.
#pragma once

#include <random>

#include "routing/sheet.h"

namespace tessera::routing {

// One prefix, and how many nodes a census found in it.
struct PrefixCount {
  Asn as = 0;
  bool longest = false;  // A /24 or /48, of which no more-specific spreads.
  double nodes = 0;
};
using Census = std::vector<PrefixCount>;

// From the columns asn, family, length and `weights`. ASes that the graph lacks are left out.
// Throws InputError if no node remains.
Census read_census(const Sheet& sheet, size_t weights, const AsGraph& graph);

class Hosting {
 public:
  struct Prefix {
    Asn as = 0;
    uint32_t number = 0;  // Among those of its AS.
    bool longest = false;
    auto operator<=>(const Prefix&) const = default;
  };

  // With an empty census: a random few networks, most of them well connected.
  Hosting(const AsGraph& graph, const Census& census, std::mt19937_64& random);

  const std::vector<Asn>& largest_first() const { return ases_; }
  Prefix draw_prefix();
  // Up to `count` different ones, all equally likely.
  std::vector<Asn> draw_networks(size_t count);
  // These two throw InputError if `taken` leaves no AS.
  Prefix draw_prefix_outside(std::span<const Asn> taken);
  Asn draw_other_than(std::span<const Asn> taken);

 private:
  struct Counted {
    std::vector<Prefix> prefixes;
    std::discrete_distribution<size_t> choice;
  };

  void make_up(const AsGraph& graph);
  void take_from(const Census& census);
  size_t draw_rank_outside(std::span<const Asn> taken);
  Prefix draw_prefix_of(size_t rank);

  std::mt19937_64& random_;
  // By rank.
  std::vector<Asn> ases_;
  std::vector<double> weights_;
  std::vector<Counted> counted_;  // Empty without a census.
  double sum_ = 0;
  std::discrete_distribution<size_t> rank_;
};

}  // namespace tessera::routing
