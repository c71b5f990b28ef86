// Decides when a client must watch all of its neighbours, and not only the close ones.
//
// Any neighbour may be the only way to some block. But each that is watched costs a datagram for
// each block, so the client does without them while it would learn of such a block anyway:
//
// 1. A relay that hears all others soon has every block, and its tip then shows what is overdue.
//    One relay may lie, so it takes the recent word of two, given directly or attested.
// 2. It watches all while a block is overdue, and while a relay says that the mesh may be split.
//
// Limit: if two relays lie together and are the only ones that the client and its close neighbours
// hear, a block is missed until an honest relay's word comes by turns (see Chain).
#pragma once

#include "base/time.h"
#include "wire/roster.h"

namespace tessera::neighbours {

class Vigil {
 public:
  // Two relays answer polls. Should that end, a search has its first answers within a second.
  void on_two_in_reach(Instant now) { second_ = std::max(second_, now + 1s - kLife); }
  void on_attested(wire::RelayId relay, bool hears_all, Instant asked) {
    if (!hears_all) return watch_until(asked + kLife);
    if (relay != latest_relay_) second_ = std::max(second_, std::min(latest_, asked));
    if (asked > latest_) std::tie(latest_relay_, latest_) = std::pair(relay, asked);
  }
  void watch_until(Instant until) { until_ = std::max(until_, until); }

  // From then on it has the word of one relay at most.
  Instant seconded_until() const { return second_ + kLife; }
  bool watches_all(Instant now) const { return now < until_ || now >= seconded_until(); }

 private:
  // A question every other second may be lost once. That leaves a block 1.5 s of P2's five.
  static constexpr Duration kLife = 3500ms;

  wire::RelayId latest_relay_ = 0;
  Instant latest_ = kLongAgo;
  Instant second_ = kLongAgo;  // of any other relay
  Instant until_ = kLongAgo;
};

}  // namespace tessera::neighbours
