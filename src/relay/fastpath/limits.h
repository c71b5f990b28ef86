// The sizes of a relay's tables and its budgets, all derived from what it is set up for.
//
// None is a cliff. Past one the youngest clients or the largest network give way, the rest are
// served as before, and the relay's status says which it is.
#pragma once

#include <cstddef>

namespace tessera::fastpath {

// The rate for the pacer of a port that has no stated limit: 1 Tbit/s.
inline constexpr double kUncappedBytesPerS = 125e9;

struct Plan {
  size_t clients = 150'000;  // of the whole network: twice all of Bitcoin's nodes
  double port_bytes_per_s = kUncappedBytesPerS;
  double block_interval_s = 30;
  unsigned threads = 1;  // that serve
};

// The fast path's tables. All their memory is taken at the start.
struct Sizes {
  size_t waiting_requests = 0;  // 1.3 KB each
  size_t share_lines = 0;       // 64 bytes each; a power of two. For the host's Order.
  size_t ticket_slots = 0;      // 28 bytes each
};
// For simulations with a few dozen clients.
inline constexpr Sizes kSmallSizes{.waiting_requests = 128, .share_lines = 64, .ticket_slots = 256};

struct Limits {
  static Limits of(const Plan& plan);

  size_t clients = 0;
  Sizes fast;
  // The slow path's tables take memory only as they fill.
  size_t subscribers = 0;  // and as many in the census of rosters
  size_t servers = 0;
  size_t attestation_places = 0;  // under one signature
  double header_datagrams_per_s = 0;
  double polls_per_s = 0;  // With more, the relay is crowded.
};

}  // namespace tessera::fastpath
