// Asks the relays for neighbours: the nearest relay first, and then each in turn, since each has a
// sample of its own.
#pragma once

#include "neighbours/neighbourhood.h"

namespace tessera::neighbours {

class Finder {
 public:
  Finder(const Setup& setup, Neighbourhood& neighbourhood)
      : setup_(setup), neighbourhood_(neighbourhood), turn_(setup.entropy.word()) {}

  // `from` is the relay's own address.
  void on_list(wire::RelayId relay, const wire::Endpoint& from, const wire::NeighbourList& list,
               Instant now);
  // It rides on the polls of the relays, and needs no wake-up of its own.
  void advance(Instant now);

  // Of the nearest relay; see wire::NeighbourList.
  double herd_seconds_per_byte() const { return herd_seconds_per_byte_; }

 private:
  const Setup& setup_;
  Neighbourhood& neighbourhood_;
  uint64_t turn_;
  uint64_t nonce_ = 0;
  uint32_t rounds_ = 0;
  Instant ask_at_ = kLongAgo;
  wire::RelayId nearest_ = 0;
  Instant nearest_answered_ = kLongAgo;
  double herd_seconds_per_byte_ = 0;
};

}  // namespace tessera::neighbours
