// Draws a whole run from a seed: the network, the blocks, the liars and the faults.
#pragma once

#include "sim/puppet.h"
#include "sim/world.h"

namespace tessera::sim {

struct Outcome {
  std::vector<Violation> violations;  // in order of time
  uint64_t trace_hash = 0;
  Tally tally;  // the observer's, and what was drawn
  NeededDepths depths;
  bool loose = false;  // It was held to kLooseSendBounds.
};

// Judges a run that has ended, by the promises and by the bounds on what clients send.
Outcome outcome_of(World& world);

// The worst first, so that a missed deadline hides no wrong answer that comes later.
std::vector<Violation> first_of_each_severity(std::vector<Violation> violations);

// The same seed gives a different run in each.
enum class Family : uint8_t {
  relays,      // No client serves.
  neighbours,  // Several do, relays may have spare addresses, and a hijack leaves only chains.
  pools,      // The same, and pools have hidden addresses, and lose their public ones. Some clients
              // keep only one-way paths.
  rogues,     // As with neighbours, and one more server pads attestations or withholds all else.
  impostors,  // As with neighbours, on a long chain, and one relay shows a chain of its own making.
  deposits,   // Pools mine through faults, and exchanges say what is safe: see deposits.h.
};

Outcome run_seed(uint64_t seed, const TraceOptions& trace = {}, Family family = Family::relays);

Outcome run_deposits(uint64_t seed, const TraceOptions& trace);

Link draw_link(Dice& random, Duration longest_delay, double most_loss);

// The parts of a draw. Each schedules what it draws between these two times.
inline constexpr Time kFirstEvent = 3s;
inline constexpr Time kLastEvent = 12s;

// `world` has its clients, and the first of them is a pool. Returns when blocks are submitted.
std::vector<Time> draw_blocks(World& world, std::deque<Puppet>& puppets, Tally& drawn);
// Returns when the last fault that ends does so.
Time draw_faults(World& world, const std::vector<Time>& block_times, Family family, Tally& drawn);

}  // namespace tessera::sim
