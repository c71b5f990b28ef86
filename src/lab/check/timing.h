// How long each block took to reach relays and clients, from the pool's first byte.
#pragma once

#include "check/coverage.h"
#include "check/light.h"

namespace tessera::check {

// Waits in milliseconds.
class Waits {
 public:
  void add(Duration wait);
  bool empty() const { return waits_.empty(); }
  size_t size() const { return waits_.size(); }
  // 0 is the least and 1 the most; 0 if there are none.
  double quantile(double share) const;
  double worst() const { return quantile(1); }
  double mean() const;

 private:
  mutable std::vector<float> waits_;  // Sorted when first read.
  mutable bool sorted_ = true;
};

// Only clients that had a way to it throughout are timed. One of them that never got the block
// counts with the end of the run, so a failure cannot improve a figure.
struct BlockTiming {
  size_t block = 0;  // In Facts.
  Waits given;       // Over relays.
  Waits held;
  Waits clients;
  Waits processes;
  std::vector<Waits> classes;
  std::vector<uint32_t> timed;
  Light light;
  size_t missing = 0;  // Timed clients that never got it.
  size_t cut_off = 0;
  Coverage coverage;
  bool via_neighbours = false;      // Its miner had no path to a live relay.
  bool via_hidden_address = false;  // Nor any way but at a hidden address.
  double mesh_ms = 0;  // From the first live relay's having it to the last one's holding it.
  std::optional<double> pool_delay_ms;  // By hash power, without the miner.
  std::optional<double> pool_light_ms;  // The same if it were one datagram: see light.h.
};

// One for each valid block, in order of submission.
std::vector<BlockTiming> time_blocks(const PlannedDuties& duties);

// Those with no way to a live relay, from `at` until the next step.
struct CutOffStep {
  Duration at{};
  size_t clients = 0;
  double mining_percent = 0;
  size_t no_relay_path = 0;  // With those that have only a chain of neighbours.
};
std::vector<CutOffStep> cut_off_steps(const PlannedDuties& duties);

}  // namespace tessera::check
