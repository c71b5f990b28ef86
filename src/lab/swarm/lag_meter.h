// How late one thread does things, and how much of that is the lab's own doing.
//
// Hundreds of clients take turns on a thread, so when their code is slow, everything on it is late.
// That is the product's fault, and must not void a run. The lab's own lag is what is left of a
// delay without the processor time that clients' code used during it: the emulation, and the time
// that the host withheld. Where the two cannot be told apart, the lab takes the blame.
#pragma once

#include <deque>

#include "swarm/setup.h"

namespace tessera::swarm {

// Counts delays in steps of a quarter octave, so a percentile is at most a quarter too high.
class LagHistogram {
 public:
  void add(Duration lag, Duration own);
  void merge(const LagHistogram& other);
  Lag summary() const;
  Duration worst_own() const { return worst_own_; }

 private:
  Duration percentile(double share) const;

  std::array<uint64_t, 256> counts_{};
  Duration worst_{};
  Duration worst_own_{};
};

// For the thread that it measures.
class LagMeter {
 public:
  // Clients' code runs from the one call to the other. A send leaves it for a while.
  void enter_client(Instant now) { in_clients_ -= now.time_since_epoch(); }
  void leave_client(Instant now) { in_clients_ += now.time_since_epoch(); }

  // Something that was due is done now. Not for use inside clients' code.
  void add(Instant due, Instant now);
  LagHistogram take() { return std::exchange(histogram_, {}); }

 private:
  struct Sample {
    Instant at;
    Duration clients{};  // their processor time so far
  };

  void sample();
  Duration clients_since(Instant moment) const;

  LagHistogram histogram_;
  Duration in_clients_{};  // by the wall clock, since the last sample
  Duration thread_cpu_{};  // at the last sample
  std::deque<Sample> samples_{{kLongAgo}};
};

}  // namespace tessera::swarm
